package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// reportUninterruptedRun gives the nodes the report of a process that a leader confirmed before the voters restarted.
func (h *harness) reportUninterruptedRun(ids ...cluster.NodeID) {
	for _, id := range ids {
		report := &h.heartbeats[id].Witness
		report.Origin, report.IsConfirmed, report.IsFinal = protocol.OriginInPlace, true, false
	}
}

func TestVotersOnCopiesKeepTheHistoryIfAQuorumOfLogServersRanThroughout(t *testing.T) {
	h := newRestoringHarness(t)
	historyID := h.views.Get().HistoryID
	h.reportUninterruptedRun(serverB, serverC)
	delayed := h.heartbeats[serverC]
	h.stopNode(serverC)
	require.Nil(t, h.runSurvey(2))
	require.Contains(t, h.getTakeoverWait(), "it waits for logserver-3")
	h.heartbeats[serverC] = delayed
	require.Equal(t, historyID, h.waitForLeader().GetView().HistoryID)
}

func TestVotersOnCopiesRestoreWithoutProofOfAMove(t *testing.T) {
	for name, removeProof := range map[string]func(*harness){
		"copy of a running voter": func(h *harness) { h.heartbeats[1].Witness.IsFinal = false },
		"restarted log server":    func(h *harness) { h.heartbeats[serverC].Witness.IsConfirmed = false },
		"override":                func(h *harness) { h.stopNode(serverC); h.overrideGates() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRestoringHarness(t)
			h.reportUninterruptedRun(serverB, serverC)
			removeProof(h)
			require.NotNil(t, h.runSurvey(2))
		})
	}
}

func TestVotersOnOutdatedCopiesAreNoMove(t *testing.T) {
	h := newRestoringHarness(t)
	h.reportUninterruptedRun(serverB, serverC)
	h.heartbeats[serverC].Witness.Point.CommandCount++
	h.advanceTime(5 * time.Second)
	require.Contains(t, h.getTakeoverWait(), "the sequencers have lost commits")
}

func TestRestoreDeletesNothingForLogServersThatOnlyStartedEmpty(t *testing.T) {
	h, servers := newRestoringHarness(t), []cluster.NodeID{serverA, serverB, serverC}
	copied := h.heartbeats[serverA].Witness
	for _, id := range servers {
		h.heartbeats[id].Witness.Point = protocol.CommitPoint{}
	}
	require.Nil(t, h.runSurvey(0))
	require.Contains(t, h.getTakeoverWait(), "no log server of shard 1 has data")

	h.startNode(serverA)
	h.heartbeats[serverA].Witness = copied
	require.EqualValues(t, 2, h.runSurvey(2).LastPosition)
}

func TestRestoreIgnoresTailsThatPrecedeTheFirstHeartbeat(t *testing.T) {
	h := newRestoringHarness(t)
	h.stopNode(serverC)
	require.Nil(t, h.runSurvey(0))
	h.advanceTime(time.Second)
	queries := takeMessages[*protocol.QueryStoredTails](h, protocol.AddressOf(serverC))
	require.NotEmpty(t, queries)
	for _, machine := range h.listMachines() {
		h.sendTo(machine, protocol.AddressOf(serverC), &protocol.StoredTails{Nonce: queries[len(queries)-1].Nonce, Tails: []uint64{0}})
	}
	require.Nil(t, h.runSurvey(0))
	require.Contains(t, h.getTakeoverWait(), "it waits for logserver-3 to report the records of shard 1")
}

func TestLeaderThatCopiesElectBeforeTheirHeartbeatsWaitsForEveryMember(t *testing.T) {
	h := newHarness(t, 1)
	h.stopNode(serverA)
	h.advanceTime(5 * time.Second)
	leader := h.waitForLeader()
	for _, machine := range h.listMachines() {
		if id := machine.env.Self; machine != leader {
			h.startNode(id)
			h.machines[id].takeover.SetOrigin(protocol.OriginCopy)
			delete(h.heartbeats, id)
		}
	}
	term := leader.env.Leadership.Term
	h.waitUntil("the same voter is elected again", func() bool {
		for _, machine := range h.listMachines() {
			machine.node.TransferLeadershipTo(leader.env.Self)
		}
		return leader.env.Leadership.IsLeading && leader.env.Leadership.Term > term
	})
	require.False(t, h.hasServingLeader())
	require.Contains(t, h.getTakeoverWait(), "so it waits for logserver-1")
}
