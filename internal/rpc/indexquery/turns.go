package indexquery

import (
	"context"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// PollTurn returns the Position of a protocol.Turn. It is 0 without a turn, also when the slot has moved.
func (c *Client) PollTurn(ctx context.Context, request protocol.WaitForTurn) (uint64, error) {
	slot := cluster.GetPathSlot(request.Path)
	request.ViewVersion = c.dialer.Views.Get().Version
	// Each member has its own queue, so all clients try them in the same order.
	target := transport.Target{IsOrdered: true, ListNodes: func(view *cluster.View) []cluster.NodeID {
		members := view.GetSlotOwner(slot).Members
		first := int(slot) % max(len(members), 1)
		return slices.Concat(c.ListRelays(slot), members[first:], members[:first])
	}}
	turn, err := getValue(callTarget(ctx, c, target, protocol.WaitForTurnCall, &request))
	if turn.NewView != nil {
		c.dialer.Views.Update(turn.NewView)
	}
	return turn.Position, err
}
