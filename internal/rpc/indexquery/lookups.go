package indexquery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// ListReceipts returns an agent's receipts through a published position. Only a node may call it.
func (c *Client) ListReceipts(ctx context.Context, position uint64, cursor protocol.ReceiptCursor) ([]protocol.StoredReceipt, error) {
	request := protocol.ReadReceipts{Position: position, Cursors: []protocol.ReceiptCursor{cursor}}
	for {
		destination := c.planRoutes(cluster.NewSlotSet(cluster.GetAgentSlot(cursor.Agent)))[0]
		if receipts, err := callOwner(ctx, c, destination, protocol.ReadReceiptsCall, &request); err == nil {
			return receipts.Runs[0], nil
		} else if !errors.Is(err, errRedirected) {
			return nil, err
		}
	}
}

// ListPositions merges one page of each group that owns some of the query's slots. Only a node may call it.
func (c *Client) ListPositions(ctx context.Context, query protocol.PositionQuery) (*protocol.PositionPage, error) {
	return c.listSlotPositions(ctx, query, query.GetSlots())
}

// listSlotPositions asks the owners of slots in parallel.
func (c *Client) listSlotPositions(
	ctx context.Context, query protocol.PositionQuery, slots cluster.SlotSet,
) (*protocol.PositionPage, error) {
	routes := c.planRoutes(slots)
	pages := make([]*protocol.PositionPage, len(routes))
	calls, ctx := errgroup.WithContext(ctx)
	for index, destination := range routes {
		calls.Go(func() (err error) {
			request := protocol.ReadPositions{Slots: destination.slots, PositionQuery: query}
			if pages[index], err = callOwner(ctx, c, destination, protocol.ReadPositionsCall, &request); errors.Is(err, errRedirected) {
				pages[index], err = c.listSlotPositions(ctx, query, destination.slots)
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	return mergePositionPages(query, pages), nil
}

// mergePositionPages keeps only the positions that every page covers. A query with WithLog names one path, and so has one page.
func mergePositionPages(query protocol.PositionQuery, pages []*protocol.PositionPage) *protocol.PositionPage {
	compare := cmp.Compare[uint64]
	if query.NewestFirst {
		compare = func(left, right uint64) int { return cmp.Compare(right, left) }
	}
	merged := &protocol.PositionPage{Next: pages[0].Next, Log: pages[0].Log}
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
