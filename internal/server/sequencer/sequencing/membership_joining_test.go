package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestSecondVoterOfAHostNeedsAMajorityThatVotesElsewhere(t *testing.T) {
	h := newHarness(t, 1)
	addNode := func(node cluster.Node) error {
		return h.submit((*Machine).AddNodes, protocol.ControlRequest{Nodes: []cluster.Node{node}})
	}
	require.NoError(t, addNode(makeNode("sequencer-4", 98)))
	colocated := makeNode("sequencer-5", 99)
	colocated.Host = "sequencer-1"
	require.ErrorContains(t, addNode(colocated), "start the added sequencers first")

	joining, _ := h.views.Get().FindNodeByName("sequencer-4")
	h.startNode(joining.ID)
	h.waitForVoters(1, 2, 3, joining.ID)
	h.advanceTime(time.Second)
	require.NoError(t, addNode(colocated))
}
