package follow

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// isolation describes an idle stream. In all states but the first, a resolver is silent, and may have later positions.
type isolation = uint32

const (
	notIsolated isolation = iota
	behindLeader
	// Without a leader, a partition looks like an outage in which nothing is published.
	isolatedWithoutLeader
	// connectedWithoutLeader is a gateway that relays its HTTP requests if any other reaches the leader, so its HTTP followers may stay.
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

// probeIsolation finds none in an outage of the sequencers alone: every resolver then responds, and a stream samples them all.
func (p clusterProber) probeIsolation(ctx context.Context, nextPosition uint64) isolation {
	leaderContext, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	head, err := p.sequencers.FetchCommittedHead(leaderContext)
	switch view := p.dialer.Views.Get(); {
	case err == nil && head < nextPosition, p.reachesEveryResolver(ctx, view, err == nil):
		return notIsolated
	case err == nil:
		return behindLeader
	case p.isConnectedGateway(ctx, view):
		return connectedWithoutLeader
	}
	return isolatedWithoutLeader
}

// reachesEveryResolver includes the indexers unless view is current, because any of them may have become a substitute.
func (p clusterProber) reachesEveryResolver(ctx context.Context, view *cluster.View, isViewCurrent bool) bool {
	return countFailures(ctx, p.dialer, view.ListResolvers(), protocol.ReadResolverStateCall, headRequest) == 0 &&
		(isViewCurrent || countFailures(ctx, p.dialer, view.ListNodes(cluster.Indexer), protocol.GetView, protocol.NewViewRequest(view)) == 0)
}

// isConnectedGateway reports whether this gateway reaches all others, and a quorum of one shard, which spans hosts.
func (p clusterProber) isConnectedGateway(ctx context.Context, view *cluster.View) bool {
	gateways, request := view.ListNodes(cluster.Gateway), protocol.NewViewRequest(view)
	return slices.Contains(gateways, p.dialer.GetNodeID()) && countFailures(ctx, p.dialer, gateways, protocol.GetView, request) == 0 &&
		countFailures(ctx, p.dialer, view.Shards[0].Members[:], protocol.GetView, request) <= cluster.ReplicaCount-cluster.Quorum
}

func countFailures[Request, Response any](
	ctx context.Context, dialer *transport.Dialer, nodes []cluster.NodeID, call protocol.Call[Request, Response], request *Request,
) int32 {
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	var failureCount atomic.Int32
	var calls sync.WaitGroup
	for _, node := range nodes {
		calls.Go(func() {
			if _, err := transport.CallNode(ctx, dialer, node, call, request); err != nil {
				failureCount.Add(1)
			}
		})
	}
	calls.Wait()
	return failureCount.Load()
}
