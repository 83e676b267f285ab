package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestLookupLeavesAnIndexerThatKeepsLackingAPublishedChange(t *testing.T) {
	h := newHarness()
	view := h.config.Views.Get().Clone()
	view.Version++
	view.Nodes = append(view.Nodes, cluster.Node{ID: 4, Role: cluster.Indexer}, cluster.Node{ID: 5, Role: cluster.Indexer})
	view.Groups = []cluster.Group{{ID: 1, Members: []cluster.NodeID{4, 5}, Slots: cluster.AllSlots}}
	h.config.Views.Update(view)
	call := &Call{Kind: GetReceipt, Agent: "agent", Sequence: 1}
	h.Start(h.now, call)
	h.advanceTime(roundInterval)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}, Cut: 1})
	queried := map[cluster.NodeID]bool{}
	for ; h.now < 2*time.Second; h.advanceTime(roundInterval / 2) {
		indexer := call.wait.condition.(*lookup).indexer
		queried[indexer] = true
		h.deliverMessage(indexer, &protocol.ChangeState{Nonce: call.wait.nonce})
	}
	require.Len(t, queried, 2)
}

func TestOneChangeStateEndsTheLookupOfEachNonce(t *testing.T) {
	h := newHarness()
	outcome := change.Outcome{Status: change.StatusConflict, Position: 2, Conflicts: []change.Conflict{{Path: "file"}}}
	state := &protocol.ChangeState{Outcome: outcome, Digest: change.Hash{1}} // Nonce matches no lookup
	for range 3 {
		call := &Call{Kind: GetReceipt, Agent: "agent", Sequence: 1}
		h.Start(h.now, call)
		state.OtherNonces = append(state.OtherNonces, call.wait.nonce)
	}
	h.deliverMessage(laggingIndexer, state)
	require.Len(t, h.events, 3)
	for _, event := range h.events {
		require.Equal(t, outcome, event.Outcome)
	}
}
