package sequencing

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (h *harness) openWithAffinity(agent string, affinity uint64) cluster.ShardID {
	require.True(h.t, h.requestLogState(&protocol.AcquireLog{Agent: agent, Writer: 1}).Owned)
	return h.verifyGrant(h.requestLogState(&protocol.OpenSegment{Agent: agent, Writer: 1, Affinity: affinity})).Shard
}

func TestProxysSegmentsShareFewShardsWhichStayBalanced(t *testing.T) {
	const shardCount, proxyCount, agentsPerProxy = 8, 12, 80
	h := newHarness(t, shardCount)
	segmentCounts, usedPairs := map[cluster.ShardID]int{}, map[string]bool{}
	for index := range proxyCount * agentsPerProxy {
		affinity := uint64(1 + index%proxyCount)
		shard := h.openWithAffinity(fmt.Sprint("agent-", index), affinity)
		segmentCounts[shard]++
		usedPairs[fmt.Sprint(affinity, " ", shard)] = true
	}
	counts := slices.Sorted(maps.Values(segmentCounts))
	require.Len(t, counts, shardCount)
	require.Less(t, counts[shardCount-1], counts[0]+32)
	require.LessOrEqual(t, len(usedPairs), 3*proxyCount, "without an affinity, a proxy uses every shard")
}

func TestAffinityYieldsToHealth(t *testing.T) {
	h := newHarness(t, 2)
	h.stopNode(serverA)
	h.advanceTime(2 * time.Second)
	for affinity := range uint64(16) {
		require.EqualValues(t, 2, h.openWithAffinity(fmt.Sprint("agent-", affinity), affinity))
	}
}
