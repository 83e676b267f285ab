package checkpoints

import (
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// FindStateFile returns the file of catalog that holds a state.Archived.
func FindStateFile(catalog *checkpoint.Catalog) (_ checkpoint.File, found bool) {
	for index := range catalog.Root.Entries {
		if entry := &catalog.Root.Entries[index]; entry.Kind == checkpoint.SequencerState {
			return entry.File, true
		}
	}
	return checkpoint.File{}, false
}

// MakeRestoredRows returns the store of a new cluster that continues the checkpoint of catalog. Its first leader draws a new history ID.
func MakeRestoredRows(ctx context.Context, view *cluster.View, store archive.Store, catalog *checkpoint.Catalog) ([]protocol.Row, error) {
	file, found := FindStateFile(catalog)
	if !found {
		return nil, fmt.Errorf("checkpoint %d has no sequencer state", catalog.Number)
	}
	var archived state.Archived
	if err := store.ReadValue(ctx, file, &archived); err != nil {
		return nil, fmt.Errorf("read the sequencer state of checkpoint %d: %w", catalog.Number, err)
	}
	if archived.LastPosition != catalog.Head.Position || archived.LastCut != catalog.Cut {
		return nil, fmt.Errorf("the sequencer state of checkpoint %d is at position %d of cut %d, expected %d of %d",
			catalog.Number, archived.LastPosition, archived.LastCut, catalog.Head.Position, catalog.Cut)
	}
	return archived.MakeRows(view, catalog.Checkpoint), archived.CheckLogs()
}
