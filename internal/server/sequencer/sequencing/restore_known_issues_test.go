package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueRestoreFromCopiesOfSparesDeletesEveryPosition(t *testing.T) {
	restored := newRestoringHarness(t).runSurvey(0) // each member of the shard was copied before it held a record
	isCorrect := restored == nil || restored.lastPosition == 2
	knownissue.ExpectFailure(t, isCorrect, "the restore waits for the former members' records", "a truncated history")
}

func TestKnownIssueFollowerSendsPositionsFromBeforeARestore(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	follower, address := h.findFollower(), protocol.AddressOf(indexerID)
	h.sendTo(follower, address, &protocol.WatchCuts{Next: 1, Through: 10})
	require.NotEmpty(t, takeMessages[*protocol.Cuts](h, address))

	restoredView := follower.GetView().Clone()
	restoredView.HistoryID = cluster.MakeRestoredHistoryID(restoredView.HistoryID, 1)
	follower.config.Views = cluster.NewViewHolder(restoredView)
	follower.announceLeader()
	h.runUntilIdle()
	sent := takeMessages[*protocol.Cuts](h, address)
	knownissue.ExpectFailure(t, len(sent) == 0, "a follower sends no Cuts until it has applied the restore", len(sent))
}

func TestKnownIssueVoterWithDiscardedCommitsPassesTheGate(t *testing.T) {
	h := newRestoringHarness(t)
	discarded := h.heartbeats[serverA].Witness.Point
	discarded.TermID, discarded.CommandCount = discarded.TermID+2, discarded.CommandCount+100
	h.views = cluster.NewViewHolder(h.runSurvey(2).view)
	h.startNode(1) // it has no leader
	h.stopNode(3)
	h.sendTo(h.machines[1], protocol.AddressOf(3), &protocol.QueryGate{Nonce: 1, Applied: discarded})
	responses := takeMessages[*protocol.GateResponse](h, protocol.AddressOf(3))
	knownissue.ExpectFailure(t, len(responses) == 0, "a voter with discarded commits gets no gate response", len(responses))
}
