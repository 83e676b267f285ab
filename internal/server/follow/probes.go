package follow

import (
	"context"
	"math"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// prober checks a stream against nodes other than its source.
type prober interface {
	// readHead returns the last position of any resolver.
	readHead(ctx context.Context) (uint64, error)
	// isIsolated reports whether nextPosition may be published without reaching this node.
	isIsolated(ctx context.Context, nextPosition uint64) bool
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

// isIsolated is false in an outage of the sequencers alone: every resolver then responds, and a stream samples them all.
func (p clusterProber) isIsolated(ctx context.Context, nextPosition uint64) bool {
	leaderContext, cancelLeader := context.WithTimeout(ctx, lagTimeout)
	defer cancelLeader()
	if head, err := p.sequencers.FetchCommittedHead(leaderContext); err == nil && head < nextPosition {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lagTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, resolver := range p.dialer.Views.Get().ListResolvers() {
		calls.Go(func() error {
			_, err := transport.CallNode(ctx, p.dialer, resolver, protocol.ReadResolverStateCall, headRequest)
			return err
		})
	}
	return calls.Wait() != nil
}
