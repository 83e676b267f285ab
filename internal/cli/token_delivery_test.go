package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestRevocationIsSentAgainToNodesThatMayHaveStarted(t *testing.T) {
	closed, recorded := delivery{state: deliveryPortClosed}, delivery{state: deliveryRecorded}
	starting := delivery{state: deliveryConfirmed, isStarting: true}
	// Node 2 starts during the first round, and confirms node 3 before it gets the revocation in the second.
	responses := map[cluster.NodeID][]delivery{
		1: {recorded}, 2: {closed, recorded}, 3: {closed, starting, recorded}, 4: {closed, closed, closed, closed},
	}
	send := func(targets []cluster.Node) (deliveries []delivery) {
		for _, target := range targets {
			require.NotEmpty(t, responses[target.ID], "node %d got too many requests", target.ID)
			response := responses[target.ID][0]
			response.target, responses[target.ID] = target, responses[target.ID][1:]
			deliveries = append(deliveries, response)
		}
		return deliveries
	}
	states := map[cluster.NodeID]deliveryState{}
	for _, sent := range repeatDeliveries(send([]cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}), send) {
		states[sent.target.ID] = sent.state
	}
	expected := map[cluster.NodeID]deliveryState{1: deliveryRecorded, 2: deliveryRecorded, 3: deliveryRecorded, 4: deliveryPortClosed}
	require.Equal(t, expected, states)
}
