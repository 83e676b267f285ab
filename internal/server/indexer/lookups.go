package indexer

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

// slotLookups implements history.Slots, from this indexer's slots if they are current, and otherwise from their owners.
type slotLookups struct {
	*slotReader
	owners *indexquery.Client
}

func (l *slotLookups) areCurrent(slots cluster.SlotSet) bool {
	return l.follower.status.Load().CurrentSlots.ContainsAll(slots)
}

// ListPositions implements history.Slots.
func (l *slotLookups) ListPositions(ctx context.Context, query protocol.PositionQuery) (*protocol.PositionPage, error) {
	if slots := query.GetSlots(); l.areCurrent(slots) {
		if page, err := l.readPositions(ctx, &protocol.ReadPositions{Slots: slots, PositionQuery: query}); err == nil || ctx.Err() != nil {
			return page, err
		}
	}
	return runSuspended(ctx, func() (*protocol.PositionPage, error) { return l.owners.ListPositions(ctx, query) })
}

// ListReceipts implements history.Slots.
func (l *slotLookups) ListReceipts(ctx context.Context, position uint64, cursor protocol.ReceiptCursor) ([]protocol.StoredReceipt, error) {
	if cursors := []protocol.ReceiptCursor{cursor}; l.areCurrent(getReceiptSlots(cursors)) {
		if receipts, err := l.readReceipts(ctx, &protocol.ReadReceipts{Position: position, Cursors: cursors}); err == nil {
			return receipts.Runs[0], nil
		} else if ctx.Err() != nil {
			return nil, err
		}
	}
	return runSuspended(ctx, func() ([]protocol.StoredReceipt, error) { return l.owners.ListReceipts(ctx, position, cursor) })
}

// ListFiles implements history.Slots.
func (l *slotLookups) ListFiles(ctx context.Context, position uint64, prefix, after string) iter.Seq2[change.Entry, error] {
	return iterateSuspended(ctx, l.owners.WithStartAfter(after).ListEntries(ctx, position, prefix))
}

// ListDifferences implements history.Slots.
func (l *slotLookups) ListDifferences(ctx context.Context, from, to uint64, prefix string) iter.Seq2[change.Difference, error] {
	return iterateSuspended(ctx, l.owners.ListDifferences(ctx, from, to, prefix))
}

// iterateSuspended waits for each element inside transport.Suspend.
func iterateSuspended[T any](ctx context.Context, elements iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		next, stop := iter.Pull2(elements)
		defer stop()
		for hasMore := true; hasMore; {
			element, err := runSuspended(ctx, func() (element T, err error) {
				element, err, hasMore = next()
				return element, err
			})
			hasMore = (hasMore || err != nil) && yield(element, err) && err == nil
		}
	}
}
