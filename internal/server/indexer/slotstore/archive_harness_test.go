package slotstore

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/archivetest"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// testLeader runs the slot jobs of checkpoints, and commits them.
type testLeader struct {
	tracker   *archive.Tracker
	fetch     FetchFunc
	retention cluster.Retention
	// committed may be later than the checkpoint that tracker knows.
	committed     *checkpoint.Catalog
	maxPageLength int
}

func newTestLeader(objects bucket.Bucket, fetch FetchFunc) *testLeader {
	views := cluster.NewViewHolder(&cluster.View{ArchiveURL: "memory:"})
	tracker := archive.NewTracker(views, func(string) (bucket.Bucket, error) { return objects, nil })
	return &testLeader{tracker: tracker, fetch: fetch, committed: new(checkpoint.Catalog)}
}

// commitCheckpoint runs a job for each of groups, and deletes the objects that the result does not name.
func (l *testLeader) commitCheckpoint(ctx context.Context, store *Store, position uint64, groups ...cluster.SlotSet) error {
	archived, err := l.tracker.GetStore()
	if err != nil {
		return err
	}
	next := checkpoint.Checkpoint{Number: l.committed.Number + 1, Head: makeHead(position), CollectedGeneration: l.retention.Generation}
	next.RetentionGeneration = l.retention.Generation
	writer := archive.Store{Bucket: archived.Bucket, MaxPageLength: l.maxPageLength} // it leaves no page in the node's cache
	var edit checkpoint.Edit
	for _, slots := range groups {
		job := &protocol.ArchiveJob{Previous: l.committed.Checkpoint, Head: next.Head, Retention: l.retention}
		job.JobID = protocol.JobID{Attempt: next.Number, Kind: protocol.SlotJob, Slots: slots}
		var result protocol.ArchiveResult
		if err := store.RunArchiveJob(ctx, archive.Job{ArchiveJob: job, Store: archived, Catalog: l.committed}, l.fetch, &result); err != nil {
			return err
		}
		edit.Added, edit.Removed = append(edit.Added, result.Edit.Added...), append(edit.Removed, result.Edit.Removed...)
		if !result.IsCollected {
			next.CollectedGeneration = l.committed.CollectedGeneration
		}
	}
	if next.Manifest, err = writer.WriteManifest(ctx, next.Number, l.committed, &edit); err != nil {
		return err
	}
	catalog, err := archived.ReadCatalog(ctx, next, l.committed)
	if err != nil {
		return err
	}
	l.committed = catalog
	return archived.DeleteOrphans(ctx, l.committed.Number, l.committed.Checkpoint)
}

func (l *testLeader) listEntries(t testing.TB) []checkpoint.Entry {
	archived, err := l.tracker.GetStore()
	require.NoError(t, err)
	return archivetest.ListEntries(t, archived, l.committed.Checkpoint)
}

// archiveHarness is a harness whose store has an archive.
type archiveHarness struct {
	*harness
	*testLeader
	bucket *buckettest.Memory
}

func newArchiveHarness(t testing.TB, m *model) *archiveHarness {
	h := &archiveHarness{harness: newHarness(t, m), bucket: new(buckettest.Memory)}
	h.testLeader = newTestLeader(h.bucket, func(_ context.Context, puts []change.Entry) (parts []content.Part, _ error) {
		for _, put := range puts {
			require.Greater(t, put.Version, h.committed.Head.Position, "the logs may have trimmed the put")
			parts = append(parts, m.findPut(put.Path, put.Version).part)
		}
		return parts, nil
	})
	h.close()
	h.archiveTracker = h.tracker
	h.open()
	return h
}

func (h *archiveHarness) writeCheckpoint(position uint64, groups ...cluster.SlotSet) {
	require.NoError(h.t, h.commitCheckpoint(h.t.Context(), h.store, position, groups...))
	h.tracker.Offer(h.committed.Checkpoint)
}

// archiveHistory is writeHistory with a checkpoint after each step positions.
func (h *archiveHarness) archiveHistory(step uint64) {
	for h.head < h.model.position {
		h.appendThrough(h.head+step, 90)
		require.NoError(h.t, errors.Join(h.flushSlots(h.slots), h.store.compactPartitions(newPacer(h.t.Context(), nil))))
		h.writeCheckpoint(h.head, h.slots)
	}
}

// reloadSlots empties slots, and starts them from the last checkpoint.
func (h *archiveHarness) reloadSlots(slots cluster.SlotSet) {
	require.NoError(h.t, h.dropSlots(slots))
	for slot := range slots.All() {
		h.store.Create(slot)
	}
	require.NoError(h.t, h.store.LoadCheckpoint(h.t.Context(), slots))
	h.appendThrough(h.head, 100)
}

// checkWithArchive runs check with the archive, and requires that it lacks no content that the checkpoint covers.
func (h *archiveHarness) checkWithArchive(check func() error) error {
	defer func() { h.archiveContext, h.coveredPosition = nil, 0 }()
	return h.store.RunWithArchive(h.t.Context(), func(ctx context.Context) error {
		h.archiveContext, h.coveredPosition = ctx, h.tracker.GetLoadedCatalog().Head.Position
		return check()
	})
}

// checkBothTiers requires that the local tables give the right result or none, and that the archive gives the right one.
func (h *archiveHarness) checkBothTiers() {
	for _, check := range []func() error{h.checkFiles, h.checkTree, h.checkDifferences, h.checkPositions, h.checkReceipts} {
		if err := check(); !errors.Is(err, ErrNeedsArchive) {
			require.NoError(h.t, err)
		}
		require.NoError(h.t, h.checkWithArchive(check))
	}
}
