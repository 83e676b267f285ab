package sequencing

import (
	"testing"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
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
