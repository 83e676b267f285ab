package gitbridge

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
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// directorySource is the regular files, symlinks and tracked submodules below a plain directory.
type directorySource struct {
	root            *os.Root
	store           *client.Client
	includesIgnored bool
	// ignoredPaths are the files and directories that the last listing left out.
	ignoredPaths []string
	// indexPaths are the files for which the last listing took the version of git's index.
	indexPaths []string
	// indexVersions caches the result of loadIndexVersions for the directory of each working tree.
	indexVersions map[string]map[string]sourceFile
	// sparsePaths are the tracked files whose absence in the last listing is no deletion, because of a bit in git's index.
	sparsePaths map[string]bool
	// sparseDirectories are the ancestors of the files that have such a bit.
	sparseDirectories map[string]bool
	sparseCheckouts   sparseCheckouts
}

type directoryChild struct {
	// sortKey is the name, with a slash after a directory's, which gives the byte order of full paths.
	sortKey string
	info    fs.FileInfo
}

func (s *directorySource) listFiles(ctx context.Context) iter.Seq2[sourceFile, error] {
	return func(yield func(sourceFile, error) bool) {
		s.ignoredPaths, s.indexPaths, s.sparsePaths, s.sparseDirectories = nil, nil, map[string]bool{}, map[string]bool{}
		s.sparseCheckouts = newSparseCheckouts()
		s.walkDirectory(ctx, s.root, "", ignoreFilter{}, yield)
	}
}

func (s *directorySource) addSparsePath(path string) {
	s.sparsePaths[path] = true
	addAncestors(s.sparseDirectories, path)
}

// walkDirectory reports whether the iteration continues.
func (s *directorySource) walkDirectory(
	ctx context.Context, directory *os.Root, path string, filter ignoreFilter, yield func(sourceFile, error) bool,
) bool {
	fail := func(path string, err error) bool {
		yield(sourceFile{}, fmt.Errorf("read %q: %w", cmp.Or(path, "."), err))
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
			file := sourceFile{path: childPath, mode: localfs.GetMode(child.info), size: uint64(child.info.Size())}
			if child.info.IsDir() {
				if file.objectID, err = getSubmoduleCommit(ctx, filepath.Join(s.root.Name(), childPath), indexCommit); err != nil {
					return fail(childPath, err)
				}
				file.mode, file.size = client.ModeSubmodule, uint64(len(file.objectID))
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

func (s *directorySource) openContentReader(context.Context) (contentReader, error) {
	return directoryReader{localfs.NewCursor(s.root)}, nil
}

func (r directoryReader) readContents(files []sourceFile, visit func(index int, content []byte)) error {
	for index, file := range files {
		if file.mode == client.ModeSubmodule {
			visit(index, []byte(file.objectID))
			continue
		}
		if file.indexContent != nil {
			visit(index, *file.indexContent)
			continue
		}
		info, content, err := r.ReadFile(file.path)
		if err != nil {
			return fmt.Errorf("read %q: %w", file.path, err)
		}
		if localfs.GetMode(info) != file.mode || uint64(len(content)) != file.size {
			return fmt.Errorf("%q changed during the import", file.path)
		}
		visit(index, content)
	}
	return nil
}
