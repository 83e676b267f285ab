package slotstore

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

func TestReplayedJobUploadsWhatPrecedesTheTables(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t, generateModel(1, 600))
	h.appendThrough(200, 100)
	h.writeCheckpoint(h.head, h.slots)
	intact, intactObjects := h.committed, h.bucket.GetObjects()
	h.appendThrough(h.model.position, 100)
	h.writeCheckpoint(h.head, h.slots)
	for key, data := range intactObjects { // the harness keeps no restore point
		if h.bucket.GetObjects()[key] == nil {
			require.NoError(t, h.bucket.Create(t.Context(), key, data))
		}
	}
	h.reloadSlots(h.slots)

	ctx, store := t.Context(), archive.Store{Bucket: h.bucket}
	request := &protocol.ArchiveJob{Previous: intact.Checkpoint, Head: makeHead(h.head), IsRebuild: true}
	request.JobID = protocol.JobID{Attempt: h.committed.Number + 1, Kind: protocol.SlotJob, Slots: h.slots}
	job, result := archive.Job{ArchiveJob: request, Store: store, Catalog: intact}, new(protocol.ArchiveResult)
	h.committed = intact
	require.ErrorIs(t, h.store.RunArchiveJob(ctx, job, h.fetch, new(protocol.ArchiveResult)), ErrNeedsArchive)
	h.store.limits.memoryTableBytes = 64 << 10 // so that the temporary store flushes
	replay := func(_ context.Context, after change.Head) (rows []protocol.SlotRow, _ change.Head, _ error) {
		through := min(after.Position+50, h.head)
		for _, row := range h.model.listRows(after.Position, through) {
			if h.slots.Contains(row.GetSlot()) {
				rows = append(rows, row.SlotRow)
			}
		}
		return rows, makeHead(through), nil
	}
	require.NoError(t, h.store.RunReplayedJob(ctx, job, replay, h.fetch, result))
	leftovers, err := h.store.options.FS.List(h.store.options.Directory + ReplaySuffix)
	require.NoError(t, err)
	require.Empty(t, leftovers)

	rebuilt := checkpoint.Checkpoint{Number: request.Attempt, Head: request.Head}
	rebuilt.Manifest, err = store.WriteManifest(ctx, rebuilt.Number, intact, &result.Edit)
	require.NoError(t, err)
	h.committed, err = store.ReadCatalog(ctx, rebuilt, intact)
	require.NoError(t, err)
	require.NoError(t, store.DeleteOrphans(ctx, rebuilt.Number, rebuilt))
	h.tracker.Offer(rebuilt)
	h.reloadSlots(h.slots)
	for range 20 {
		h.checkBothTiers()
	}
}

func TestLaggingSlotsKeepTheirTablesDuringAHold(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t, generateModel(1, 100))
	h.appendThrough(h.model.position, 100)
	h.writeCheckpoint(h.head, h.slots)
	require.NoError(t, h.dropSlots(h.slots))
	for slot := range h.slots.All() {
		h.store.Create(slot)
	}
	h.appendThrough(50, 100)
	h.tracker.OfferUpdate(&protocol.UpdateCheckpoint{Checkpoint: h.committed.Checkpoint, HoldsTrimming: true})
	require.ErrorContains(t, h.store.LoadCheckpoint(t.Context(), h.slots), "keep their tables")
	require.EqualValues(t, 50, h.store.GetHead(h.slots.GetFirst()).Position)
}

func TestContentIsEvictedOnlyAfterItsCheckpoint(t *testing.T) {
	t.Parallel()
	h := newArchiveHarness(t, generateModel(9, 1000))
	h.writeHistory(100)
	evictAll := func() uint64 {
		h.disk.capacityBytes.Store(1)
		h.store.evictContent()
		h.disk.capacityBytes.Store(1 << 40)
		h.removeObsoleteTables()
		return h.store.GetStatistics().ContentBytes
	}
	listUncovered := func(covered uint64) tableList {
		return slices.DeleteFunc(h.listTables(), func(t *table) bool { return !t.Kind.isContent() || t.Through <= covered })
	}
	allBytes := h.store.GetStatistics().ContentBytes
	require.Equal(t, allBytes, evictAll())

	h.writeCheckpoint(h.head/2, h.slots)
	uncovered := listUncovered(h.head / 2)
	require.Less(t, evictAll(), allBytes)
	require.Equal(t, uncovered, listUncovered(h.head/2))

	h.writeCheckpoint(h.head, h.slots)
	require.Less(t, evictAll(), uncovered.sumSizes())
}
