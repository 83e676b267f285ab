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

func TestStandbySendsHeadersOnlyToASubscriberAndOnlyForItsLease(t *testing.T) {
	const standby, subscriber, otherResolver, logServer = 1, 3, 4, 11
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

	countHeaders := func(now time.Duration, segment protocol.SegmentID) (counts []int) {
		report := newReport(1)
		report.Segments[0].Segment, report.Segments[0].Shard = segment, 1
		machine.Step(now, protocol.AddressOf(logServer), report)
		machine.Step(now, protocol.AddressOf(logServer+1), report)
		require.True(t, machine.SendReport(now))
		for _, resolver := range view.ListResolvers() {
			counts = append(counts, len(sent[resolver].(*protocol.ReportDurable).StandbySegments[0].Headers))
		}
		return counts
	}
	require.Equal(t, []int{1, 0}, countHeaders(round.Lease-1, 1))
	require.Equal(t, []int{0, 0}, countHeaders(round.Lease, 2))
}
