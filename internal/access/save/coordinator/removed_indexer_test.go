package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const laggingIndexer cluster.NodeID = 7

var shardMembers = [cluster.ReplicaCount]cluster.NodeID{4, 5, 6}

// newRemovalHarness returns the generation of a view with laggingIndexer, and a removed indexer that may have served more.
func newRemovalHarness() (_ *harness, indexerGeneration uint32) {
	h := newHarness()
	view := h.config.Views.Get().Clone()
	view.Version, view.Nodes = 2, append(view.Nodes,
		cluster.Node{ID: laggingIndexer, Role: cluster.Indexer}, cluster.Node{ID: laggingIndexer + 1, Role: cluster.Indexer, Removed: true})
	view.Shards = []cluster.Shard{{ID: 1, Members: shardMembers}}
	h.config.Views.Update(view)
	return h, view.ComputeIndexerGeneration()
}

// queryDeniedChange starts a query of a change that the peer gateway reports as durable. Two log servers have the gateway's view.
func (h *harness) queryDeniedChange(denial protocol.ChangeState) {
	generation := h.config.Views.Get().ComputeIndexerGeneration()
	h.queryWithLogServers(denial, generation, generation)
}

func (h *harness) queryWithLogServers(denial protocol.ChangeState, memberGenerations ...uint32) {
	h.Start(h.now, &Call{Kind: GetReceipt, Agent: "agent", Sequence: 1, Timeout: time.Minute})
	denial.Nonce = findLastSent[*protocol.QueryChange](h).Nonce
	h.deliverMessage(peerGateway, &protocol.ChangeState{Nonce: denial.Nonce, Outcome: durableOutcome})
	h.deliverMessage(laggingIndexer, &denial)
	for index, generation := range memberGenerations {
		h.deliverMessage(shardMembers[index], &protocol.ChangeState{Nonce: denial.Nonce, IndexerGeneration: generation})
	}
}

func TestDenialsCountOnlyIfTwoLogServersKnowNoLaterIndexer(t *testing.T) {
	_, current := newRemovalHarness()
	for _, test := range []struct {
		memberGenerations  []uint32
		expectedEventCount int
	}{{nil, 0}, {[]uint32{current}, 0}, {[]uint32{current, current + 1, current + 1}, 0}, {[]uint32{current, current - 1}, 1}} {
		h, _ := newRemovalHarness()
		h.queryWithLogServers(protocol.ChangeState{IndexerGeneration: current}, test.memberGenerations...)
		h.advanceTime(4 * writer.RequestTimeout)
		require.Len(t, h.events, test.expectedEventCount, test.memberGenerations)
	}
}

func TestQueryWaitsForTheLeaderAlthoughEveryIndexerLacksTheChange(t *testing.T) {
	h, generation := newRemovalHarness()
	h.queryDeniedChange(protocol.ChangeState{IndexerGeneration: generation})
	require.Empty(t, h.events)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}, Cut: 1})
	h.advanceTime(4 * writer.RequestTimeout)
	require.Empty(t, h.events)
}

func TestDenialCountsOnlyForTheSameSetOfIndexers(t *testing.T) {
	for offset, expectedEventCount := range map[int]int{-1: 0, 0: 1, 1: 0} {
		h, generation := newRemovalHarness()
		h.queryDeniedChange(protocol.ChangeState{IndexerGeneration: uint32(int(generation) + offset)})
		h.advanceTime(4 * writer.RequestTimeout)
		require.Len(t, h.events, expectedEventCount, offset)
	}
}

func TestDenialOfARestartedIndexerCoversOnlyLaterChanges(t *testing.T) {
	const currentBoot = 2
	for bootBeforeSave, expectedEventCount := range map[protocol.BootID]int{0: 0, currentBoot - 1: 0, currentBoot: 1} {
		h, generation := newRemovalHarness()
		h.deliverMessage(laggingIndexer, &protocol.ChangeState{UnconfirmedBoot: bootBeforeSave})
		h.advanceTime(time.Millisecond)
		h.openWriter(1)
		h.routeSave(1)
		for _, replica := range openSegment.Replicas {
			h.deliverMessage(replica.Node, &protocol.Acknowledge{Tails: []protocol.SignedTail{{Segment: 1, Tail: 1}}})
		}
		h.events = nil
		h.queryDeniedChange(protocol.ChangeState{IndexerGeneration: generation, UnconfirmedBoot: currentBoot})
		h.advanceTime(4 * writer.RequestTimeout)
		require.Len(t, h.events, expectedEventCount, bootBeforeSave)
	}
}
