package gitbridge

import (
	"context"
	"fmt"
	"io/fs"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// directorySource is the regular files and symlinks below a plain directory.
type directorySource struct {
	root            *os.Root
	includesIgnored bool
	// ignoredPaths are the files and directories that the last listing left out.
	ignoredPaths []string
}

type directoryChild struct {
	// sortKey is the name, with a slash after a directory's, which gives the byte order of full paths.
	sortKey string
	info    fs.FileInfo
}

func (s *directorySource) listFiles(ctx context.Context) iter.Seq2[sourceFile, error] {
	return func(yield func(sourceFile, error) bool) {
		s.ignoredPaths = nil
		s.walkDirectory(ctx, s.root, "", ignoreFilter{}, yield)
	}
}

// walkDirectory reports whether the iteration continues.
func (s *directorySource) walkDirectory(
	ctx context.Context, directory *os.Root, path string, filter ignoreFilter, yield func(sourceFile, error) bool,
) bool {
	fail := func(path string, err error) bool {
		yield(sourceFile{}, fmt.Errorf("read %q: %w", path, err))
		return false
	}
	children, err := listChildren(directory)
	if err != nil {
		return fail(path, err)
	}
	if !s.includesIgnored {
		if filter, err = s.extendFilter(ctx, filter, directory, path); err != nil {
			return fail(path, err)
		}
	}
	for _, child := range children {
		childPath := localfs.JoinPath(path, child.info.Name())
		if filter.isIgnored(childPath, child.info.IsDir()) {
			s.ignoredPaths = append(s.ignoredPaths, localfs.JoinPath(path, child.sortKey))
			continue
		}
		if !child.info.IsDir() {
			if !yield(sourceFile{path: childPath, mode: localfs.GetMode(child.info), size: uint64(child.info.Size())}, nil) {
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
	slices.SortFunc(children, func(left, right directoryChild) int { return strings.Compare(left.sortKey, right.sortKey) })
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
