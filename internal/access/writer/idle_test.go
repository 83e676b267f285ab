package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func (h *harness) listRenewedSegments() (segments []protocol.SegmentID) {
	h.sent = nil
	h.advance(defaultRenewalInterval)
	for _, sent := range takeSent[*protocol.RenewSegment](h) {
		if sent.to == firstShard[0] {
			segments = append(segments, sent.message.Segment)
		}
	}
	return segments
}

func TestIdleLogKeepsAnOpenSegment(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.advance(time.Hour)
	require.Equal(t, []protocol.SegmentID{1}, h.listRenewedSegments())

	h.refuse(1, protocol.RefusedSealed, 4, 5)
	require.Len(t, takeSent[*protocol.OpenSegment](h), 1)
	h.deliver(leaderNode, newGrantState(log, 2, 1, firstShard))
	require.Equal(t, []protocol.SegmentID{2}, h.listRenewedSegments())

	log.Abandon()
	require.Empty(t, h.listRenewedSegments())
	require.Equal(t, Never, h.client.GetDeadline())
}

func TestOnlyTheNewestDormantLogsAreRenewed(t *testing.T) {
	h := newHarness(t, Config{MaxDormantLogs: 2})
	var logs []*Log
	for index := range protocol.LogID(3) {
		log := h.client.Open(h.now, string(rune('a'+index)))
		owned := newOwnedState(log)
		owned.Log += index
		h.deliver(leaderNode, owned)
		h.deliver(leaderNode, newGrantState(log, protocol.SegmentID(owned.Log), 1, firstShard))
		logs = append(logs, log)
		h.advance(time.Second)
	}
	require.Len(t, h.listRenewedSegments(), 3)
	h.advance(dormancyRenewalCount * defaultRenewalInterval)
	require.ElementsMatch(t, []protocol.SegmentID{2, 3}, h.listRenewedSegments())

	h.saveFor(logs[0], time.Second, firstShard[:]...)
	require.Len(t, h.listRenewedSegments(), 3)
}
