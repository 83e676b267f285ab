package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestQueriesFollowTheControlStride(t *testing.T) {
	shard, a, b, c := newTestShard(t, 1)
	b.down, c.down = true, true
	view := shard.views.Get().Clone()
	for view.Version++; len(view.Nodes) < 200; {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(len(view.Nodes) + 1), Role: cluster.Gateway})
	}
	shard.views.Update(view)
	shard.runFor(time.Second)
	countMessages := func(duration time.Duration) (queryCount, repeatCount int) {
		for end := shard.now + duration; shard.now < end; {
			shard.runFor(tickLength)
			for _, sent := range shard.inFlight {
				if sent.from == sequencerAddress {
					queryCount++
				}
			}
			for _, report := range takeMessages[protocol.ReportTails](shard) {
				if report.Repeated {
					repeatCount++
					require.LessOrEqual(t, repeatCount, queryCount, "a tail is queried before each repeat")
				}
			}
		}
		return queryCount, repeatCount
	}
	queryCount, _ := countMessages(8 * time.Second)
	require.Equal(t, 2, queryCount)

	a.sendRecords(shard.openSegment(), 1, 5)
	queryCount, repeatCount := countMessages(4 * time.Second)
	require.InDelta(t, 10, queryCount, 1)
	require.InDelta(t, 10, repeatCount, 1)
}
