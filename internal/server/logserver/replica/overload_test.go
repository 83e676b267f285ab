package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func (h *testShard) openSegments(count int) {
	for range count {
		h.openSegment()
	}
	h.runFor(2*time.Second + time.Duration(count/1024)*2*tickLength)
}

func TestQueriesDoNotGrowWithIdleSegments(t *testing.T) {
	h, a, b, c := newTestShard(t, 1)
	b.down, c.down = true, true
	h.openSegments(50_000)
	require.Len(t, a.segments.byID, 50_000)
	h.inFlight = nil
	for end := h.now + time.Second; h.now < end; h.now += tickLength {
		a.Tick(h.now)
	}
	queriedCount := 0
	for _, sent := range h.inFlight {
		if query, isQuery := sent.message.(*protocol.QuerySegments); isQuery {
			queriedCount += len(query.IDs)
		}
	}
	require.Positive(t, queriedCount)
	require.LessOrEqual(t, queriedCount, 4096)
}

func BenchmarkRoundWithIdleSegments(b *testing.B) {
	h, server, second, third := newTestShard(b, 1)
	second.down, third.down = true, true
	h.openSegments(500_000)
	for b.Loop() {
		h.now, h.inFlight = h.now+roundLength, nil
		server.Tick(h.now)
	}
}

// saturateAdmission fills the server's limit from one segment.
func (s *testServer) saturateAdmission() {
	segment := s.shard.openSegment()
	for sequence := range uint64(66) {
		s.sendRecord(segment, makeRecord(sequence+1, 1<<20-1024))
	}
	s.shard.requireRefusals(protocol.RefusedOverloaded)
}

func TestOneWriterCannotStarveAnother(t *testing.T) {
	h, a, _, _ := newTestShard(t, 1)
	a.saturateAdmission()
	other := h.openSegment()
	a.sendRecords(other, 1, 2)
	h.requireRefusals(protocol.RefusedOverloaded)
	a.flush()
	a.requireRecords(other, 1)
}

func TestSavesCannotStarveReplication(t *testing.T) {
	h, a, b, _ := newTestShard(t, 1)
	h.runFor(time.Second)
	recovered := h.openSegment()
	b.sendRecords(recovered, 1, 3)
	b.flush()
	h.servers[2].sendRecords(recovered, 1, 3)
	h.servers[2].flush()
	a.saturateAdmission()
	a.seal(recovered, 3)
	h.deliverMessages()
	for _, peer := range h.servers[1:] {
		peer.storage.CompleteReads(h.now, peer.Replica)
	}
	h.deliverMessages()
	a.flush()
	a.requireRecords(recovered, 3)
}

func TestBatchIntervalFollowsTheWritersPeriod(t *testing.T) {
	for name, test := range map[string]struct {
		writerCount, rate, expectedFlushCount int
	}{
		"many writers": {100, 500, 125}, "few writers": {2, 500, 500}, "sparse load": {100, 50, 50},
		"heavy load": {500, 12_500, 125}, "heavy load of fast writers": {20, 12_500, 12_500},
	} {
		t.Run(name, func(t *testing.T) {
			h, a, _, _ := newTestShard(t, 1)
			h.openSegments(test.writerCount)
			flushCount := 0
			for index := range 2 * test.rate {
				h.now, h.inFlight = h.now+time.Second/time.Duration(test.rate), nil
				a.Tick(h.now)
				a.sendRecord(h.segments[index%test.writerCount], makeRecord(uint64(index/test.writerCount+1), 10))
				previousBytes := a.admission.unflushedBytes
				if a.flush(); index >= test.rate && a.admission.unflushedBytes != previousBytes {
					flushCount++
				}
			}
			require.InEpsilon(t, test.expectedFlushCount, flushCount, 0.25)
		})
	}
}

func TestReplicasWithEqualClocksFlushTogether(t *testing.T) {
	const writerCount, spacing = 100, 500 * time.Microsecond
	for _, offset := range []time.Duration{0, 3 * time.Millisecond, time.Hour + 5*time.Millisecond} {
		h, a, _, _ := newTestShard(t, 1)
		a.ClockOffset = offset
		h.openSegments(writerCount)
		flushCount := 0
		for index := range 4000 {
			h.now, h.inFlight = h.now.Truncate(spacing)+spacing, nil
			a.Tick(h.now)
			a.sendRecord(h.segments[index%writerCount], makeRecord(uint64(index/writerCount+1), 10))
			previousBytes := a.admission.unflushedBytes
			if a.flush(); index >= 2000 && a.admission.unflushedBytes != previousBytes {
				flushCount++
				require.Zero(t, (h.now+offset)%round.MaxBatchInterval, "offset %v", offset)
			}
		}
		require.Equal(t, 125, flushCount)
	}
}
