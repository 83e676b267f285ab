package gitimport

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitrules"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
)

// refusalList collects the files that keep an import from starting. It is safe for concurrent use.
type refusalList struct {
	mutex sync.Mutex
	count int
	lines []string
}

func (l *refusalList) add(path string, reason error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count++; l.count <= pathset.MaxReportedPaths {
		l.lines = append(l.lines, fmt.Sprintf("\n  %s: %v", gitformat.QuotePath(path), reason))
	}
}

// buildError returns nil if the list is empty. causeFormat takes the count.
func (l *refusalList) buildError(causeFormat string) error {
	if l.count == 0 {
		return nil
	}
	slices.Sort(l.lines)
	return fmt.Errorf("nothing was imported, because "+causeFormat+":%s", l.count, strings.Join(l.lines, ""))
}

// validateFiles counts files, which must be in byte order, and names those that the store would refuse before anything is saved.
func (r *importRun) validateFiles(ctx context.Context, source gitrepo.Source, files iter.Seq2[gitrepo.File, error]) error {
	reader, err := source.OpenContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	var refusals refusalList
	var previousPath string
	for file, err := range files {
		if err != nil {
			return err
		}
		r.options.MarkProgress()
		header := change.Header{Operations: []change.Operation{{Kind: change.Put, Path: file.Path, Mode: file.Mode, Size: file.Size}}}
		refusal := header.Validate(1)
		if refusal == nil && file.Path <= previousPath {
			refusal = errors.New("the git tree has duplicate or unsorted entries")
		}
		// Only reading a file on disk shows that it can be read.
		if refusal == nil && (r.directoryID != "" || gitrules.NeedsValidation(file.Path, file.Mode)) {
			validateContent := func(_ int, content []byte) { refusal = gitrules.ValidateFile(file.Path, file.Mode, content) }
			if err := reader.ReadContents([]gitrepo.File{file}, validateContent); err != nil {
				return fmt.Errorf("nothing was imported: %w", err)
			}
		}
		if refusal != nil {
			refusals.add(file.Path, refusal)
		}
		previousPath, r.result.FileCount, r.result.ByteCount = file.Path, r.result.FileCount+1, r.result.ByteCount+file.Size
	}
	return refusals.buildError("cutlog refuses %d of the files")
}
