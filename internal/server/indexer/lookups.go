package indexer

import (
	"context"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/history"
)

// slotLookups implements history.Slots, from this indexer's slots if they are current, and otherwise from their owners.
type slotLookups struct {
	*slotReader
	history.RemoteSlots
}

func (l *slotLookups) areCurrent(slots cluster.SlotSet) bool {
	return l.feedHost.status.Load().CurrentSlots.ContainsAll(slots)
}

// ListPositions implements history.Slots.
func (l *slotLookups) ListPositions(ctx context.Context, query protocol.PositionQuery) (*protocol.PositionPage, error) {
	if slots := query.GetSlots(); l.areCurrent(slots) {
		if page, err := l.readPositions(ctx, &protocol.ReadPositions{Slots: slots, PositionQuery: query}); err == nil || ctx.Err() != nil {
			return page, err
		}
	}
	return l.RemoteSlots.ListPositions(ctx, query)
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
	return l.RemoteSlots.ListReceipts(ctx, position, cursor)
}
