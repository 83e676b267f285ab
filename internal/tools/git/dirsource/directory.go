// Package dirsource lists and reads the files that an import takes from a directory on disk.
package dirsource

import (
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// Source is the regular files, symlinks and tracked submodules below a plain directory.
type Source struct {
	root            *os.Root
	store           *client.Client
	includesIgnored bool
	// ignoredPaths are the files and directories that the last listing left out.
	ignoredPaths []string
	// indexPaths are the files for which the last listing took the version of git's index.
	indexPaths []string
	// indexVersions caches the result of loadIndexVersions for the directory of each working tree.
	indexVersions map[string]map[string]gitrepo.File
	// sparsePaths are the tracked files whose absence in the last listing is no deletion, because of a bit in git's index.
	sparsePaths map[string]bool
	// sparseDirectories are the ancestors of the files that have such a bit.
	sparseDirectories map[string]bool
	sparseCheckouts   sparseCheckouts
}

// NewSource returns the source of the files below root. includesIgnored adds those that git would ignore.
func NewSource(root *os.Root, store *client.Client, includesIgnored bool) *Source {
	return &Source{root: root, store: store, includesIgnored: includesIgnored, indexVersions: map[string]map[string]gitrepo.File{}}
}

// DescribeIgnoredPaths returns "" if the last listing ignored nothing.
func (s *Source) DescribeIgnoredPaths() string {
	if len(s.ignoredPaths) == 0 {
		return ""
	}
	return fmt.Sprintf("%d paths are ignored, which --gitignore=false would include:%s",
		len(s.ignoredPaths), pathset.FormatList(s.ignoredPaths))
}

// ListWarnings says how the last listing differs from the files on disk.
func (s *Source) ListWarnings() (warnings []string) {
	if description := s.DescribeIgnoredPaths(); description != "" {
		warnings = append(warnings, description)
	}
	if len(s.indexPaths) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d files are marked skip-worktree or assume-unchanged, and have the version of git's index; "+
			"--gitignore=false would include their edits:%s", len(s.indexPaths), pathset.FormatList(s.indexPaths)))
	}
	if len(s.sparsePaths) > 0 {
		warnings = append(warnings, fmt.Sprintf("%d tracked files are outside the sparse working tree, or absent and marked assume-unchanged, "+
			"and stay as the store has them", len(s.sparsePaths)))
	}
	return append(warnings, s.sparseCheckouts.listWarnings()...)
}

// GetSparseFilter returns nil unless the last listing was sparse. Otherwise the function reports whether a stored
// file that the listing lacks is outside of it, so that its absence is no deletion.
func (s *Source) GetSparseFilter() func(path string) bool {
	paths, checkouts := s.sparsePaths, s.sparseCheckouts
	if len(paths) == 0 && len(checkouts.prefixes) == 0 {
		return nil
	}
	return func(path string) bool { return paths[path] || checkouts.keepsPath(path) }
}

type directoryChild struct {
	// sortKey is the name, with a slash after a directory's, which gives the byte order of full paths.
	sortKey string
	info    fs.FileInfo
}

// ListFiles implements gitrepo.Source.
func (s *Source) ListFiles(ctx context.Context) iter.Seq2[gitrepo.File, error] {
	return func(yield func(gitrepo.File, error) bool) {
		s.ignoredPaths, s.indexPaths, s.sparsePaths, s.sparseDirectories = nil, nil, map[string]bool{}, map[string]bool{}
		s.sparseCheckouts = newSparseCheckouts()
		s.walkDirectory(ctx, s.root, "", ignoreFilter{}, yield)
	}
}

func (s *Source) addSparsePath(path string) {
	s.sparsePaths[path] = true
	pathset.AddAncestors(s.sparseDirectories, path)
}

// walkDirectory reports whether the iteration continues.
func (s *Source) walkDirectory(
	ctx context.Context, directory *os.Root, path string, filter ignoreFilter, yield func(gitrepo.File, error) bool,
) bool {
	fail := func(path string, err error) bool {
		yield(gitrepo.File{}, fmt.Errorf("read %q: %w", cmp.Or(path, "."), err))
		return false
	}
	children, err := listChildren(directory)
	if err != nil {
		return fail(path, err)
	}
	if filter, err = s.extendFilter(ctx, filter, directory, path); err != nil {
		return fail(path, err)
	}
	for index, child := range children {
		if filter.submodules[localfs.JoinPath(path, child.info.Name())] != "" {
			children[index].sortKey = child.info.Name()
		}
	}
	slices.SortFunc(children, func(left, right directoryChild) int { return strings.Compare(left.sortKey, right.sortKey) })
	for _, child := range children {
		childPath := localfs.JoinPath(path, child.info.Name())
		if filter.isIgnored(childPath, child.info.IsDir()) {
			s.ignoredPaths = append(s.ignoredPaths, localfs.JoinPath(path, child.sortKey))
			continue
		}
		delete(s.sparsePaths, childPath)
		if indexCommit := filter.submodules[childPath]; !child.info.IsDir() || indexCommit != "" {
			if s.sparseDirectories[childPath] { // no stored file can stay below a file
				maps.DeleteFunc(s.sparsePaths, func(sparsePath string, _ bool) bool { return strings.HasPrefix(sparsePath, childPath+"/") })
			}
			file := gitrepo.File{Path: childPath, Mode: localfs.GetMode(child.info), Size: uint64(child.info.Size())}
			if child.info.IsDir() {
				if file.ObjectID, err = getSubmoduleCommit(ctx, filepath.Join(s.root.Name(), childPath), indexCommit); err != nil {
					return fail(childPath, err)
				}
				file.Mode, file.Size = client.ModeSubmodule, uint64(len(file.ObjectID))
			} else if indexVersion, isListed := filter.indexVersions[childPath]; isListed {
				file, s.indexPaths = indexVersion, append(s.indexPaths, childPath)
			}
			s.sparseCheckouts.addListedFile(childPath)
			if !yield(file, nil) {
				return false
			}
			continue
		}
		subdirectory, err := localfs.OpenDirectory(directory, child.info.Name())
		if err != nil {
			return fail(childPath, err)
		}
		continues := s.walkDirectory(ctx, subdirectory, childPath, filter, yield)
		subdirectory.Close()
		if !continues {
			return false
		}
	}
	return true
}

// listChildren omits what git omits too: .git, sockets, pipes and devices. It also omits a checkout's state.
func listChildren(directory *os.Root) (children []directoryChild, err error) {
	names, err := localfs.ListNames(directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		info, err := directory.Lstat(name)
		switch {
		case err != nil:
			return nil, err
		case name == ".git", name == localfs.StateDirectory:
		case info.IsDir():
			children = append(children, directoryChild{name + "/", info})
		case localfs.GetMode(info) != 0:
			children = append(children, directoryChild{name, info})
		}
	}
	return children, nil
}

type directoryReader struct {
	*localfs.Cursor
}

// OpenContentReader implements gitrepo.Source.
func (s *Source) OpenContentReader(context.Context) (gitrepo.ContentReader, error) {
	return directoryReader{localfs.NewCursor(s.root)}, nil
}

func (r directoryReader) ReadContents(files []gitrepo.File, visit func(index int, content []byte)) error {
	for index, file := range files {
		if file.Mode == client.ModeSubmodule {
			visit(index, []byte(file.ObjectID))
			continue
		}
		if file.IndexContent != nil {
			visit(index, *file.IndexContent)
			continue
		}
		info, content, err := r.ReadFile(file.Path)
		if err != nil {
			return fmt.Errorf("read %q: %w", file.Path, err)
		}
		if localfs.GetMode(info) != file.Mode || uint64(len(content)) != file.Size {
			return fmt.Errorf("%q changed during the import", file.Path)
		}
		visit(index, content)
	}
	return nil
}
