package node

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const leaderProbeTimeout = time.Second

// leaderProber serves protocol.ProbeLeader. Concurrent calls share one probe, because every log server may call one resolver.
type leaderProber struct {
	self   cluster.Node
	dialer *transport.Dialer
	probes singleflight.Group
}

func (p *leaderProber) probeLeader(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	return transport.RunSuspended(ctx, func(context.Context) (*protocol.Empty, error) {
		_, err, _ := p.probes.Do("", func() (any, error) { return nil, p.runProbe() })
		return &protocol.Empty{}, err
	})
}

func (p *leaderProber) runProbe() error {
	ctx, cancel := context.WithTimeout(context.Background(), leaderProbeTimeout)
	defer cancel()
	results := make(chan bool, 2)
	go func() {
		_, err := control.NewClient(p.dialer).FetchCommittedHead(ctx)
		results <- err == nil
	}()
	go func() { results <- ReachesLeaderThrough(ctx, p.dialer, p.listTailRecipients()) }()
	for range cap(results) {
		if <-results {
			return nil
		}
	}
	return apierror.New(apierror.Unavailable, "%s reached no sequencer leader within %s", p.self.Name, leaderProbeTimeout)
}

// listTailRecipients returns the nodes through which this node's tails can reach a leader. A resolver has none, so no probe loops.
func (p *leaderProber) listTailRecipients() []cluster.NodeID {
	view := p.dialer.Views.Get()
	if shard, isMember := view.FindShardOf(p.self.ID); isMember {
		return slices.Concat(view.ListAggregators(shard.ID), view.ListResolvers())
	}
	if p.self.Role == cluster.Aggregator {
		return view.ListResolvers()
	}
	return nil
}

// ReachesLeaderThrough reports whether ProbeLeader succeeds on any of nodes before ctx ends. The caller cancels ctx to end the other calls.
func ReachesLeaderThrough(ctx context.Context, dialer *transport.Dialer, nodes []cluster.NodeID) bool {
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			_, err := transport.CallNode(ctx, dialer, node, protocol.ProbeLeader, &protocol.Empty{})
			results <- err
		}()
	}
	for range nodes {
		if <-results == nil {
			return true
		}
	}
	return false
}
