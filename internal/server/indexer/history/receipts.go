package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxConflictBytes bounds the headers of the changes whose conflicts one ListOutcomes returns.
const maxConflictBytes = 16 << 20

// ReceiptQuery asks for the receipts of Cursors through the position Through.
type ReceiptQuery struct {
	Cursors []protocol.ReceiptCursor
	Through uint64
	// The next sequence of each cursor must be published at its element of LastPositions.
	LastPositions []uint64
}

// ListOutcomes returns a run for each cursor, and reads each block once for all of them.
// It waits for no deferred winner, so an outcome may lack its conflicts.
func (h *History) ListOutcomes(ctx context.Context, query ReceiptQuery) ([]protocol.OutcomeRun, error) {
	receipts, err := lookUpOrScan(ctx, query, h.lookUpReceipts, h.scanForReceipts)
	if err != nil {
		return nil, err
	}
	var losers []*change.Outcome
	var positions []uint64
	runs := make([]protocol.OutcomeRun, len(receipts))
	for index := range runs {
		runs[index].Outcomes = make([]change.Outcome, len(receipts[index]))
		for offset, receipt := range receipts[index] {
			outcome := &runs[index].Outcomes[offset]
			if outcome.Status, outcome.Position = receipt.Status, receipt.Position; receipt.Status == change.StatusConflict {
				losers, positions = append(losers, outcome), append(positions, receipt.Position)
			}
		}
	}
	slices.Sort(positions)
	slices.SortFunc(losers, func(left, right *change.Outcome) int { return cmp.Compare(left.Position, right.Position) })
	blocks := h.openPositions(slices.Compact(positions))
	for byteCount := 0; len(losers) > 0 && byteCount < maxConflictBytes; losers = losers[1:] {
		source, err := blocks.seekPosition(ctx, losers[0].Position)
		if errors.Is(err, apierror.PositionExpired) {
			break // the remaining outcomes are completed one at a time
		} else if err != nil {
			return nil, err
		}
		if record := source.GetRecord(losers[0].Position); !record.HasDeferredWinner() {
			losers[0].Conflicts, byteCount = record.AppendConflicts(nil), byteCount+len(record.EncodedHeader)
		}
	}
	return runs, nil
}

func (h *History) lookUpReceipts(ctx context.Context, query ReceiptQuery) ([][]protocol.StoredReceipt, error) {
	receipts := make([][]protocol.StoredReceipt, len(query.Cursors))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	for index, cursor := range query.Cursors {
		group.Go(func() (err error) {
			if err = ctx.Err(); err == nil && query.Through != 0 {
				receipts[index], err = h.slots.ListReceipts(ctx, query.Through, cursor)
			}
			return err
		})
	}
	return receipts, group.Wait()
}

// scanForReceipts reads the history backwards.
func (h *History) scanForReceipts(ctx context.Context, query ReceiptQuery) ([][]protocol.StoredReceipt, error) {
	cursors, receipts := query.Cursors, make([][]protocol.StoredReceipt, len(query.Cursors))
	// unfinished has, by agent, the indexes of the cursors whose next sequence the scan has not reached.
	unfinished := map[string][]int{}
	reader := blockReader{history: h, remaining: protocol.ReadBlocks{From: 1, NewestFirst: true}}
	for index, cursor := range cursors {
		unfinished[cursor.Agent] = append(unfinished[cursor.Agent], index)
		reader.remaining.To = max(reader.remaining.To, query.LastPositions[index])
	}
	for len(unfinished) > 0 && !reader.remaining.IsEmpty() {
		position := reader.remaining.To
		source, err := reader.readBlock(ctx)
		if err != nil {
			return nil, err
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
	return receipts, nil
}
