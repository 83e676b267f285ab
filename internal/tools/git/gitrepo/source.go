package gitrepo

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// maxPathArguments paths of the greatest length fit one command line.
const maxPathArguments = 128

// Beyond maxPathQueries command lines, listing the whole tree is faster.
const maxPathQueries = 128

const directoryMode = "040000"

// File is a file of a Source. A deletion has mode 0.
type File struct {
	Path string
	Mode client.Mode
	Size uint64
	// ObjectID is set for a file in git. It is a submodule's content.
	ObjectID string
	// OldPath, if set, is deleted by the change that saves the file.
	OldPath string
	// IndexContent, if set, replaces the content of a file on disk.
	IndexContent *[]byte
}

// Source is a tree of files, in git or on disk.
type Source interface {
	// ListFiles yields the files in byte order of their paths.
	ListFiles(ctx context.Context) iter.Seq2[File, error]
	OpenContentReader(ctx context.Context) (ContentReader, error)
}

// ContentReader serves one goroutine.
type ContentReader interface {
	// ReadContents calls visit once for each file, in any order.
	ReadContents(files []File, visit func(index int, content []byte)) error
	Close()
}

// Tree is the Source of a commit or a tree object.
type Tree struct {
	*Repository
	ID string
}

// ListFiles implements Source.
func (s Tree) ListFiles(ctx context.Context) iter.Seq2[File, error] {
	return s.listEntries(ctx, "-r", "--long", s.ID)
}

// ListEntries is ListFiles without the sizes, so it reads no blob.
func (s Tree) ListEntries(ctx context.Context) iter.Seq2[File, error] {
	return s.listEntries(ctx, "-r", s.ID)
}

func (s Tree) listEntries(ctx context.Context, arguments ...string) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		for line, err := range s.StreamFields(ctx, "", append([]string{"ls-tree", "-z", "--full-tree"}, arguments...)...) {
			if strings.HasPrefix(line, directoryMode) {
				continue
			}
			var file File
			if err == nil {
				file, err = parseTreeLine(line)
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
	}
}

// FindFiles returns the files at paths, without their sizes.
func (s Tree) FindFiles(ctx context.Context, paths []string) (map[string]File, error) {
	files := map[string]File{}
	isRequested, isQueried := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		isRequested[path] = true
		// Beyond one command, a listing of each directory needs fewer.
		if end := strings.LastIndexByte(path, '/'); len(paths) > maxPathArguments {
			path = cmp.Or(path[:end+1], ".")
		}
		isQueried[path] = true
	}
	commands := [][]string{{"-r", s.ID}}
	if len(isQueried) <= maxPathQueries*maxPathArguments {
		commands = nil
		for chunk := range slices.Chunk(slices.Sorted(maps.Keys(isQueried)), maxPathArguments) {
			commands = append(commands, append([]string{s.ID, "--"}, chunk...))
		}
	}
	for _, arguments := range commands {
		for file, err := range s.listEntries(ctx, arguments...) {
			if err != nil {
				return nil, err
			}
			if isRequested[file.Path] {
				files[file.Path] = file
			}
		}
	}
	return files, nil
}

// parseTreeLine parses "MODE TYPE OBJECT [SIZE]\tPATH".
func parseTreeLine(line string) (file File, err error) {
	attributes, path, _ := strings.Cut(line, "\t")
	fields := strings.Fields(attributes)
	if len(fields) != 3 && len(fields) != 4 {
		return file, fmt.Errorf("git ls-tree printed %q, expected 3 or 4 fields and a path", line)
	}
	file = File{Path: path, ObjectID: fields[2], Size: uint64(len(fields[2]))}
	if file.Mode, err = gitformat.ParseMode(fields[0]); err != nil || file.Mode == client.ModeSubmodule || len(fields) == 3 {
		return file, err
	}
	if file.Size, err = strconv.ParseUint(fields[3], 10, 64); err != nil {
		return file, fmt.Errorf("the repository lacks object %s, the content of %q", file.ObjectID, path)
	}
	return file, nil
}

// OpenContentReader implements Source.
func (s Tree) OpenContentReader(ctx context.Context) (ContentReader, error) {
	return s.OpenObjectReader(ctx)
}

// ReadContents implements ContentReader.
func (o *ObjectReader) ReadContents(files []File, visit func(index int, content []byte)) error {
	var blobIDs []string
	var fileIndexes []int
	for index, file := range files {
		if file.Mode == client.ModeSubmodule {
			visit(index, []byte(file.ObjectID))
		} else {
			blobIDs, fileIndexes = append(blobIDs, file.ObjectID), append(fileIndexes, index)
		}
	}
	return o.ReadObjects(blobIDs, func(index int, content []byte) { visit(fileIndexes[index], content) })
}
