package indexquery

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// A follower on a busy gateway compares it with another after one in pagesPerComparison pages, so few followers move at once.
const pagesPerComparison = 16

// gatewayChooser keeps one follower on one gateway, until that fails or another has clearly less load.
type gatewayChooser struct {
	dialer    *transport.Dialer
	preferred atomic.Uint64
}

// listGateways returns only itself to a gateway.
func (g *gatewayChooser) listGateways(view *cluster.View) []cluster.NodeID {
	gateways := view.ListNodes(cluster.Gateway)
	if self := g.dialer.GetNodeID(); slices.Contains(gateways, self) {
		return []cluster.NodeID{self}
	}
	return gateways
}

func (g *gatewayChooser) fetchPage(ctx context.Context, c *Client, request *protocol.FollowHistory) (*protocol.FollowPage, error) {
	preferred := g.preferred.Load()
	target := transport.Target{ListNodes: g.listGateways, ListFallbacks: anyIndexer.ListNodes, Preferred: cluster.NodeID(preferred)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request.IsFromGateway = g.dialer.GetNodeID() != 0
	handleOutage := sync.OnceFunc(func() { go extendTimeoutWithoutLeader(ctx, c, target, request.From) })
	page, err := callTarget(transport.WithOutageHandler(ctx, handleOutage), c, target, protocol.FollowHistoryCall, request)
	if err == nil {
		g.preferred.CompareAndSwap(preferred, uint64(page.Node))
	}
	return page, err
}

// extendTimeoutWithoutLeader keeps a follow waiting while a node refuses it only so that it tries the others, which may reach the leader.
func extendTimeoutWithoutLeader(ctx context.Context, c *Client, target transport.Target, from uint64) {
	for c.pageTimeout != 0 && retry.Sleep(ctx, 2*protocol.FollowWait) { // a fallback that serves the follow responds sooner
		if _, err := callTarget(ctx, c, target, protocol.ConfirmLeaderOutage, &protocol.FollowHistory{From: from}); err == nil {
			transport.ReportProgress(ctx)
		}
	}
}

// balanceLoad runs in the background, so a silent gateway delays no page. All followers leave a degraded gateway for a healthy one.
func (g *gatewayChooser) balanceLoad(ctx context.Context, current cluster.NodeID, load protocol.FollowLoad) {
	isSampled := load.IsHigh() && rand.IntN(pagesPerComparison) == 0
	if !isSampled && load < protocol.DegradedLoad {
		return
	}
	others := slices.DeleteFunc(g.listGateways(g.dialer.Views.Get()), func(id cluster.NodeID) bool { return id == current })
	if len(others) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(ctx, protocol.FollowWait)
		defer cancel()
		other := others[rand.IntN(len(others))]
		otherLoad, err := transport.CallNode(ctx, g.dialer, other, protocol.GetFollowLoad, &protocol.Empty{})
		// A difference of one stream would only be reversed by the move.
		if err == nil && *otherLoad+3*protocol.StreamLoad/2 < load && (isSampled || *otherLoad < protocol.DegradedLoad) {
			g.preferred.Store(uint64(other))
		}
	}()
}
