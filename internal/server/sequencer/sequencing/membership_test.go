package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
)

func markSpare(node *cluster.Node) { node.Spare = true }

func (h *harness) getFirstShard() [3]cluster.NodeID { return h.views.Get().Shards[0].Members }

func (h *harness) waitForVoters(expected ...cluster.NodeID) {
	h.t.Helper()
	h.waitUntil("the voters have changed", func() bool {
		membership := h.waitForLeader().node.GetStatus().Membership
		return slices.Equal(expected, membership.Voters) && len(membership.Learners) == 0
	})
}

func TestAddRefusals(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("aggregator-1", nil)
	require.NoError(t, h.removeNode("aggregator-1"))
	edits := map[string]func(*cluster.Node){
		"already has a node named": func(node *cluster.Node) { node.Name = "indexer-1" },
		"names are not reused":     func(node *cluster.Node) { node.Name = "aggregator-1" },
		"belongs to sequencer-1":   func(node *cluster.Node) { node.Address = "127.0.0.1:1000" },
		"expected host:port":       func(node *cluster.Node) { node.Address = "nowhere" },
		"only one is on loopback":  func(node *cluster.Node) { node.Address = "192.0.2.1:1" },
		"role is":                  func(node *cluster.Node) { node.Role = "other" },
		"majority of the":          func(node *cluster.Node) { node.Host = "sequencer-1" },
	}
	for expected, edit := range edits {
		added := makeNode("sequencer-4", 99)
		edit(&added)
		err := h.submit((*Machine).AddNodes, protocol.ControlRequest{Nodes: []cluster.Node{added}})
		require.ErrorIs(t, err, apierror.InvalidArgument)
		require.ErrorContains(t, err, expected)
	}
}

func TestSparesFormShardOnDistinctHosts(t *testing.T) {
	h := newHarness(t, 1)
	h.openAgent("a")
	for _, name := range []string{"logserver-4", "logserver-5", "logserver-6"} {
		h.addNode(name, nil)
	}
	h.addNode("logserver-7", func(node *cluster.Node) { node.Host = "logserver-4" })
	addShard := func(last string) error {
		return h.submit((*Machine).AddNodes, protocol.ControlRequest{ShardMembers: []string{"logserver-4", "logserver-5", last}})
	}
	require.ErrorContains(t, addShard("logserver-7"), "distinct hosts")
	require.ErrorContains(t, addShard("logserver-5"), "named twice")
	require.ErrorContains(t, addShard("logserver-1"), "not a spare")
	require.NoError(t, addShard("logserver-6"))
	require.EqualValues(t, 2, h.openAgent("b").Shard)
}

func TestLastIndexerAndGatewayStay(t *testing.T) {
	h := newHarness(t, 1)
	for _, role := range []string{"indexer", "gateway"} {
		require.ErrorContains(t, h.removeNode(role+"-1"), "no other "+role+" is ready")
		h.addNode(role+"-2", nil)
		h.drainNode(role + "-1")
		require.ErrorIs(t, h.removeNode(role+"-1"), apierror.NotFound)
	}
}

func TestShardMembersAreReplacedOneAtATime(t *testing.T) {
	h := newHarness(t, 1)
	h.openAgent("a")
	h.addNode("logserver-4", func(node *cluster.Node) { node.Host = "logserver-3" })
	require.ErrorContains(t, h.removeNode("logserver-1"), "no spare log server is ready on a host that shard 1 does not use")
	first, second := h.addNode("logserver-5", nil), h.addNode("logserver-6", nil)
	require.NoError(t, h.removeNode("logserver-1"))
	require.Equal(t, [3]cluster.NodeID{first, serverB, serverC}, h.getFirstShard())

	require.ErrorContains(t, h.removeNode("logserver-2"), "logserver-5 is still copying", "it reported completeness only as a spare")
	h.advanceTime(time.Second)
	require.NoError(t, h.removeNode("logserver-2"))
	require.Equal(t, [3]cluster.NodeID{first, second, serverC}, h.getFirstShard())
}

func TestDeadLogServerIsReplacedAfterTheDelay(t *testing.T) {
	h := newHarness(t, 1)
	spare := h.addNode("logserver-4", nil)
	h.stopNode(serverB)
	h.advanceTime(h.replaceAfter - time.Second)
	require.Equal(t, serverB, h.getFirstShard()[1])
	require.Contains(t, h.listProblems(), "shard 1 tolerates no further failure: it runs without logserver-2")
	h.advanceTime(3 * time.Second)
	require.Equal(t, spare, h.getFirstShard()[1])
	require.False(t, h.isRemoved(serverB))
	h.sendProofs(serverA, spare, serverC)
	require.True(t, h.isRemoved(serverB))
	require.Empty(t, h.listProblems())
}

func TestUnreachableServerStaysWhileItMayHoldTheOnlyCopy(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.openAgent("a")
	require.ErrorContains(t, h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "logserver-1", Force: true}), "it is running")
	h.stopNode(serverA)
	h.startNode(serverB)
	h.advanceTime(2 * h.replaceAfter)
	require.Contains(t, h.listProblems(),
		"logserver-1 is draining: its removal waits for 1 open segments to be closed, which needs logserver-1")
	require.NoError(t, h.removeNode("logserver-1"))
	require.False(t, h.isRemoved(serverA))

	require.NoError(t, h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "logserver-1", Force: true}))
	h.advanceTime(time.Second)
	h.respondToSeal(serverB, 0)
	h.respondToSeal(serverC, 0)
	require.True(t, h.getLastSegment().Closed)
}

func TestDeadSequencerIsReplacedOnSuitableHost(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 3)
	h.addNode("sequencer-4", func(node *cluster.Node) { node.Spare, node.Host = true, "sequencer-1" })
	h.stopNode(3)
	h.advanceTime(h.replaceAfter + 2*reconcile.MaxLeaderWarmup)
	require.Contains(t, h.listProblems(), "sequencer-3 cannot be replaced: no spare sequencer")
	spare := h.addNode("sequencer-5", markSpare)
	h.waitForVoters(1, 2, spare)
	require.EqualValues(t, 3, h.machines[spare].env.State.LastPosition)
}

func TestLeaderCanBeRemoved(t *testing.T) {
	h := newHarness(t, 1)
	require.ErrorContains(t, h.removeNode("sequencer-1"), "2 voting sequencers would remain")
	added := h.addNode("sequencer-4", nil)
	h.waitForVoters(1, 2, 3, added)
	h.advanceTime(time.Second)
	removed := h.waitForLeader().env.Self
	h.drainNode(h.waitForLeader().env.GetNodeName(removed))
	h.waitForVoters(slices.DeleteFunc([]cluster.NodeID{1, 2, 3, added}, func(id cluster.NodeID) bool { return id == removed })...)
	require.EqualValues(t, 1, h.openAgent("a").First)
}

func TestGroupRestartsDirectlyAfterVoterIsRemoved(t *testing.T) {
	h := newHarness(t, 1)
	spare, removed := h.addNode("sequencer-4", markSpare), h.findFollower().env.Self
	h.drainNode(h.waitForLeader().env.GetNodeName(removed))
	h.stopNode(removed)
	remaining := slices.DeleteFunc([]cluster.NodeID{1, 2, 3, spare}, func(id cluster.NodeID) bool { return id == removed })
	for _, id := range remaining {
		h.startNode(id)
	}
	h.waitForVoters(remaining...)
}

func TestVoterStaysWhileAnotherIsDown(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("sequencer-4", markSpare)
	h.stopNode(3)
	h.advanceTime(3 * time.Second)
	require.ErrorContains(t, h.removeNode("sequencer-1"), "1 of the other voting sequencers are ready, and the change needs 2")
}

func TestRevokedTokenReachesNodesWithOldView(t *testing.T) {
	h := newHarness(t, 1)
	const tokenID = "0123456789abcdef"
	require.ErrorIs(t, h.submit((*Machine).RevokeToken, protocol.ControlRequest{Name: "short"}), apierror.InvalidArgument)
	for range 2 {
		require.NoError(t, h.submit((*Machine).RevokeToken, protocol.ControlRequest{Name: tokenID}))
	}
	takeMessages[*protocol.UpdateView](h, indexerAddress)
	h.sendTo(h.findFollower(), indexerAddress, &protocol.Heartbeat{Boot: 1, ViewVersion: 1})
	require.Equal(t, []string{tokenID}, takeOneMessage[*protocol.UpdateView](h, indexerAddress).View.RevokedTokens)
}

func TestTagRequestsTakeEffectOnce(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	require.ErrorIs(t, h.submit((*Machine).PutTag, protocol.ControlRequest{Name: "v1", Position: 3}), apierror.PositionNotPublished)
	require.ErrorIs(t, h.submit((*Machine).PutTag, protocol.ControlRequest{Name: "12"}), apierror.InvalidArgument)
	require.ErrorIs(t, h.submit((*Machine).DeleteTag, protocol.ControlRequest{Name: "v1"}), apierror.NotFound)

	put, deletion := protocol.ControlRequest{ID: 1, Name: "v1", Position: 1}, protocol.ControlRequest{ID: 2, Name: "v1"}
	require.NoError(t, h.submit((*Machine).PutTag, put))
	require.NoError(t, h.submit((*Machine).DeleteTag, deletion))
	require.NoError(t, h.submit((*Machine).PutTag, protocol.ControlRequest{Name: "v1", Position: 2}))
	for id := range cluster.NodeID(3) {
		h.startNode(id + 1)
	}
	require.NoError(t, h.submit((*Machine).PutTag, put))
	require.NoError(t, h.submit((*Machine).DeleteTag, deletion))
	require.Equal(t, map[string]uint64{"v1": 2}, h.waitForLeader().env.State.Tags)
}
