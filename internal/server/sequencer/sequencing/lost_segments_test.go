package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func TestAgentWithALostChangeCannotSaveUntilTheChangeReturns(t *testing.T) {
	h := newHarness(t, 1)
	lost := h.openAgent("a")
	next := h.rollSegment(lost, 1)
	for _, replica := range lost.Replicas {
		require.Empty(t, h.takeSeals(serverA))
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Lost: []protocol.SegmentID{lost.ID}})
		h.advanceTime(time.Second)
	}
	require.NotEmpty(t, h.takeSeals(serverA), "the open segment must stop acknowledging")
	require.Equal(t, segments.LostSegmentCause, h.requestLogState(&protocol.OpenSegment{Agent: "a", Writer: 1, Previous: next.ID}).Waiting)
	h.requestCut(lost.ID, 1)
	require.EqualValues(t, 2, h.rollSegment(next, 1).First)
}

// loseSegment loses the only record of agent "a", in segment 1. It returns the agent's next request.
func (h *harness) loseSegment() *protocol.OpenSegment {
	lost := h.openAgent("a")
	request := &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: h.rollSegment(lost, 1).ID}
	for _, replica := range lost.Replicas {
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Lost: []protocol.SegmentID{lost.ID}})
	}
	return request
}

func TestNewLeaderOpensNoSegmentAfterALostChange(t *testing.T) {
	h := newHarness(t, 1)
	request := h.loseSegment()
	require.Equal(t, segments.LostSegmentCause, h.requestLogState(request).Waiting)
	h.stopNode(h.waitForLeader().env.Self)
	h.advanceTime(2 * time.Second)
	require.Equal(t, segments.LostSegmentCause, h.requestLogState(request).Waiting)

	for _, voter := range h.views.Get().ListVoters() {
		h.startNode(voter)
	}
	h.advanceTime(5 * time.Second)
	require.Equal(t, segments.LostSegmentCause, h.requestLogState(request).Waiting)
	require.Contains(t, h.listProblems(), "shard 1 blocks 1 agents (a), whose saves may be lost")
}

func TestShardWithALostChangeDrainsUnlessTheChangeHasReturned(t *testing.T) {
	for name, testCase := range map[string]struct {
		holder                               cluster.NodeID
		uncutRecordCount                     uint64
		isLeavingDown, isCut, expectsRemoval bool
	}{
		"no server holds it":                 {expectsRemoval: true},
		"the draining server is dead":        {isLeavingDown: true},
		"the draining server holds a prefix": {uncutRecordCount: 1},
		"the draining server holds it":       {holder: serverC},
		"one member holds it":                {holder: serverB},
		"it has a position":                  {isCut: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1)
			servers := []cluster.NodeID{serverA, serverB, h.addNode("logserver-4", nil), serverC}
			h.loseSegment()
			require.NoError(t, h.removeNode("logserver-3"))
			h.advanceTime(time.Second)
			h.closeAtTail(1)
			if testCase.isCut {
				h.requestCut(1, 1)
			}
			if testCase.isLeavingDown {
				h.stopNode(serverC)
				h.advanceTime(liveness.LongDownTimeout)
				servers = servers[:cluster.ReplicaCount]
			}
			for round := 0; round < 3 && !h.isRemoved(serverC); round++ {
				h.advanceTime(reconcile.MembershipCheckInterval)
				for _, server := range servers {
					proof := h.buildProof(server)
					if server != testCase.holder {
						proof.Lost, proof.UncutRecords = []protocol.SegmentTail{{Segment: 1}}, testCase.uncutRecordCount
					}
					h.sendToLeader(protocol.AddressOf(server), proof)
				}
				h.advanceTime(reconcile.MembershipCheckInterval)
			}
			require.Equal(t, testCase.expectsRemoval, h.isRemoved(serverC), h.listProblems())
		})
	}
}
