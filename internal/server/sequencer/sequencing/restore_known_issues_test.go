package sequencing

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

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
