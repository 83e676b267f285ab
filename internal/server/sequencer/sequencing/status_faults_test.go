package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
)

func (h *harness) submitNode(added cluster.Node) error {
	return h.submit((*Machine).AddNodes, protocol.ControlRequest{Nodes: []cluster.Node{added}})
}

func TestSpareReplacesOneOfFourVoters(t *testing.T) {
	h := newHarness(t, 1)
	fourth, spare := h.addNode("sequencer-4", nil), h.addNode("sequencer-5", markSpare)
	h.waitForVoters(1, 2, 3, fourth)
	h.stopNode(2)
	h.waitForVoters(1, 3, fourth, spare)
}

func TestAddedAddressIsComparedWithMovedPorts(t *testing.T) {
	h := newHarness(t, 1)
	views, moved := h.waitForLeader().env.Views, h.views.Get().Clone()
	moved.Nodes[0].Address = "127.0.0.1:1099"
	views.UpdateAddresses(moved, views.Get().Nodes)
	require.ErrorContains(t, h.submitNode(makeNode("gateway-2", 99)), "belongs to sequencer-1")
	require.NoError(t, h.submitNode(makeNode("gateway-2", 0)))
}

func TestSpellingsOfAHostAreOneFailureDomain(t *testing.T) {
	for host, otherSpelling := range map[string]string{"a.test": "A.test", "b.test": "b.test.", "::1": "0::0:1"} {
		h := newHarness(t, 1)
		h.addNode("logserver-4", func(node *cluster.Node) { node.Host = host })
		h.addNode("logserver-5", func(node *cluster.Node) { node.Host = otherSpelling })
		h.addNode("logserver-6", nil)
		request := protocol.ControlRequest{ShardMembers: []string{"logserver-4", "logserver-5", "logserver-6"}}
		require.ErrorContains(t, h.submit((*Machine).AddNodes, request), "distinct hosts")
	}
}

func TestDuplicateProcessIsProblemUntilItStops(t *testing.T) {
	for _, unacknowledgedCount := range []uint32{1, protocol.MaxUnacknowledgedCount} {
		h := newHarness(t, 1)
		duplicate := &protocol.Heartbeat{Boot: 7, Health: cluster.Health{Ready: true}, UnacknowledgedCount: unacknowledgedCount}
		h.sendToLeader(protocol.AddressOf(serverA), duplicate)
		for range 20 {
			h.advanceTime(heartbeatInterval)
			require.Contains(t, h.listProblems(), "logserver-1 is degraded: two processes run as this node")
			h.sendToLeader(protocol.AddressOf(serverA), duplicate)
			require.Contains(t, h.listProblems(), "logserver-1 is degraded: two processes run as this node")
		}
		if unacknowledgedCount == protocol.MaxUnacknowledgedCount {
			require.Contains(t, h.openAgent("a").Replicas, protocol.Replica{Node: serverA, Boot: h.heartbeats[serverA].Boot})
		}
		h.advanceTime(2 * liveness.DownTimeout)
		require.Empty(t, h.listProblems())
	}
}

func TestRestartedProcessIsNoDuplicate(t *testing.T) {
	h := newHarness(t, 1)
	for range 10 {
		h.startNode(serverA)
		h.advanceTime(heartbeatInterval)
		require.Empty(t, h.listProblems())
	}
}

func TestRoleThatRemovalsLeaveOnOneHostIsProblem(t *testing.T) {
	for _, role := range []string{"indexer", "gateway"} {
		h := newHarness(t, 1)
		for _, suffix := range []string{"-2", "-3"} {
			h.addNode(role+suffix, func(node *cluster.Node) { node.Host = "shared" })
		}
		h.drainNode(role + "-1")
		require.Contains(t, h.listProblems(), "the "+role+"s tolerate no further failure: all are on host shared")
		h.addNode(role+"-4", nil)
		h.waitUntil("the status is clean", func() bool { return h.listProblems() == "" })
	}
}

func TestGatewayThatReceivesNothingIsNoSuccessor(t *testing.T) {
	h := newHarness(t, 1)
	successor := h.addNode("gateway-2", nil)
	h.startNode(successor)
	sendUnacknowledgedHeartbeat := func() {
		h.heartbeats[successor].UnacknowledgedCount = min(h.heartbeats[successor].UnacknowledgedCount+1, protocol.MaxUnacknowledgedCount)
		h.advanceTime(heartbeatInterval)
	}
	sendUnacknowledgedHeartbeat()
	require.NoError(t, h.removeNode("gateway-1"))
	for range 2 * protocol.MaxUnacknowledgedCount {
		sendUnacknowledgedHeartbeat()
		require.Contains(t, h.listProblems(), "gateway-1 is draining: its removal waits for another gateway to be ready")
	}
	h.heartbeats[successor].UnacknowledgedCount = 1
	h.waitUntil("the status is clean", func() bool { return h.listProblems() == "" })
}

func TestStalledDrainKeepsItsTextAcrossProofRounds(t *testing.T) {
	h := newHarness(t, 1)
	spare := h.addNode("logserver-4", nil)
	require.NoError(t, h.removeNode("logserver-1"))
	h.stopNode(spare)
	h.advanceTime(liveness.DownTimeout)
	h.sendProofs(serverB, serverC)
	for range 2 * reconcile.ProofTimeout / reconcile.MembershipCheckInterval {
		h.advanceTime(reconcile.MembershipCheckInterval)
		require.Equal(t, "logserver-4 to be ready", h.waitForLeader().GetStatus().Nodes[serverA-1].WaitsFor)
	}
}

func TestUnreachablePeerIsProblemOnlyIfBothNodesStayHealthy(t *testing.T) {
	h := newHarness(t, 1)
	h.heartbeats[indexerID].Health.UnreachablePeers = cluster.NewNodeIDList(serverA)
	h.advanceTime(cluster.UnreachableTimeout)
	require.Equal(t, "indexer-1 has no connection to logserver-1", h.listProblems())
	h.stopNode(serverA)
	h.advanceTime(liveness.DownTimeout)
	require.NotContains(t, h.listProblems(), "no connection")
	h.startNode(serverA)
	h.advanceTime(time.Second)
	require.Empty(t, h.listProblems())
}

func TestLinkOfAFollowerIsProblem(t *testing.T) {
	h := newHarness(t, 1)
	follower := h.findFollower()
	h.advanceWithPartitions(2*cluster.UnreachableTimeout, map[cluster.NodeID]cluster.NodeID{serverA: follower.env.Self})
	heartbeat := *h.heartbeats[follower.env.Self]
	heartbeat.Health = follower.GetHealth()
	h.sendToLeader(protocol.AddressOf(follower.env.Self), &heartbeat)
	require.Equal(t, follower.env.GetNodeName(follower.env.Self)+" has no connection to logserver-1", h.listProblems())
}
