package indexquery

import (
	"cmp"
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func targetOwnerOf(slots cluster.SlotSet) transport.Target {
	first := slices.Collect(slots.All())[0]
	return transport.Target{ListNodes: func(view *cluster.View) []cluster.NodeID { return slices.Clone(view.GetSlotOwner(first).Members) }}
}

// ListReceipts returns an agent's receipts through a published position. Only a node may call it.
func (c *Client) ListReceipts(ctx context.Context, position uint64, cursor protocol.ReceiptCursor) ([]protocol.StoredReceipt, error) {
	request := protocol.ReadReceipts{Position: position, Cursors: []protocol.ReceiptCursor{cursor}}
	target := targetOwnerOf(cluster.NewSlotSet(cluster.GetAgentSlot(cursor.Agent)))
	for {
		request.ViewVersion = c.dialer.Views.Get().Version
		receipts, _, err := transport.Call(ctx, c.dialer, target, protocol.ReadReceiptsCall, &request)
		if err != nil {
			return nil, err
		}
		if receipts.NewView == nil {
			return receipts.Runs[0], nil
		}
		c.dialer.Views.Update(receipts.NewView)
	}
}

// ListPositions merges one page of each group that owns some of the query's slots. Only a node may call it.
func (c *Client) ListPositions(ctx context.Context, query protocol.PositionQuery) (*protocol.PositionPage, error) {
	var pages []*protocol.PositionPage
	for remaining := query.GetSlots(); !remaining.IsEmpty(); {
		view := c.dialer.Views.Get()
		request := protocol.ReadPositions{Slots: view.GetSlotOwner(slices.Collect(remaining.All())[0]).Slots.Intersect(remaining), PositionQuery: query}
		request.ViewVersion = view.Version
		page, _, err := transport.Call(ctx, c.dialer, targetOwnerOf(request.Slots), protocol.ReadPositionsCall, &request)
		if err != nil {
			return nil, err
		}
		if page.NewView != nil {
			c.dialer.Views.Update(page.NewView)
			continue
		}
		pages, remaining = append(pages, page), remaining.Subtract(request.Slots)
	}
	return mergePositionPages(query, pages), nil
}

// mergePositionPages keeps only the positions that every page covers.
func mergePositionPages(query protocol.PositionQuery, pages []*protocol.PositionPage) *protocol.PositionPage {
	compare := cmp.Compare[uint64]
	if query.NewestFirst {
		compare = func(left, right uint64) int { return cmp.Compare(right, left) }
	}
	merged := &protocol.PositionPage{Next: pages[0].Next}
	for _, page := range pages {
		if merged.Positions = append(merged.Positions, page.Positions...); compare(page.Next, merged.Next) < 0 {
			merged.Next = page.Next
		}
	}
	merged.Positions = slices.DeleteFunc(merged.Positions, func(position uint64) bool { return compare(position, merged.Next) >= 0 })
	slices.SortFunc(merged.Positions, compare)
	if merged.Positions = slices.Compact(merged.Positions); query.Limit != 0 && uint64(len(merged.Positions)) > query.Limit {
		merged.Positions, merged.Next = merged.Positions[:query.Limit], merged.Positions[query.Limit]
	}
	return merged
}
