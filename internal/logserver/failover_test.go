package logserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Shard 1 starts on the second aggregator.
const standbyAddress, activeAddress protocol.Address = 7, 8

// newFailoverShard returns a shard with two aggregators, in which a has reported one record.
func newFailoverShard(t *testing.T) (shard *testShard, a, b, c *testServer) {
	shard, a, b, c = newTestShard(t, 1)
	view := shard.views.Get().Clone()
	view.Version++
	view.Nodes = append(view.Nodes, cluster.Node{ID: 7, Role: cluster.Aggregator}, cluster.Node{ID: 8, Role: cluster.Aggregator})
	shard.views.Update(view)
	shard.runFor(time.Second)
	a.sendRecords(shard.openSegment(), 1, 1)
	a.flush()
	require.Equal(t, []protocol.Address{activeAddress}, takeHeaderRecipients(shard))
	return shard, a, b, c
}

func takeHeaderRecipients(shard *testShard) (recipients []protocol.Address) {
	shard.deliverMessages()
	for _, next := range shard.outbox {
		if report, isReport := next.message.(*protocol.ReportTails); isReport && len(report.Segments[0].Headers) > 0 {
			recipients = append(recipients, next.to)
		}
	}
	shard.outbox = nil
	return recipients
}

func TestFailoverMovesTheShardAndResendsHeaders(t *testing.T) {
	for name, injectFault := range map[string]func(*testShard, *testServer){
		"disconnect": func(shard *testShard, a *testServer) { a.HandleDisconnect(shard.now, activeAddress) },
		"timeout":    func(shard *testShard, a *testServer) { a.Tick(shard.now + failoverTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			shard, a, b, c := newFailoverShard(t)
			injectFault(shard, a)
			require.Equal(t, []protocol.Address{standbyAddress}, takeHeaderRecipients(shard))
			require.Equal(t, []uint64{1, 1, 1}, []uint64{a.epoch, b.epoch, c.epoch})
		})
	}
}

func TestAnsweredProbePreventsFailoverUntilATailStalls(t *testing.T) {
	shard, a, _, _ := newFailoverShard(t)
	for range 40 {
		for _, server := range shard.servers {
			server.Step(shard.now, activeAddress, &protocol.ProbeAggregator{})
			server.Step(shard.now, standbyAddress, &protocol.ProbeAggregator{})
		}
		if shard.now-a.segments[1].advancedAt <= repeatDelay {
			require.Zero(t, a.epoch)
		}
		shard.runFor(tickLength)
	}
	require.EqualValues(t, 1, a.epoch)
}

func TestRestartedMemberLearnsTheEpoch(t *testing.T) {
	shard, a, b, _ := newFailoverShard(t)
	a.HandleDisconnect(shard.now, activeAddress)
	shard.deliverMessages()
	b.restart()
	a.Step(shard.now, standbyAddress, &protocol.ProbeAggregator{})
	shard.servers[2].down = true
	a.Tick(a.nextRoundAt)
	shard.deliverMessages()
	require.EqualValues(t, 1, b.epoch)
}
