package gitbridge

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// sourceFile is a file to import.
type sourceFile struct {
	path string
	mode client.Mode
	size uint64
	// objectID is set for a file in git. It is a submodule's content.
	objectID string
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
	return func(yield func(sourceFile, error) bool) {
		for line, err := range s.streamFields(ctx, "ls-tree", "-r", "-z", "--long", "--full-tree", s.commit) {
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
