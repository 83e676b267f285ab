package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
)

func (h *harness) setMaxRecordBytes(maxBytes uint64, servers ...cluster.NodeID) {
	for _, server := range servers {
		h.heartbeats[server].Health.MaxRecordBytes = maxBytes
	}
	h.advanceTime(heartbeatInterval)
}

func makeLargeRoll(previous protocol.Segment) *protocol.OpenSegment {
	return &protocol.OpenSegment{Agent: previous.Agent, Writer: 1, Previous: previous.ID, RecordBytes: 12 << 20}
}

func TestRecordGetsASegmentOnlyWhereItFitsOnTwoDisks(t *testing.T) {
	h := newHarness(t, 2)
	request := makeLargeRoll(h.openAgent("a"))
	second := h.views.Get().Shards[1].Members
	h.setMaxRecordBytes(request.RecordBytes-1, serverB, serverC, second[0])
	h.stopNode(second[1])
	h.advanceTime(liveness.DownTimeout)
	require.Equal(t, "no shard has two usable log servers; down, stopping or full: logserver-5; "+
		"too full for a change of 12.0 MiB: logserver-2, logserver-3, logserver-4", h.requestLogState(request).Waiting)
	require.Contains(t, h.inboxes[protocol.AddressOf(serverB)], &protocol.RequestSpace{RecordBytes: request.RecordBytes})
	require.Equal(t, request.Previous, h.getLastSegment().ID)
	h.openAgent("other")

	h.setMaxRecordBytes(request.RecordBytes, second[0])
	require.EqualValues(t, 2, h.verifyGrant(h.requestLogState(request)).Shard)
}

func TestCommittedRecordNeedsNoSpaceInTheNextSegment(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.requestCut(opened.ID, 1)
	h.setMaxRecordBytes(1<<20, serverA, serverB, serverC)
	require.EqualValues(t, 2, h.verifyGrant(h.requestLogState(makeLargeRoll(opened))).First)
}
