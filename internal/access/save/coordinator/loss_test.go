package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const indexerNode cluster.NodeID = 7

func (h *harness) addNodes(nodes ...cluster.Node) {
	view := h.config.Views.Get().Clone()
	view.Version++
	view.Nodes = append(view.Nodes, nodes...)
	h.config.Views.Update(view)
}

// newHarnessWithDurableSave has a save at sequence 1 that waits for its outcome.
func newHarnessWithDurableSave(t *testing.T) *harness {
	h := newHarness()
	h.openWriter(1)
	h.Start(h.now, &Call{Kind: Route, Agent: "agent", Epoch: 1, Sequence: 1, Digest: change.Hash{1}, WaitsForOutcome: true})
	for _, replica := range openSegment.Replicas[:cluster.Quorum] {
		h.deliverMessage(replica.Node, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: 1}}})
	}
	require.Equal(t, durableOutcome, h.events[0].Outcome)
	h.events = nil
	return h
}

func (h *harness) requireLossErrors(t *testing.T, expectedCount int) {
	require.Len(t, h.events, expectedCount)
	for _, event := range h.events {
		require.ErrorIs(t, event.Err, apierror.Fenced)
		require.ErrorContains(t, event.Err, "is lost")
	}
	state, _ := h.findLocalChange("agent", 1)
	require.Zero(t, state.Outcome.Status)
}

func TestLostSaveDoesNotGetTheOutcomeOfALaterWriter(t *testing.T) {
	h := newHarnessWithDurableSave(t)
	h.Start(h.now, &Call{Kind: GetReceipt, Agent: "agent", Epoch: 1, Sequence: 1, WaitsForOutcome: true})
	h.advanceTime(time.Second)
	h.events = nil // the query has its durable receipt
	applied := change.Outcome{Status: change.StatusApplied, Position: 1}
	h.deliverMessage(indexerNode, &protocol.Outcomes{Outcomes: []protocol.LogOutcome{{Log: 1, Sequence: 1, Segment: 2, Outcome: applied}}})
	for nonce := range h.waiting {
		h.deliverMessage(indexerNode, &protocol.ChangeState{Nonce: nonce, Outcome: applied, Digest: change.Hash{2}, Epoch: 2, Segment: 2})
	}
	h.requireLossErrors(t, 2)
}

func TestSavePastTheCommittedEndFails(t *testing.T) {
	next := openSegment
	next.ID = 2
	for name, state := range map[string]protocol.LogState{
		"owner":  {Epoch: 1, Generation: 1, Owned: true, Grant: protocol.SignGrant(nil, &next)},
		"fenced": {Epoch: 2, Generation: 2},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithDurableSave(t)
			h.addNodes(cluster.Node{ID: 4, Role: cluster.LogServer, Removed: true}, cluster.Node{ID: 5, Role: cluster.LogServer, Removed: true})
			h.advanceTime(time.Second)
			roll := findLastSent[*protocol.OpenSegment](h)
			require.NotNil(t, roll)
			state.Writer = roll.Writer
			h.deliverMessage(leaderNode, &state)
			h.advanceTime(2 * time.Second)
			h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: state.Epoch, Generation: state.Generation}})
			h.requireLossErrors(t, 1)
		})
	}
}
