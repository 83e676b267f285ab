package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// advanceWithPartitions withholds the heartbeats of each key of cutOffFrom from the sequencer that is its value.
func (h *harness) advanceWithPartitions(duration time.Duration, cutOffFrom map[cluster.NodeID]cluster.NodeID) {
	for end := h.now + duration; h.now < end; h.advanceTime(heartbeatInterval) {
		for node, sequencer := range cutOffFrom {
			h.stopNode(node)
			for _, machine := range h.listMachines() {
				if machine.env.Self != sequencer {
					h.sendTo(machine, protocol.AddressOf(node), &protocol.Heartbeat{Boot: 1, Health: cluster.Health{Ready: true}})
				}
			}
		}
	}
}

func TestLeaderYieldsOnceToFollowerThatReachesMore(t *testing.T) {
	for _, node := range []cluster.NodeID{indexerID, indexerID + 1, serverA} {
		h := newHarness(t, 1)
		before := h.waitForLeader().env.Leadership
		h.advanceWithPartitions(10*time.Second, map[cluster.NodeID]cluster.NodeID{node: before.Leader})
		after := h.waitForLeader().env.Leadership
		require.NotEqual(t, before.Leader, after.Leader)
		require.Equal(t, before.Term+1, after.Term)
	}
}

func TestLeadershipSettlesWhenEverySequencerMissesAnotherNode(t *testing.T) {
	h := newHarness(t, 1)
	before := h.waitForLeader().env.Leadership
	second := before.Leader%3 + 1
	third := second%3 + 1
	h.advanceWithPartitions(time.Minute, map[cluster.NodeID]cluster.NodeID{indexerID: before.Leader, indexerID + 1: second, serverA: third})
	after := h.waitForLeader().env.Leadership
	require.Equal(t, third, after.Leader)
	require.LessOrEqual(t, after.Term, before.Term+2)
}

func TestLeaderStaysWhileNodesStopAndStart(t *testing.T) {
	h := newHarness(t, 1)
	before := h.waitForLeader().env.Leadership
	for _, node := range []cluster.NodeID{indexerID, serverA} {
		h.stopNode(node)
		h.advanceTime(5 * time.Second)
		require.NotEmpty(t, takeMessages[*protocol.UpdateView](h, protocol.AddressOf(node)))
		h.startNode(node)
		h.advanceTime(5 * time.Second)
	}
	require.Equal(t, before, h.waitForLeader().env.Leadership)
}
