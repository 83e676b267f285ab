package history

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxConflictBytes bounds the headers of the changes whose conflicts one ListOutcomes returns.
const maxConflictBytes = 16 << 20

// ListOutcomes turns runs of receipts into outcomes, and reads each block once for all of them.
// It waits for no deferred winner, so an outcome may lack its conflicts.
func (h *History) ListOutcomes(ctx context.Context, receipts [][]protocol.StoredReceipt) ([]protocol.OutcomeRun, error) {
	type target struct {
		outcome *change.Outcome
		segment *protocol.SegmentID
	}
	var targets []target
	var positions []uint64
	runs, oldest := make([]protocol.OutcomeRun, len(receipts)), h.slots.GetRetention().Oldest
	for index := range runs {
		runs[index].Outcomes = make([]change.Outcome, len(receipts[index]))
		runs[index].Segments = make([]protocol.SegmentID, len(receipts[index]))
		for offset, receipt := range receipts[index] {
			outcome := &runs[index].Outcomes[offset]
			if receipt.Status == protocol.StatusExpired || receipt.Position < oldest {
				outcome.Status = protocol.StatusExpired
				continue
			}
			outcome.Status, outcome.Position = receipt.Status, receipt.Position
			targets, positions = append(targets, target{outcome, &runs[index].Segments[offset]}), append(positions, receipt.Position)
		}
	}
	slices.Sort(positions)
	slices.SortFunc(targets, func(left, right target) int { return cmp.Compare(left.outcome.Position, right.outcome.Position) })
	blocks, byteCount := h.openPositions(slices.Compact(positions)), 0
	for _, next := range targets {
		source, err := blocks.seekPosition(ctx, next.outcome.Position)
		if err != nil {
			return nil, err
		}
		record := source.GetRecord(next.outcome.Position)
		*next.segment = record.Segment
		if record.Status == change.StatusConflict && byteCount < maxConflictBytes && !record.HasDeferredWinner() {
			next.outcome.Conflicts, byteCount = record.AppendConflicts(nil), byteCount+len(record.EncodedHeader)
		}
	}
	return runs, nil
}

// ReadReceipts returns the receipts of each cursor through a position. In an outage, one scan serves the cursors that the slots have not.
// lastPositions is as for ScanForReceipts.
func (h *History) ReadReceipts(
	ctx context.Context, through uint64, cursors []protocol.ReceiptCursor, lastPositions []uint64,
) ([][]protocol.StoredReceipt, error) {
	var mutex sync.Mutex
	receipts := make([][]protocol.StoredReceipt, len(cursors))
	lookUp := func(ctx context.Context) ([][]protocol.StoredReceipt, error) {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrentLookupCount)
		for index, cursor := range cursors {
			group.Go(func() error {
				if ctx.Err() != nil || through == 0 {
					return ctx.Err()
				}
				found, err := h.slots.ListReceipts(ctx, through, cursor)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					receipts[index] = found
				}
				return err
			})
		}
		return receipts, group.Wait()
	}
	return lookUpOrScan(ctx, scanDelay, lookUp, func(ctx context.Context) ([][]protocol.StoredReceipt, error) {
		mutex.Lock()
		scanned := slices.Clone(receipts)
		mutex.Unlock()
		return scanned, h.ScanForReceipts(ctx, cursors, lastPositions, scanned)
	})
}

// ScanForReceipts fills each empty element of receipts without the slots, by reading the history backwards.
// The next sequence of each cursor must be published at its element of lastPositions.
func (h *History) ScanForReceipts(
	ctx context.Context, cursors []protocol.ReceiptCursor, lastPositions []uint64, receipts [][]protocol.StoredReceipt,
) error {
	// unfinished has, by agent, the indexes of the cursors whose next sequence the scan has not reached.
	unfinished := map[string][]int{}
	reader := blockReader{history: h, remaining: protocol.ReadBlocks{From: 1, NewestFirst: true}}
	for index, cursor := range cursors {
		if len(receipts[index]) == 0 {
			unfinished[cursor.Agent] = append(unfinished[cursor.Agent], index)
			reader.remaining.To = max(reader.remaining.To, lastPositions[index])
		}
	}
	for len(unfinished) > 0 && !reader.remaining.IsEmpty() {
		position := reader.remaining.To
		source, err := reader.readBlock(ctx)
		if err != nil {
			return err
		}
		for ; source.Contains(position); position-- {
			record := source.GetRecord(position)
			remaining := slices.DeleteFunc(unfinished[record.Agent], func(index int) bool {
				if record.Sequence-cursors[index].Next < uint64(cursors[index].Limit) {
					receipts[index] = slices.Insert(receipts[index], 0, protocol.StoredReceipt{Position: position, Status: record.Status})
				}
				return record.Sequence <= cursors[index].Next
			})
			if len(remaining) > 0 {
				unfinished[record.Agent] = remaining
			} else {
				delete(unfinished, record.Agent)
			}
		}
	}
	return nil
}
