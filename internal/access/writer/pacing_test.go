package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/pacing"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// saveWithDelays saves one record for each acknowledgement delay, and requires that each is sent at once.
func (h *harness) saveWithDelays(log *Log, delays ...time.Duration) {
	for _, delay := range delays {
		h.appendRecords(log, 1)
		require.Len(h.t, h.takeAppends()[4], 1)
		h.advance(delay)
		h.acknowledge(1, log.records.getLast(), firstShard[:]...)
		h.publish(log.watch.primary.indexer.node, log.records.getLast())
	}
}

var overloadDelays = []time.Duration{5 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond, 80 * time.Millisecond}

func TestPipelinedRecordsAreBatchedWhileAcknowledgementsAreLate(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.saveWithDelays(log, overloadDelays...)
	h.appendRecords(log, 3)
	require.Equal(t, []uint64{5}, h.takeAppends()[4])
	h.advance(pacing.MaxInterval)
	require.Equal(t, []uint64{6, 7}, h.takeAppends()[4])

	h.appendRecords(log, 1+maxPacedCount)
	require.Len(t, h.takeAppends()[4], 1+maxPacedCount, "a full batch must not wait")
	h.appendRecords(log, 1)
	require.Empty(t, h.takeAppends())
	log.Release(h.now)
	require.Len(t, h.takeAppends()[4], 1, "a release must not wait")
}

func TestOneLateAcknowledgementDelaysNoRecord(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.saveWithDelays(log, 5*time.Millisecond, 300*time.Millisecond)
	h.appendRecords(log, 3)
	require.Equal(t, []uint64{3, 4, 5}, h.takeAppends()[4])
}

func TestOverloadPostponesResendsAndProbes(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.saveWithDelays(log, overloadDelays...)
	h.appendRecords(log, 1)
	h.advance(maxRetransmitTimeout - time.Millisecond)
	require.Equal(t, []uint64{5}, h.takeAppends()[4])
	require.Empty(t, takeSent[*protocol.ProbeRoll](h))
	h.advance(overloadTimeout)
	require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h))
}
