package slotstore

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

// beginRedaction redacts a range of a path that has no current version in it.
func (h *collectionHarness) beginRedaction() {
	puts := slices.DeleteFunc(slices.Clone(h.model.listRows(0, h.head)), func(row *modelRow) bool { return row.Kind != protocol.PutRow })
	tree := h.model.getTree(h.head)
	for {
		put := selectElement(h.random, puts)
		redaction := cluster.Redaction{Path: put.Key, From: put.Position, Through: min(put.Position+h.random.Uint64N(40), h.head), Head: h.head}
		if live := tree[put.Key]; live == nil || live.Position < redaction.From || live.Position > redaction.Through {
			h.retention.Generation++
			redaction.Generation = h.retention.Generation
			h.retention.Redactions = append(slices.Clip(h.retention.Redactions), redaction)
			h.views.Update(&cluster.View{Version: h.retention.Generation, Retention: h.retention})
			return
		}
	}
}

func (h *collectionHarness) isRedacted(row *modelRow) bool {
	return row.Size > 0 && h.retention.Redactions.Contains(row.Key, row.Position)
}

// mayLoseBase reports whether row is a loser that was saved after the redaction of a version in its chain.
func (h *collectionHarness) mayLoseBase(row *modelRow) bool {
	for ; row.base != nil; row = row.base {
		for _, redaction := range h.retention.Redactions {
			if row.Position > redaction.Head && (cluster.Redactions{redaction}).Contains(row.Key, row.base.Position) {
				return true
			}
		}
	}
	return false
}

// checkRedactedBytes searches every object and file for the line that each redacted put has added, unless another put has it too.
func (h *collectionHarness) checkRedactedBytes() (checkedCount int) {
	stored := h.readStoredBytes()
	for _, row := range h.model.listRows(0, h.head) {
		line := fmt.Appendln(nil, row.Key, row.Position)
		if row.Kind == protocol.PutRow && h.isRedacted(row) && !slices.ContainsFunc(h.model.puts[row.Key], func(other *modelRow) bool {
			return !h.isRedacted(other) && bytes.Contains(other.data, line)
		}) {
			require.False(h.t, bytes.Contains(stored, bytes.Repeat(line, 2)), "%q remains", line)
			checkedCount++
		}
	}
	require.Empty(h.t, h.listRedactedRecords(func(q *query) tableList { return slices.Concat(h.listTables(), listArchivedTables(q)) }))
	return checkedCount
}

// listRedactedRecords describes each record of a redacted version that has data.
func (h *collectionHarness) listRedactedRecords(listTables func(*query) tableList) (descriptions []string) {
	require.NoError(h.t, h.store.RunWithArchive(h.t.Context(), func(ctx context.Context) error {
		q := h.store.newQuery(ctx)
		defer q.close()
		for _, table := range listTables(q) {
			for found := q.getCursor(table).seek([]byte{0}, 0); found != nil && table.Kind.isContent(); found = q.getCursor(table).next() {
				if h.retention.Redactions.Contains(string(found.name[1:]), found.position) && hasData(found.value) {
					descriptions = append(descriptions, fmt.Sprintf("%q at %d; archived: %v", found.name, found.position, table.isArchived()))
				}
			}
		}
		return q.err
	}))
	return descriptions
}

// checkBases requires that a chain of partCount parts has no version whose redaction the archive has completed.
func (h *collectionHarness) checkBases(row *modelRow, partCount int) {
	completed, _ := h.retention.Redactions.SplitAt(h.committed.CollectedGeneration)
	for ; partCount > 0; row, partCount = row.base, partCount-1 {
		require.False(h.t, row.Size > 0 && completed.Contains(row.Key, row.Position), "a chain has %q at %d", row.Key, row.Position)
	}
}

func listArchivedTables(q *query) tableList {
	kinds := checkpoint.NewKindSet(checkpoint.RowLayer, checkpoint.RowSnapshot, checkpoint.ContentLayer, checkpoint.ContentSnapshot)
	return slices.Collect(q.listSelectedTables(checkpoint.Selection{Kinds: kinds, Slots: cluster.AllSlots, Through: math.MaxUint64}))
}

func (h *collectionHarness) readStoredBytes() []byte {
	stored := slices.Concat(slices.Collect(maps.Values(h.bucket.GetObjects()))...)
	names, err := h.disk.List(testDirectory)
	require.NoError(h.t, err)
	for _, name := range names {
		file, err := h.disk.Open(h.disk.PathJoin(testDirectory, name))
		require.NoError(h.t, err)
		data, err := io.ReadAll(file)
		require.NoError(h.t, err)
		require.NoError(h.t, file.Close())
		stored = append(stored, data...)
	}
	return stored
}

func (h *collectionHarness) checkPuts(percent int) {
	for _, row := range h.model.listRows(0, h.head) {
		if row.Kind == protocol.PutRow && h.random.IntN(100) < percent {
			h.checkPut(row)
		}
	}
}

func TestRedactionAgreesWithModel(t *testing.T) {
	t.Parallel()
	for seed := range getSeedCount() {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// These seeds omit the smallest layers, with which a collection takes hundreds of checkpoints.
			h, checkedCount := newCollectionHarness(t, 3*seed+seed%2), 0
			for _, row := range h.model.rows {
				h.isRetained[row] = true
			}
			for round := range 3 {
				for range 10 {
					h.writeRandomCheckpoint(30)
				}
				h.appendThrough(min(h.head+10, h.model.position), 90)
				for range 12 {
					h.beginRedaction()
				}
				for count := 0; h.committed.CollectedGeneration != h.retention.Generation; count++ {
					require.Less(t, count, 500, "the redaction does not end")
					if h.writeRandomCheckpoint(2); count < 6 && h.random.IntN(4) == 0 {
						h.beginRedaction()
					} else if count < 6 && round > 0 && h.random.IntN(5) == 0 {
						h.beginCollection()
					}
					if h.random.IntN(1+count/4) == 0 {
						h.store.evictCoveredTables(h.random.Uint64N(2) * h.random.Uint64N(32<<10))
						h.checkPuts(20)
					}
				}
				h.checkPuts(100)
				h.purgeStore()
				checkedCount += h.checkRedactedBytes()
				// No read brings redacted data back.
				h.checkPuts(100)
				require.NoError(t, h.flushSlots(h.slots))
				h.checkRedactedBytes()
			}
			require.NotZero(t, checkedCount)
			h.reloadSlots(h.slots)
			require.NoError(t, h.store.downloadSnapshots(t.Context()))
			h.checkPuts(100)
		})
	}
}

func TestPurgeRemovesRedactedBasesFromADownload(t *testing.T) {
	t.Parallel()
	h := newCollectionHarness(t, 0)
	for range 10 {
		h.writeRandomCheckpoint(30)
	}
	h.reloadSlots(h.slots)
	for range 20 {
		h.beginRedaction()
	}
	require.NoError(t, h.store.downloadSnapshots(t.Context()))
	require.NotEmpty(t, h.listRedactedRecords(func(*query) tableList { return h.listTables() }), "the download has no redacted base")
	for count := 0; h.committed.CollectedGeneration != h.retention.Generation; count++ {
		require.Less(t, count, 500, "the redaction does not end")
		h.writeCheckpoint(h.head, h.slots)
	}
	h.purgeStore()
	h.checkRedactedBytes()
}

func TestRedactionMutantsAreDetected(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("each mutant is compiled")
	}
	const archived = "archive_redaction.go"
	for name, mutation := range map[string]mutationtest.Mutation{
		"dependents kept":      {Path: archived, Original: "return whole == nil ||", Replacement: "return true || whole == nil ||"},
		"shared packs kept":    {Path: archived, Original: "table.generation == 0)", Replacement: "false)"},
		"local tables kept":    {Path: "redaction.go", Original: "len(pending) == 0 {", Replacement: "true {"},
		"removed base is sent": {Path: "expiry.go", Original: "!list.hasRemovedBase && ", Replacement: ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mutationtest.RequireFailure(t, mutation, "TestRedactionAgreesWithModel", "-run", "TestRedactionAgreesWithModel/seed=[0-2]$")
		})
	}
}
