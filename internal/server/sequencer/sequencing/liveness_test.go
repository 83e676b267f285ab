package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

func TestLivenessTimeoutsFollowTheControlStride(t *testing.T) {
	h := newHarness(t, 50)
	require.Equal(t, 4, h.views.Get().ComputeControlStride())
	leader, cutOffFrom := h.waitForLeader(), map[cluster.NodeID]cluster.NodeID{serverA: h.waitForLeader().env.Self}
	h.advanceWithPartitions(liveness.DownTimeout, cutOffFrom)
	require.True(t, leader.env.Peers.IsResponsive(serverA))

	h.advanceWithPartitions(3*time.Second, cutOffFrom)
	require.False(t, leader.env.Peers.IsResponsive(serverA))
	require.False(t, leader.env.Peers.IsDown(serverA))
	require.Same(t, leader, h.waitForLeader())

	h.advanceWithPartitions(3*time.Second, cutOffFrom)
	require.True(t, leader.env.Peers.IsDown(serverA))
	require.NotSame(t, leader, h.waitForLeader())
}
