package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/platform/disk"
)

// startFlushParallelism lets the drive merge the flushes of many files.
const startFlushParallelism = 16

// flushDataDirectory makes directory and its content durable. The stores assume that of the files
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
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error { // the callback returns no error
		// Closing any descriptor of the lock file would release the lock.
		if err == nil && (entry.IsDir() || entry.Type().IsRegular()) && entry.Name() != lockFileName {
			group.Go(func() error { return flushPath(files, path) })
		}
		return nil
	})
	parents := map[string]string{}
	addParents(parents, absolutePath)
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
