package gitimport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// overwrite changes a path from its stored state to the source's. An absent state has mode 0.
type overwrite struct {
	current, target client.Entry
	// lastEdit is the result of editHistory.findLastEdit.
	lastEdit uint64
}

func (o overwrite) describeLastEdit(retention client.Retention) error {
	if retention.CheckChange(o.lastEdit) != nil {
		return fmt.Errorf("an agent may have changed it before position %d, and that history was collected", retention.Oldest)
	}
	if o.current.Version == 0 {
		return fmt.Errorf("deleted at position %d", o.lastEdit)
	}
	return fmt.Errorf("saved at position %d", o.lastEdit)
}

// compareSource calls visit, on several goroutines, for each of files with its state at the head.
func (h *editHistory) compareSource(
	ctx context.Context, files iter.Seq2[gitrepo.File, error], visit func(ctx context.Context, write overwrite) error,
) error {
	return h.runJobs(ctx, h.source, files, func(ctx context.Context, _ int, reader gitrepo.ContentReader, batch fileBatch) error {
		stored, statErr := lineage.StatFiles(ctx, h.head, batch.files)
		contents, readErr := readBatch(reader, batch)
		if err := cmp.Or(statErr, readErr); err != nil {
			return err
		}
		for index, file := range batch.files {
			write := overwrite{current: stored[index], target: client.Entry{Path: file.Path, Mode: file.Mode}}
			if isPut(file) {
				write.target.SHA256 = sha256.Sum256(contents[index])
			}
			var err error
			if write.lastEdit, err = h.findLastEdit(ctx, write.current); err != nil {
				return err
			}
			if err := visit(ctx, write); err != nil {
				return err
			}
		}
		return nil
	})
}

// isAgentsWork reports whether write would remove a state that no import may replace.
func (h *editHistory) isAgentsWork(ctx context.Context, write overwrite) (bool, error) {
	if write.lastEdit <= h.exactPosition || lineage.IsSameFile(write.current, write.target) {
		return false, nil
	}
	origin, err := h.findOrigin(ctx, write.lastEdit)
	return !origin.isReplaceable, err
}
