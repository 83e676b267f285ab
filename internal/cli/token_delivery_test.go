package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/node"
)

func TestRevocationIsSentAgainToNodesThatMayHaveStarted(t *testing.T) {
	recorded, starting := new(node.RevocationReceipt), &node.RevocationReceipt{IsStarting: true}
	// Node 2 starts during the first round, and confirms node 3 before it gets the revocation in the second.
	responses := map[cluster.NodeID][]*node.RevocationReceipt{
		1: {recorded}, 2: {nil, recorded}, 3: {nil, starting, recorded}, 4: {nil, nil, nil, nil}, 5: {nil},
	}
	var deliveries []delivery
	for id := range responses {
		deliveries = append(deliveries, delivery{target: cluster.Node{ID: id}, isAssumedStopped: id != 5})
	}
	sendRound := func(deliveries []delivery) {
		for index, sent := range deliveries {
			require.NotEmpty(t, responses[sent.target.ID], "node %d got too many requests", sent.target.ID)
			deliveries[index].receipt, responses[sent.target.ID] = responses[sent.target.ID][0], responses[sent.target.ID][1:]
		}
	}
	receipts := map[cluster.NodeID]*node.RevocationReceipt{}
	for _, sent := range deliverRevocation(deliveries, sendRound) {
		receipts[sent.target.ID] = sent.receipt
	}
	require.Equal(t, map[cluster.NodeID]*node.RevocationReceipt{1: recorded, 2: recorded, 3: recorded, 4: nil, 5: nil}, receipts)
}
