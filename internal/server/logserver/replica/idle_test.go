package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func (s *testServer) renewSegment(agent string, id protocol.SegmentID) {
	s.Step(s.shard.now, writerAddress, &protocol.RenewSegment{Agent: agent, Segment: id})
}

func TestOnlySegmentsWithoutRenewalsAreReportedAsAbandoned(t *testing.T) {
	h, a, b, c := newTestShard(t, 1)
	b.down, c.down = true, true
	renewed, abandoned := h.openSegment(), h.openSegment()
	runWithRenewals := func() []protocol.ReportAbandoned {
		for range 3 {
			h.runFor(15 * time.Second)
			a.renewSegment(renewed.Agent, renewed.ID)
			a.renewSegment(renewed.Agent, abandoned.ID)
		}
		return takeMessages[protocol.ReportAbandoned](h)
	}
	require.Empty(t, runWithRenewals())
	reports := runWithRenewals()
	require.NotEmpty(t, reports)
	for _, report := range reports {
		require.Equal(t, []protocol.SegmentID{abandoned.ID}, report.Segments)
	}
	h.requireRefusals()

	closeAndCut(abandoned, 0)
	h.runFor(5 * time.Second)
	require.NotContains(t, a.segments.byID, abandoned.ID)
	a.renewSegment(abandoned.Agent, abandoned.ID)
	h.requireRefusals(protocol.RefusedSealed)
}

func TestIdleSegmentCopiesTheRecordsThatItMissed(t *testing.T) {
	h, a, b, c := newTestShard(t, 1)
	h.openSegments(1)
	require.Len(t, c.segments.idle.list, 1)
	c.down = true
	a.sendRecords(h.segments[0], 1, 3)
	b.sendRecords(h.segments[0], 1, 3)
	closeAndCut(h.segments[0], 3)
	h.runFor(5 * time.Second)
	c.down = false
	h.runFor(5 * time.Second)
	c.requireRecords(h.segments[0], 3)
}

func TestSegmentOfAPausedClientIsAbandonedOnlyAfterItsConnectionEndsOrResumes(t *testing.T) {
	for name, endPause := range map[string]func(*testServer){
		"the client dies":                func(s *testServer) { s.HandleDisconnect(s.shard.now, writerAddress) },
		"it runs, and does not renew it": func(s *testServer) { s.renewSegment("other", 2) },
	} {
		t.Run(name, func(t *testing.T) {
			h, a, b, c := newTestShard(t, 1)
			b.down, c.down = true, true
			a.sendRecords(h.openSegment(), 1, 1)
			h.runFor(3 * a.Limits.AbandonmentTimeout)
			require.Empty(t, takeMessages[protocol.ReportAbandoned](h))
			endPause(a)
			h.runFor(10 * time.Second)
			require.NotEmpty(t, takeMessages[protocol.ReportAbandoned](h))
		})
	}
}
