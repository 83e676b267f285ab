package round

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func newView(shardCount, aggregatorCount, resolverCount, indexerCount int) *cluster.View {
	view := &cluster.View{Shards: make([]cluster.Shard, shardCount)}
	for role, count := range map[cluster.Role]int{
		cluster.Aggregator: aggregatorCount, cluster.Resolver: resolverCount, cluster.Indexer: indexerCount,
	} {
		for range count {
			view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(len(view.Nodes) + 1), Role: role})
		}
	}
	return view
}

func TestSmallClusterHasNoRounds(t *testing.T) {
	require.Zero(t, ComputeIntervals(newView(1, 2, 2, 2)))
	require.Zero(t, ComputeIntervals(&cluster.View{}))
}

func TestFurtherResolversDoNotShortenTheRound(t *testing.T) {
	require.Equal(t, ComputeIntervals(newView(21, 6, 4, 100)), ComputeIntervals(newView(21, 6, 10, 100)))
}

func TestMessageRatesStayWithinTheirBudgetsAtEverySize(t *testing.T) {
	for _, shardCount := range []int{17, 100, 1000} {
		for _, aggregatorCount := range []int{2, 6, 50} {
			intervals := ComputeIntervals(newView(shardCount, aggregatorCount, 5, 128))
			require.LessOrEqual(t, float64(6*shardCount/aggregatorCount)/intervals.Report.Seconds(), 5001.0)
			require.LessOrEqual(t, float64(aggregatorCount)/intervals.Merge.Seconds(), 2501.0)
			require.Equal(t, 6*time.Millisecond, intervals.Cut)
		}
	}
}
