package follow

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/node"
)

// isolation describes an idle stream. In all states but the first, a resolver is silent, and may have later positions.
type isolation = uint32

const (
	notIsolated isolation = iota
	behindLeader
	// isolatedWithoutLeader means that the silent nodes may be publishing behind a partition.
	isolatedWithoutLeader
	// leaderOutage means that a quorum of every shard responds, and no log server has a path to a leader, so followers may wait for one.
	leaderOutage
	// connectedWithoutLeader is leaderOutage on a gateway that can relay to any other that reaches the leader, so its HTTP followers may stay.
	connectedWithoutLeader
)

// prober checks a stream against nodes other than its source.
type prober interface {
	// readHead returns the last position of any resolver.
	readHead(ctx context.Context) (uint64, error)
	// probeIsolation reports whether nextPosition may be published without reaching this node.
	probeIsolation(ctx context.Context, nextPosition uint64) isolation
}

type clusterProber struct {
	dialer     *transport.Dialer
	sequencers *control.Client
}

var headRequest = &protocol.ReadResolverState{Position: math.MaxUint64}

func (p clusterProber) readHead(ctx context.Context) (uint64, error) {
	target := transport.Target{ListNodes: (*cluster.View).ListResolvers}
	state, _, err := transport.Call(ctx, p.dialer, target, protocol.ReadResolverStateCall, headRequest)
	if err != nil {
		return 0, err
	}
	return state.Position, nil
}

func (p clusterProber) probeIsolation(ctx context.Context, nextPosition uint64) isolation {
	if state := p.probeLeaderAndResolvers(ctx, nextPosition); state != isolatedWithoutLeader {
		return state
	}
	view := p.dialer.Views.Get()
	switch logServers, hasQuorums := p.listRespondingLogServers(ctx, view); {
	case !hasQuorums:
		return isolatedWithoutLeader
	case p.reachesLeaderThrough(ctx, logServers):
		return p.probeLeaderAndResolvers(ctx, nextPosition) // that leader may have been elected since the first probe
	case p.isConnectedGateway(ctx, view):
		return connectedWithoutLeader
	}
	return leaderOutage
}

// probeLeaderAndResolvers finds no isolation in an outage of the sequencers alone:
// every resolver then responds, and a stream samples them all.
func (p clusterProber) probeLeaderAndResolvers(ctx context.Context, nextPosition uint64) isolation {
	leaderContext, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	head, err := p.sequencers.FetchCommittedHead(leaderContext)
	switch {
	case err == nil && head < nextPosition, p.reachesEveryResolver(ctx, p.dialer.Views.Get(), err == nil):
		return notIsolated
	case err == nil:
		return behindLeader
	}
	return isolatedWithoutLeader
}

// reachesEveryResolver includes the indexers unless view is current, because any of them may have become a substitute.
func (p clusterProber) reachesEveryResolver(ctx context.Context, view *cluster.View, isViewCurrent bool) bool {
	return reachesAllNodes(ctx, p.dialer, view.ListResolvers(), protocol.ReadResolverStateCall, headRequest) &&
		(isViewCurrent || reachesAllNodes(ctx, p.dialer, view.ListNodes(cluster.Indexer), protocol.GetView, protocol.NewViewRequest(view)))
}

// listRespondingLogServers also reports whether they include a quorum of every shard. If so, a change needs one of them to be published.
func (p clusterProber) listRespondingLogServers(ctx context.Context, view *cluster.View) (responding []cluster.NodeID, hasQuorums bool) {
	var members []cluster.NodeID
	for _, shard := range view.Shards {
		members = append(members, shard.Members[:]...)
	}
	shardCounts := make([]int, len(view.Shards))
	for index, response := range collectResponses(ctx, p.dialer, members, protocol.GetView, protocol.NewViewRequest(view)) {
		if response != nil {
			responding = append(responding, members[index])
			shardCounts[index/cluster.ReplicaCount]++
		}
	}
	return responding, !slices.ContainsFunc(shardCounts, func(count int) bool { return count < cluster.Quorum })
}

// reachesLeaderThrough does not use the log servers' heartbeats, whose timeout grows with the size of the cluster.
func (p clusterProber) reachesLeaderThrough(ctx context.Context, logServers []cluster.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	return node.ReachesLeaderThrough(ctx, p.dialer, logServers)
}

// isConnectedGateway reports whether this node is a gateway that reaches all others.
func (p clusterProber) isConnectedGateway(ctx context.Context, view *cluster.View) bool {
	gateways := view.ListNodes(cluster.Gateway)
	return slices.Contains(gateways, p.dialer.GetNodeID()) &&
		reachesAllNodes(ctx, p.dialer, gateways, protocol.GetView, protocol.NewViewRequest(view))
}

func reachesAllNodes[Request, Response any](
	ctx context.Context, dialer *transport.Dialer, nodes []cluster.NodeID, call protocol.Call[Request, Response], request *Request,
) bool {
	return !slices.Contains(collectResponses(ctx, dialer, nodes, call, request), nil)
}

// collectResponses returns the response of each of nodes, or nil for one that failed.
func collectResponses[Request, Response any](
	ctx context.Context, dialer *transport.Dialer, nodes []cluster.NodeID, call protocol.Call[Request, Response], request *Request,
) []*Response {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	responses := make([]*Response, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() { responses[index], _ = transport.CallNode(ctx, dialer, node, call, request) })
	}
	calls.Wait()
	return responses
}
