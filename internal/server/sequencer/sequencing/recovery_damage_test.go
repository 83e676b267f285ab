package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func TestReplicaThatDroppedRecordsProvesNoEnd(t *testing.T) {
	h, opened := fenceWriter(t)
	h.addNode("logserver-4", nil)
	h.stopNode(serverC)
	h.sendToLeader(protocol.AddressOf(serverA), &protocol.Sealed{
		Segment: opened.ID, Attempt: h.takeSeals(serverA)[0].Attempt, Boot: h.heartbeats[serverA].Boot, HasDroppedRecords: true,
	})
	h.serveSeals(map[cluster.NodeID]string{serverB: ""}, 3*segments.FillTimeout)
	require.Equal(t, opened.ID, h.getLastSegment().ID)
	require.False(t, h.getLastSegment().Closed)
	err := h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "logserver-3", Force: true, RefusesLoss: true})
	require.ErrorContains(t, err, "--accept-data-loss")

	h.startNode(serverC)
	h.serveSeals(map[cluster.NodeID]string{serverB: "", serverC: "ab"}, 3*segments.FillTimeout)
	h.requireEnd("ab")
}
