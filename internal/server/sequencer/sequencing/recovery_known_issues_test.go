package sequencing

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueDisconnectedGoClientLosesItsSegment(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	for _, replica := range opened.Replicas {
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Segments: []protocol.SegmentID{opened.ID}})
	}
	h.advanceTime(time.Second)
	seals := h.takeSeals(serverA)
	knownissue.ExpectFailure(t, len(seals) == 0, "a client that reconnects needs no leader for its next save", len(seals))
}

func TestKnownIssueBrokenWriterAndLostDiskDropAChange(t *testing.T) {
	h, opened := fenceWriter(t)
	h.startNode(serverC) // it had acknowledged X
	h.serveSeals(map[cluster.NodeID]string{serverA: "aX", serverB: "aY", serverC: ""}, 3*segments.FillTimeout)
	end := h.waitForLeader().env.State.Segments[opened.ID].GetCommitted()
	knownissue.ExpectFailure(t, end == makePrefix("aX"), "a change that two replicas acknowledged is published", end)
}
