package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
)

// startShardDrain opens agent "a", and begins to remove serverC.
func startShardDrain(t *testing.T) (h *harness, spare cluster.NodeID) {
	h = newHarness(t, 1)
	spare = h.addNode("logserver-4", nil)
	h.openAgent("a")
	require.NoError(t, h.removeNode("logserver-3"))
	h.advanceTime(time.Second)
	return h, spare
}

func (h *harness) closeAtTail(tail uint64) {
	h.respondToSeal(serverA, tail)
	h.respondToSeal(serverB, tail)
	require.True(h.t, h.getLastSegment().Closed)
}

func TestDrainingReplicaCountsInRecovery(t *testing.T) {
	h, spare := startShardDrain(t)
	require.Equal(t, spare, h.openAgent("b").Replicas[2].Node)
	h.startNode(serverA)
	h.respondToSeal(serverA, 0)
	h.respondToSeal(serverB, 0)
	h.advanceTime(5 * time.Second)
	require.False(t, h.getLastSegment().Closed, "serverC may have acknowledged a record together with the lost disk")
	require.Empty(t, takeMessages[*protocol.RequestProof](h, protocol.AddressOf(serverA)))

	h.respondToSeal(serverC, 1)
	h.respondToSeal(serverA, 1)
	require.EqualValues(t, 1, h.getLastSegment().End)
	h.sendProofs(serverA, serverB, spare)
	require.True(t, h.isRemoved(serverC), "the open segment of agent b does not name it")
	require.Empty(t, h.views.Get().Drains)
}

func TestRemovalNeedsCurrentCompleteProofOfEveryMember(t *testing.T) {
	const noProof = "logserver-1 to prove that it holds"
	cases := map[string]struct {
		invalidate   func(*harness, *protocol.Proof)
		expectedWait string
	}{
		"earlier boot": {func(h *harness, _ *protocol.Proof) {
			h.startNode(serverA)
			h.advanceTime(heartbeatInterval)
		}, noProof},
		"earlier round":     {func(h *harness, _ *protocol.Proof) { h.advanceTime(reconcile.ProofTimeout) }, noProof},
		"unlisted segments": {func(_ *harness, proof *protocol.Proof) { proof.ListedThrough = 0 }, "checked through segment 0 of 1"},
		"missing records": {func(_ *harness, proof *protocol.Proof) {
			proof.IncompleteSegments, proof.MissingRecords = 1, 3
		}, "logserver-1 to copy 3 records of 1 segments"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			h, spare := startShardDrain(t)
			h.closeAtTail(3)
			h.advanceTime(reconcile.MembershipCheckInterval)
			proof := h.buildProof(serverA)
			testCase.invalidate(h, proof)
			h.sendToLeader(protocol.AddressOf(serverA), proof)
			h.sendProofs(serverB, spare)
			require.False(t, h.isRemoved(serverC))
			require.Contains(t, h.listProblems(), testCase.expectedWait)
			h.sendProofs(serverA, serverB, spare)
			require.True(t, h.isRemoved(serverC))
		})
	}
}

func TestDrainCoversSegmentThatIsOpenedWhileItCommits(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	require.True(t, h.requestLogState(&protocol.AcquireLog{Agent: "a", Writer: 1}).Owned)
	h.waitForLeader().Step(h.now, clientAddress, &protocol.OpenSegment{Agent: "a", Writer: 1})
	require.NoError(t, h.removeNode("logserver-3"))
	for _, machine := range h.listMachines() {
		require.Equal(t, []cluster.Drain{{Node: serverC, Shard: 1, LastSegment: 1}}, machine.GetView().Drains)
	}
}

func TestDrainSurvivesRestartsAndDeathOfItsSpare(t *testing.T) {
	h, firstSpare := startShardDrain(t)
	h.closeAtTail(0)
	secondSpare := h.addNode("logserver-5", nil)
	h.stopNode(firstSpare)
	for id := range cluster.NodeID(3) {
		h.startNode(id + 1)
	}
	h.waitUntil("the dead spare is replaced", func() bool { return h.getFirstShard()[2] == secondSpare })
	h.sendProofs(serverA, serverB, secondSpare)
	h.sendProofs(serverA, serverB, secondSpare)
	require.True(t, h.isRemoved(serverC) && h.isRemoved(firstSpare))
	require.Empty(t, h.listProblems())
}

func TestForcedRemovalSealsAtOnce(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.openAgent("a")
	h.stopNode(serverB)
	h.stopNode(serverC)
	h.advanceTime(2 * time.Second)
	require.NoError(t, h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "logserver-3", Force: true}))
	h.advanceTime(TickInterval)
	require.NotEmpty(t, h.takeSeals(serverA), "a writer that still reaches serverC must lose its quorum")
}

func TestVoterIsNotRemovedDirectlyAfterAnotherDies(t *testing.T) {
	h := newHarness(t, 1)
	spare, leader := h.addNode("sequencer-4", markSpare), h.waitForLeader()
	followers := slices.DeleteFunc([]cluster.NodeID{1, 2, 3}, func(id cluster.NodeID) bool { return id == leader.env.Self })
	dead, leaving := followers[0], followers[1]
	h.stopNode(dead)
	h.requestCut(h.openAgent("a").ID, 3)
	require.NoError(t, h.removeNode(leader.env.GetNodeName(leaving)), "the last heartbeat of the dead voter is recent")
	h.advanceTime(10 * time.Second)
	require.Equal(t, []cluster.NodeID{1, 2, 3, spare}, h.waitForLeader().node.GetStatus().Membership.Voters)
	require.Contains(t, h.listProblems(), "its removal waits for "+leader.env.GetNodeName(dead)+" to flush")

	h.startNode(dead)
	h.waitUntil("the voter is removed", func() bool { return h.isRemoved(leaving) })
	require.EqualValues(t, 3, h.machines[dead].env.State.LastPosition)
}

func TestVoterStaysUntilItHasSuccessor(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(h.addNode("sequencer-4", markSpare))
	require.NoError(t, h.removeNode("sequencer-3"))
	h.advanceTime(5 * time.Second)
	require.Contains(t, h.listProblems(), "its removal waits for sequencer-4 to catch up and vote")
	h.drainNode("sequencer-4")
	h.advanceTime(5 * time.Second)
	require.Contains(t, h.listProblems(), "its removal waits for another sequencer")
	h.waitForVoters(1, 2, h.addNode("sequencer-5", nil))
}

func TestLastIndexerAndGatewayStayDirectlyAfterTheOtherDies(t *testing.T) {
	for _, role := range []string{"indexer", "gateway"} {
		h := newHarness(t, 1)
		other := h.addNode(role+"-2", nil)
		h.stopNode(other)
		require.NoError(t, h.removeNode(role+"-1"))
		h.advanceTime(5 * time.Second)
		require.Contains(t, h.listProblems(), role+"-1 is draining: its removal waits for another "+role)
		h.startNode(other)
		h.advanceTime(time.Second)
		require.Empty(t, h.listProblems())
	}
}

func TestSpareThatBecomesReadySucceedsDrainingVoter(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(h.addNode("sequencer-4", markSpare))
	require.NoError(t, h.removeNode("sequencer-3"))
	h.advanceTime(5 * time.Second)
	h.drainNode("sequencer-4")
	h.waitForVoters(1, 2, h.addNode("sequencer-5", markSpare))
}

func TestMemberWithUnusableDiskIsReplaced(t *testing.T) {
	h := newHarness(t, 1)
	spare := h.addNode("logserver-4", nil)
	h.heartbeats[serverB].Health = cluster.Health{DiskUnusable: true}
	h.advanceTime(h.replaceAfter - time.Second)
	require.Equal(t, serverB, h.getFirstShard()[1])
	h.advanceTime(3 * time.Second)
	require.Equal(t, spare, h.getFirstShard()[1])
}
