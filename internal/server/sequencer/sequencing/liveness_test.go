package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestLivenessTimeoutsFollowTheControlStride(t *testing.T) {
	h := newHarness(t, 50)
	require.Equal(t, 4, h.views.Get().ComputeControlStride())
	leader, cutOffFrom := h.waitForLeader(), map[cluster.NodeID]cluster.NodeID{serverA: h.waitForLeader().config.Self}
	h.advanceWithPartitions(DownTimeout, cutOffFrom)
	require.True(t, leader.isResponsive(serverA))

	h.advanceWithPartitions(3*time.Second, cutOffFrom)
	require.False(t, leader.isResponsive(serverA))
	require.False(t, leader.isDown(serverA))
	require.Same(t, leader, h.waitForLeader())

	h.advanceWithPartitions(3*time.Second, cutOffFrom)
	require.True(t, leader.isDown(serverA))
	require.NotSame(t, leader, h.waitForLeader())
}
