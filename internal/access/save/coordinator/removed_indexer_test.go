package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// queryLaggingIndexer starts a query of a durable change, which the only indexer of the view denies.
// An indexer that was just removed may have served its outcome.
func queryLaggingIndexer() *harness {
	const indexer cluster.NodeID = 7
	h := newHarness()
	view := h.config.Views.Get().Clone()
	view.Version, view.Nodes = 2, append(view.Nodes, cluster.Node{ID: indexer, Role: cluster.Indexer})
	h.config.Views.Update(view)
	h.Start(h.now, &Call{Kind: GetReceipt, Agent: "agent", Sequence: 1, Timeout: time.Minute})
	nonce := findLastSent[*protocol.QueryChange](h).Nonce
	h.deliverMessage(peerGateway, &protocol.ChangeState{Nonce: nonce, Outcome: durableOutcome})
	h.deliverMessage(indexer, &protocol.ChangeState{Nonce: nonce})
	return h
}

func TestQueryWaitsForTheLeaderAlthoughEveryIndexerLacksTheChange(t *testing.T) {
	h := queryLaggingIndexer()
	require.Empty(t, h.events)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}, Cut: 1})
	h.advanceTime(4 * writer.RequestTimeout)
	require.Empty(t, h.events)
}

func TestKnownIssueQueryWithoutALeaderIgnoresARemovedIndexer(t *testing.T) {
	h := queryLaggingIndexer()
	h.advanceTime(4 * writer.RequestTimeout)
	knownissue.ExpectFailure(t, len(h.events) == 0, "a query waits until an indexer has reached the removed one's position", h.events)
}
