package gitbridge

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// maxPathArguments paths of the greatest length fit one command line.
const maxPathArguments = 128

// sourceFile is a file to import.
type sourceFile struct {
	path string
	mode client.Mode
	size uint64
	// objectID is set for a file in git. It is a submodule's content.
	objectID string
	// indexContent, if set, replaces the content of a file on disk.
	indexContent *[]byte
}

// source is a tree to import.
type source interface {
	// listFiles yields the files in byte order of their paths.
	listFiles(ctx context.Context) iter.Seq2[sourceFile, error]
	openContentReader(ctx context.Context) (contentReader, error)
}

// contentReader serves one goroutine.
type contentReader interface {
	// readContents calls visit once for each file, in any order.
	readContents(files []sourceFile, visit func(index int, content []byte)) error
	Close()
}

type commitSource struct {
	*repository
	commit string
}

func (s commitSource) listFiles(ctx context.Context) iter.Seq2[sourceFile, error] {
	return s.listFilesAt(ctx, nil)
}

// listFilesAt yields the files at or below paths, or all if there are none.
func (s commitSource) listFilesAt(ctx context.Context, paths []string) iter.Seq2[sourceFile, error] {
	return func(yield func(sourceFile, error) bool) {
		arguments := append([]string{"ls-tree", "-r", "-z", "--long", "--full-tree", s.commit, "--"}, paths...)
		for line, err := range s.streamFields(ctx, "", arguments...) {
			var file sourceFile
			if err == nil {
				file, err = parseTreeLine(line)
			}
			if !yield(file, err) || err != nil {
				return
			}
		}
	}
}

func listPaths(entries []client.Entry) (paths []string) {
	for _, entry := range entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

// findFiles returns the commit's files at the paths of entries.
func (s commitSource) findFiles(ctx context.Context, entries []client.Entry) (map[string]sourceFile, error) {
	files := map[string]sourceFile{}
	for paths := range slices.Chunk(listPaths(entries), maxPathArguments) {
		for file, err := range s.listFilesAt(ctx, paths) {
			if err != nil {
				return nil, err
			}
			if slices.Contains(paths, file.path) {
				files[file.path] = file
			}
		}
	}
	return files, nil
}

// hashFiles maps the path of each file to an entry with its mode and hash. It leaves out those with mode 0.
func hashFiles(reader contentReader, files []sourceFile) (map[string]client.Entry, error) {
	entries := map[string]client.Entry{}
	files = slices.DeleteFunc(slices.Clone(files), func(file sourceFile) bool { return file.mode == 0 })
	return entries, reader.readContents(files, func(index int, content []byte) {
		entries[files[index].path] = client.Entry{Path: files[index].path, Mode: files[index].mode, SHA256: sha256.Sum256(content)}
	})
}

// parseTreeLine parses "MODE TYPE OBJECT SIZE\tPATH".
func parseTreeLine(line string) (file sourceFile, err error) {
	attributes, path, _ := strings.Cut(line, "\t")
	fields := strings.Fields(attributes)
	if len(fields) != 4 {
		return file, fmt.Errorf("git ls-tree printed %q, expected 4 fields and a path", line)
	}
	file = sourceFile{path: path, objectID: fields[2], size: uint64(len(fields[2]))}
	if file.mode, err = gitformat.ParseMode(fields[0]); err != nil || file.mode == client.ModeSubmodule {
		return file, err
	}
	if file.size, err = strconv.ParseUint(fields[3], 10, 64); err != nil {
		return file, fmt.Errorf("the repository lacks object %s, the content of %q", file.objectID, path)
	}
	return file, nil
}

func (s commitSource) openContentReader(ctx context.Context) (contentReader, error) {
	return s.openObjectReader(ctx)
}

func (o *objectReader) readContents(files []sourceFile, visit func(index int, content []byte)) error {
	var blobIDs []string
	var fileIndexes []int
	for index, file := range files {
		if file.mode == client.ModeSubmodule {
			visit(index, []byte(file.objectID))
		} else {
			blobIDs, fileIndexes = append(blobIDs, file.objectID), append(fileIndexes, index)
		}
	}
	return o.readObjects(blobIDs, func(index int, content []byte) { visit(fileIndexes[index], content) })
}
