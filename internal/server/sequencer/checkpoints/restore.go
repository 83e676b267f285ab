package checkpoints

import (
	"context"
	"fmt"
	"slices"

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

// WriteRestoredRows passes to write, in batches, the store of a new cluster that continues the checkpoint of catalog.
// Its first leader draws a new history ID. After an error the rows must not be used.
func WriteRestoredRows(
	ctx context.Context, view *cluster.View, store archive.Store, catalog *checkpoint.Catalog, write func([]protocol.Row) error,
) error {
	file, found := FindStateFile(catalog)
	if !found {
		return fmt.Errorf("checkpoint %d has no sequencer state", catalog.Number)
	}
	var archived state.Archived
	if err := store.ReadValue(ctx, file, &archived); err != nil {
		return fmt.Errorf("read the sequencer state of checkpoint %d: %w", catalog.Number, err)
	}
	if archived.LastPosition != catalog.Head.Position || archived.LastCut != catalog.Cut {
		return fmt.Errorf("the sequencer state of checkpoint %d is at position %d of cut %d, expected %d of %d",
			catalog.Number, archived.LastPosition, archived.LastCut, catalog.Head.Position, catalog.Cut)
	}
	var logs state.LogRestorer
	if err := write(append(archived.MakeRows(view, catalog.Checkpoint), logs.MakeResidentRows(&archived)...)); err != nil {
		return err
	}
	for _, entry := range slices.Backward(listEvictionFiles(catalog)) {
		var evictions state.ArchivedEvictions
		if err := store.ReadValue(ctx, entry.File, &evictions); err != nil {
			return fmt.Errorf("read the idle agents of checkpoint %d: %w", catalog.Number, err)
		}
		if err := write(logs.MakeEvictedRows(evictions)); err != nil {
			return err
		}
	}
	return logs.CheckLogs(&archived)
}
