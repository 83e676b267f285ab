package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// startFlushParallelism lets the drive merge the flushes of many files.
const startFlushParallelism = 16

// flushDataDirectory makes directory and its content durable, also behind a store's symlinks. The stores assume that of the files
// that they have flushed once, but a move or a restore replaces those with copies that may be only in memory.
// It skips what cannot be listed or opened, because the stores handle their own damage.
func flushDataDirectory(files vfs.FS, directory string) error {
	absolutePath, absoluteError := filepath.Abs(directory)
	root, err := filepath.EvalSymlinks(absolutePath)
	if err = cmp.Or(absoluteError, err); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(startFlushParallelism)
	parents := map[string]string{}
	addParents(parents, absolutePath)
	for roots := []string{root}; len(roots) > 0; roots = roots[1:] {
		_ = filepath.WalkDir(roots[0], func(path string, entry fs.DirEntry, _ error) error { // the callback returns no error
			switch {
			case entry == nil || entry.Name() == lockFileName: // closing any descriptor of the lock file would release the lock
			case entry.IsDir() || entry.Type().IsRegular():
				group.Go(func() error { return flushPath(files, path) })
			case entry.Type() == fs.ModeSymlink && parents[path] == "":
				// Beside the stores, a symlink is the operator's, and may lead to a tree of any size.
				relativePath, isInRoot := strings.CutPrefix(path, root+"/")
				topName, _, _ := strings.Cut(relativePath, "/")
				isInStore := !isInRoot || slices.Contains(markedDirectories, topName)
				if target, err := filepath.EvalSymlinks(path); err == nil && isInStore {
					addParents(parents, path) // this also ends a cycle
					roots = append(roots, target)
				}
			}
			return nil
		})
	}
	for _, parent := range parents {
		group.Go(func() error { return flushPath(files, parent) })
	}
	return group.Wait()
}

// addParents maps each entry on the way to path, also through symlinks, to the directory that holds it.
func addParents(parents map[string]string, path string) {
	for ; path != filepath.Dir(path) && parents[path] == ""; path = filepath.Dir(path) {
		parent, err := filepath.EvalSymlinks(filepath.Dir(path))
		if err != nil {
			continue
		}
		parents[path] = parent
		if target, err := os.Readlink(path); filepath.IsAbs(target) {
			addParents(parents, filepath.Clean(target))
		} else if err == nil {
			addParents(parents, filepath.Join(parent, target))
		}
	}
}

func flushPath(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err != nil {
		return nil // no store can read it either
	}
	defer file.Close()
	err = file.Sync()
	if err == nil || errors.Is(err, syscall.EINVAL) || errors.Is(err, syscall.EROFS) { // an ancestor may be on a read-only file system
		return nil
	}
	// The pages of a failed flush are clean, so the next start would flush nothing and still read them.
	disk.DropCachedRange(file, 0, 0)
	return err
}

// flushDevArchive is flushDataDirectory for the archive of `cutlog dev`, which is moved together with the nodes' directories.
func (p *process) flushDevArchive() error {
	if p.Self.Role != cluster.Sequencer || p.Views.Get().ArchiveURL != archive.DevURL {
		return nil
	}
	err := flushDataDirectory(vfs.Default, filepath.Join(p.DataDirectory, "..", archive.DevDirectoryName))
	if errors.Is(err, fs.ErrNotExist) { // the leader reports a missing archive
		return nil
	}
	return err
}
