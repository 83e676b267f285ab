package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssuePausedGoClientLosesItsSegment(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	for _, replica := range opened.Replicas {
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Segments: []protocol.SegmentID{opened.ID}})
	}
	h.advanceTime(time.Second)
	seals := h.takeSeals(serverA)
	knownissue.ExpectFailure(t, len(seals) == 0, "a paused client needs no leader for its next save", len(seals))
}

func TestKnownIssueBrokenWriterAndLostDiskDropAChange(t *testing.T) {
	h, opened := fenceWriter(t)
	h.startNode(serverC) // it had acknowledged X
	h.serveSeals(map[cluster.NodeID]string{serverA: "aX", serverB: "aY", serverC: ""}, 3*fillTimeout)
	end := h.waitForLeader().state.segments[opened.ID].GetCommitted()
	knownissue.ExpectFailure(t, end == makePrefix("aX"), "a change that two replicas acknowledged is published", end)
}

func TestKnownIssueNewLeaderOpensASegmentAfterALostChange(t *testing.T) {
	h := newHarness(t, 1)
	lost := h.openAgent("a")
	request := &protocol.OpenSegment{Agent: "a", Writer: 1, Previous: h.rollSegment(lost, 1).ID}
	for _, replica := range lost.Replicas {
		h.sendToLeader(protocol.AddressOf(replica.Node), &protocol.ReportAbandoned{Lost: []protocol.SegmentID{lost.ID}})
	}
	require.Equal(t, lostSegmentCause, h.requestLogState(request).Waiting)
	h.stopNode(h.waitForLeader().config.Self)
	h.advanceTime(2 * time.Second) // the log servers do not repeat their reports yet
	cause := h.requestLogState(request).Waiting
	knownissue.ExpectFailure(t, cause == lostSegmentCause, "a new leader refuses an agent with a lost change", h.getLastSegment().ID)
}

func TestKnownIssueFailedFillBlocksTheRollOfAFrozenSegment(t *testing.T) {
	h, opened := openFrozenSegment(t)
	for range 10 {
		h.sendToLeader(clientAddress, makeSignedRoll(opened, "ab"))
		h.serveSealsWithoutFill(fillTimeout)
	}
	last := h.getLastSegment()
	knownissue.ExpectFailure(t, last.ID != opened.ID, "the writer continues in a new segment on the two running replicas", last.ID)
}
