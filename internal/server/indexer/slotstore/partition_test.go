package slotstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestFileCountDoesNotGrowWithTheSlots(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 1000))
	h.writeHistory(1000)
	require.Len(t, h.store.listPartitions(), targetPartitionCount)
	require.LessOrEqual(t, len(h.listTables()), 4*targetPartitionCount)
}

func TestDroppedSlotsArePurgedFromSharedTables(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 1500))
	h.writeHistory(100)
	var kept cluster.SlotSet
	for slot := cluster.Slot(0); slot < cluster.SlotCount; slot += 2 {
		kept.Add(slot)
	}
	require.NoError(t, h.dropSlots(h.slots.Subtract(kept)))
	for range h.listTables() {
		require.NoError(t, h.store.compactPartitions(newPacer(t.Context(), nil)))
		require.NoError(t, h.checkTreeRequest(protocol.ReadTree{Slots: kept, Position: h.selectPosition(), WithContent: true}))
	}
	require.Zero(t, h.missingCount)
	var expectedCount, storedCount uint64
	for _, row := range h.model.rows {
		if kept.Contains(row.GetSlot()) {
			expectedCount++
		}
	}
	for _, table := range h.listTables() {
		if require.True(t, kept.ContainsAll(table.Slots)); table.Kind == rowLayer {
			storedCount += table.RecordCount
		}
	}
	require.Equal(t, expectedCount, storedCount)
	h.close()
}

func TestPageEndsAtTheRequestedSize(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 300))
	h.store.limits.pageBytes, h.store.limits.pageDuration = protocol.MaxScanPageBytes, time.Hour
	h.appendThrough(300, 100)
	page, _, err := h.store.ReadTree(t.Context(), &protocol.ReadTree{Slots: h.slots, Position: h.head, MaxPageBytes: 3 * entryOverheadBytes})
	require.NoError(t, err)
	require.Len(t, page.Files, 3)
	differences, err := h.store.ReadDifferences(t.Context(), &protocol.ReadDifferences{Slots: h.slots, To: h.head, MaxPageBytes: 1})
	require.NoError(t, err)
	require.Len(t, differences.Differences, 1)
}
