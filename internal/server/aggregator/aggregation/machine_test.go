package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// lastMessages keeps the last message to each node.
type lastMessages map[cluster.NodeID]protocol.Message

func (l lastMessages) Send(to protocol.Address, message protocol.Message) bool {
	l[to.GetNode()] = message
	return true
}

func TestSwitchToTheStandbyAffectsOneResolverAndEndsWithAnOverlap(t *testing.T) {
	const standby, subscriber, otherResolver = 1, 3, 4
	view := &cluster.View{
		Nodes: []cluster.Node{
			{ID: standby, Role: cluster.Aggregator}, {ID: 2, Role: cluster.Aggregator},
			{ID: subscriber, Role: cluster.Resolver}, {ID: otherResolver, Role: cluster.Resolver},
		},
		Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{11, 12, 13}}, {ID: 2, Members: [3]cluster.NodeID{14, 15, 16}}},
	}
	sent := lastMessages{}
	machine := NewMachine(standby, cluster.NewViewHolder(view), sent)
	machine.Step(0, protocol.AddressOf(subscriber), &protocol.WatchHeaders{})
	require.Equal(t, lastMessages{11: &protocol.WatchHeaders{}, 12: &protocol.WatchHeaders{}, 13: &protocol.WatchHeaders{}}, sent)
	machine.Step(0, protocol.AddressOf(subscriber), &protocol.WatchHeaders{UsesStandby: true})

	// The machine is the standby of shard 1, and the primary of shard 2. The result has both counts for each resolver.
	var segment protocol.SegmentID
	countHeaders := func(now time.Duration) (counts [][2]int) {
		for _, shard := range view.Shards {
			segment++
			report := newReport(1)
			report.Segments[0].Segment, report.Segments[0].Shard = segment, shard.ID
			machine.Step(now, protocol.AddressOf(shard.Members[0]), report)
			machine.Step(now, protocol.AddressOf(shard.Members[1]), report)
		}
		require.True(t, machine.SendReport(now))
		for _, resolver := range view.ListResolvers() {
			report := sent[resolver].(*protocol.ReportDurable)
			counts = append(counts, [2]int{len(report.StandbySegments[0].Headers), len(report.Segments[0].Headers)})
		}
		return counts
	}
	require.Equal(t, [][2]int{{1, 0}, {0, 1}}, countHeaders(round.Lease/4-1))
	require.Equal(t, [][2]int{{1, 1}, {0, 1}}, countHeaders(round.Lease/2-1))
	require.Equal(t, [][2]int{{0, 1}, {0, 1}}, countHeaders(round.Lease/2))
}

func TestStandbyTailsWaitForAPrimaryTailOrTheirTimeout(t *testing.T) {
	const self, standbyShard, primaryShard = 1, 1, 2
	view := &cluster.View{
		Nodes:  []cluster.Node{{ID: self, Role: cluster.Aggregator}, {ID: 2, Role: cluster.Aggregator}, {ID: 3, Role: cluster.Resolver}},
		Shards: []cluster.Shard{{ID: 1, Members: [3]cluster.NodeID{11, 12, 13}}, {ID: 2, Members: [3]cluster.NodeID{21, 22, 23}}},
	}
	machine := NewMachine(self, cluster.NewViewHolder(view), lastMessages{})
	var segment protocol.SegmentID
	reportShard := func(now time.Duration, shard cluster.ShardID) (isSent bool) {
		segment++
		report := newReport(1)
		report.Segments[0].Segment, report.Segments[0].Shard = segment, shard
		for _, member := range view.Shards[shard-1].Members {
			machine.Step(now, protocol.AddressOf(member), report)
		}
		return machine.SendReport(now)
	}
	require.False(t, reportShard(time.Second, standbyShard))
	require.True(t, reportShard(time.Second, primaryShard))
	require.False(t, reportShard(2*time.Second, standbyShard))
	require.True(t, reportShard(2*time.Second+round.BatchTimeout, standbyShard))
	machine.Step(3*time.Second, protocol.AddressOf(3), &protocol.WatchHeaders{})
	require.True(t, reportShard(3*time.Second, standbyShard), "a resolver takes its headers")
}

func TestReportWaitsForTheBusyShardsOfItsBatch(t *testing.T) {
	const self, firstShard, secondShard, batchInterval = 1, 2, 4, round.MaxBatchInterval
	view := &cluster.View{
		Nodes: []cluster.Node{{ID: self, Role: cluster.Aggregator}, {ID: 2, Role: cluster.Aggregator}, {ID: 3, Role: cluster.Resolver}},
	}
	for id := cluster.NodeID(1); id <= secondShard; id++ {
		view.Shards = append(view.Shards, cluster.Shard{ID: cluster.ShardID(id), Members: [3]cluster.NodeID{10 * id, 10*id + 1, 10*id + 2}})
	}
	machine := NewMachine(self, cluster.NewViewHolder(view), lastMessages{})
	var segment protocol.SegmentID
	reportShard := func(now time.Duration, shard cluster.ShardID, tailCount int) (isSent bool) {
		report := new(protocol.ReportTails)
		for range tailCount {
			added := newReport(1).Segments[0]
			segment++
			added.Segment, added.Shard = segment, shard
			report.Segments = append(report.Segments, added)
		}
		for _, member := range view.Shards[shard-1].Members {
			machine.Step(now, protocol.AddressOf(member), report)
		}
		return machine.SendReport(now)
	}
	now := time.Second
	require.True(t, reportShard(now, firstShard, minBusyTailCount), "no shard was busy")
	require.True(t, reportShard(now+round.MinInterval, secondShard, minBusyTailCount), "the first shard belongs to the next batch")

	now += batchInterval
	require.False(t, reportShard(now, firstShard, minBusyTailCount))
	require.True(t, reportShard(now+round.MinInterval, secondShard, minBusyTailCount))

	now += batchInterval
	require.False(t, reportShard(now, firstShard, 1))
	require.False(t, machine.SendReport(now+mergeTimeout-1))
	require.True(t, machine.SendReport(now+mergeTimeout), "the second shard is late")

	now += batchInterval
	require.True(t, reportShard(now, secondShard, 1), "the first shard was not busy")
}
