package slotstore

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

const (
	busyKey = "busy"
	// costStepLength positions are in each checkpoint of a costHarness, and fill about one layer.
	costStepLength = 50
	// The path rareKey has a deletion at rarePosition, and no other row.
	rarePosition = 7
)

// costHarness has one slot, in which each change of the agent busyKey deletes the path busyKey.
type costHarness struct {
	*archiveHarness
	slot     cluster.Slot
	rareKey  string
	position uint64
}

func newCostHarness(t *testing.T) *costHarness {
	h := &costHarness{archiveHarness: newArchiveHarness(t, newModel(0)), slot: cluster.GetPathSlot(busyKey)}
	for index := 0; h.rareKey == "" || cluster.GetPathSlot(h.rareKey) != h.slot; index++ {
		h.rareKey = fmt.Sprint("rare", index)
	}
	h.close()
	h.limits.layerBytes, h.limits.indexPositionCount, h.limits.indexFanout, h.maxPageLength = 128, 4*costStepLength, 4, 16
	h.open()
	return h
}

func (h *costHarness) archiveThrough(position uint64) {
	slots := cluster.NewSlotSet(h.slot)
	for ; h.position < position; h.position += costStepLength {
		var rows []protocol.SlotRow
		for next := h.position + 1; next <= h.position+costStepLength; next++ {
			row := protocol.SlotRow{Kind: protocol.ReceiptRow, Key: busyKey, Position: next, Status: change.StatusApplied, Log: 1, Sequence: next}
			rows = append(rows, row)
			if row.Kind, row.BaseVersion = protocol.DeleteRow, 1; next == rarePosition {
				row.Key = h.rareKey
			}
			rows = append(rows, row)
		}
		require.Equal(h.t, slots, h.store.Append(slots, makeHead(h.position), makeHead(h.position+costStepLength), rows))
		h.writeCheckpoint(h.position+costStepLength, slots)
	}
}

// countRequests returns the requests to the archive that read makes on an emptied store.
func (h *costHarness) countRequests(read func(context.Context)) (requestCount int) {
	h.close()
	h.archiveTracker = newTestLeader(h.bucket, nil).tracker
	h.archiveTracker.Offer(h.committed.Checkpoint)
	h.open()
	h.store.Create(h.slot)
	h.bucket.SetFaults(func(buckettest.Operation, string) buckettest.Fault { requestCount++; return buckettest.NoFault })
	defer h.bucket.SetFaults(nil)
	require.NoError(h.t, h.store.LoadCheckpoint(h.t.Context(), cluster.NewSlotSet(h.slot)))
	require.NoError(h.t, h.store.RunWithArchive(h.t.Context(), func(ctx context.Context) error { read(ctx); return nil }))
	return requestCount
}

func (h *costHarness) listPositions(ctx context.Context, query protocol.PositionQuery) (positions []uint64) {
	request := &protocol.ReadPositions{Slots: cluster.NewSlotSet(h.slot), PositionQuery: query}
	for request.From, request.To = 1, h.position; request.From <= request.To && (query.Limit == 0 || len(positions) == 0); {
		page, err := h.store.ReadPositions(ctx, request)
		require.NoError(h.t, err)
		if positions = append(positions, page.Positions...); query.NewestFirst {
			request.To = page.Next
		} else {
			request.From = page.Next
		}
	}
	return positions
}

func TestRequestsOfOldReadsDoNotGrowWithHistory(t *testing.T) {
	t.Parallel()
	h := newCostHarness(t)
	reads := map[string]func(context.Context){
		"log of a rare path": func(ctx context.Context) {
			require.Equal(t, []uint64{rarePosition}, h.listPositions(ctx, protocol.PositionQuery{Path: h.rareKey}))
		},
		"last deletion": func(ctx context.Context) {
			query := protocol.PositionQuery{Path: h.rareKey, OnlyDeletions: true, NewestFirst: true, Limit: 1}
			require.Equal(t, []uint64{rarePosition}, h.listPositions(ctx, query))
		},
		"first page of a prefix": func(ctx context.Context) {
			require.Equal(t, []uint64{1}, h.listPositions(ctx, protocol.PositionQuery{Limit: 1}))
		},
		"receipt": func(ctx context.Context) {
			cursors := []protocol.ReceiptCursor{{Agent: busyKey, Next: h.position / 3, Limit: 1}}
			receipts, err := h.store.ReadReceipts(ctx, &protocol.ReadReceipts{Position: h.position, Cursors: cursors})
			require.NoError(t, err)
			require.Equal(t, h.position/3, receipts.Runs[0][0].Position)
		},
		"differences": func(ctx context.Context) {
			page, err := h.store.ReadDifferences(ctx, &protocol.ReadDifferences{Slots: cluster.NewSlotSet(h.slot), From: 10, To: h.position - 10})
			require.NoError(t, err)
			require.Empty(t, page.Differences)
		},
	}
	const maxRequestCount = 40
	for _, stepCount := range []uint64{30, 300} {
		h.archiveThrough(stepCount * costStepLength)
		for name, read := range reads {
			requestCount := h.countRequests(read)
			t.Logf("%s after %d checkpoints: %d requests", name, stepCount, requestCount)
			assert.LessOrEqual(t, requestCount, maxRequestCount, name)
		}
	}
}
