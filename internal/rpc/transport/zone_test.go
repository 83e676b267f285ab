package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestIndexerInTheZoneIsFirstUnlessItStaysSlow(t *testing.T) {
	view := &cluster.View{Nodes: []cluster.Node{
		{ID: 1, Role: cluster.Indexer, Zone: "a"}, {ID: 2, Role: cluster.Indexer, Zone: "B"}, {ID: 3, Role: cluster.Indexer, Zone: "c"},
	}}
	dialer := NewDialer(cluster.NewViewHolder(view), 0, nil)
	defer dialer.Close()
	dialer.Zone = "b"
	call := &hedgedCall{target: TargetRole(cluster.Indexer), latency: dialer.getLatency(latencyKey{})}
	call.dialer, call.profile.Class = dialer, protocol.PointClass
	call.updateCandidates()
	now := time.Now()
	recordRead := func(node cluster.NodeID, latency time.Duration) {
		peer := dialer.getEndpoint().openLink(call.getLinkKey(node))
		call.recordWinner(now, &attempt{node: node, link: peer, wasConnected: true, startedAt: now.Add(-latency)}, false)
	}
	isLocalFirst := func() bool { return call.selectCandidate(now).node == 2 }

	recordRead(1, time.Millisecond)
	require.True(t, isLocalFirst(), "it is preferred to a connected indexer")
	for range maxLateCount - 1 {
		recordRead(2, 80*time.Millisecond)
		require.True(t, isLocalFirst(), "an outlier does not count")
	}
	recordRead(2, 80*time.Millisecond)
	require.False(t, isLocalFirst())
	now = now.Add(3 * slowPeriod)
	require.True(t, isLocalFirst(), "it is tried again")
	recordRead(2, 80*time.Millisecond)
	require.False(t, isLocalFirst(), "it is still slow")
	recordRead(2, 10*time.Millisecond)
	require.True(t, isLocalFirst())
}
