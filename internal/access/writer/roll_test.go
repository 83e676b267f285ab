package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestLostQuorumForcesARoll(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 4)
	h.acknowledge(1, 1, 4, 5)
	h.takeSequences()
	h.takeAppends()
	h.refuse(1, protocol.RefusedRestarted, 4)
	h.refuse(1, protocol.RefusedDiskFull, 5)
	expected := &protocol.OpenSegment{Agent: "agent", Writer: log.writer, Previous: 1, End: 1, Avoid: []cluster.NodeID{5}, RecordBytes: 6}
	expected.Acknowledgements = protocol.Acknowledgements{{Segment: 1, Tail: 1}, {Segment: 1, Tail: 1}, {Segment: 1}}
	require.Equal(t, []sentMessage[*protocol.OpenSegment]{{leaderNode, expected}}, takeSent[*protocol.OpenSegment](h))

	h.acknowledge(1, 4, 4, 5, 6)
	require.Empty(t, h.takeSequences(), "the segment may be closed at the proposed end")

	// The segment was closed at 2, because the cut or a recovery had reached it.
	h.deliver(leaderNode, newGrantState(log, 2, 3, secondShard))
	require.Equal(t, []Event{{Kind: Durable, Log: log, Sequence: 2, Segment: 1}}, h.client.TakeEvents(nil))
	require.Equal(t, sequencesByNode{7: {3, 4}, 8: {3, 4}, 9: {3, 4}}, h.takeAppends())
	h.acknowledge(2, 4, 7, 9)
	require.Equal(t, []uint64{3, 4}, h.takeSequences()[Durable])
}

func TestSegmentIsKeptWhileNoLeaderResponds(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.refuse(1, protocol.RefusedRestarted, 4)
	h.saveFor(log, time.Minute, 5, 6)
	require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h))

	h.appendRecords(log, 1)
	h.advance(time.Minute)
	require.Empty(t, takeSent[*protocol.OpenSegment](h))
	h.acknowledge(1, log.records.getLast(), 5, 6)
	require.Equal(t, log.records.getLast(), log.GetDurableSequence())
}

func TestShortPauseOfOneReplicaCausesNoRequest(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.saveFor(log, 2*time.Second, 4, 5)
	h.saveFor(log, 10*time.Second, 4, 5, 6)
	h.takeAppends()
	require.Empty(t, h.sent)
}

func TestSlowReplicaIsLeftOnlyOnAdvice(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	for _, isAdvised := range []bool{false, true} {
		for !log.rolls.probing {
			h.saveFor(log, time.Millisecond, 4, 5)
		}
		require.Equal(t, []cluster.NodeID{6}, takeSent[*protocol.ProbeRoll](h)[0].message.Avoid)
		h.deliver(leaderNode, &protocol.AdviseRoll{Writer: log.writer, Segment: 1, Roll: isAdvised})
		require.Equal(t, isAdvised, len(takeSent[*protocol.OpenSegment](h)) > 0)
	}
}

func TestSilentQuorumIsLeftOnlyOnRecentAdvice(t *testing.T) {
	for promptCount, probe := range []struct{ minDelay, window time.Duration }{
		{slownessFactor * failoverTimeout, 500 * time.Millisecond},
		{failoverTimeout - time.Millisecond, 250 * time.Millisecond},
	} {
		h := newHarness(t, Config{})
		log := h.openLog()
		advice := &protocol.AdviseRoll{Writer: log.writer, Segment: 1, Roll: true}
		h.appendRecords(log, 1)
		h.acknowledge(1, 1, firstShard[:promptCount]...)
		h.deliver(leaderNode, advice)
		h.advance(probe.minDelay)
		require.Empty(t, takeSent[*protocol.ProbeRoll](h))
		require.Empty(t, takeSent[*protocol.OpenSegment](h))

		h.advance(probe.window)
		require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h))
		h.deliver(leaderNode, advice)
		require.Equal(t, firstShard[promptCount:], takeSent[*protocol.OpenSegment](h)[0].message.Avoid)
	}
}

func TestProbeNamesAReplicaThatRefused(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.refuse(1, protocol.RefusedDiskFull, 4)
	h.appendRecords(log, 1)
	h.acknowledge(1, 1, 5)
	h.advance(2 * MinRetryInterval)
	probe := takeSent[*protocol.ProbeRoll](h)[0].message
	require.Equal(t, []cluster.NodeID{4}, probe.Refused)
	require.Equal(t, []cluster.NodeID{6}, probe.Avoid)
}

func TestRollsBackOffWhenEverySegmentRefuses(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	for end := h.now + time.Minute; h.now < end; h.advance(time.Millisecond) {
		h.refuse(log.segment.ID, protocol.RefusedDiskFull, firstShard[:]...)
		if len(takeSent[*protocol.OpenSegment](h)) > 0 {
			h.deliver(leaderNode, newGrantState(log, log.segment.ID+1, 1, firstShard))
		}
		h.sent = nil
	}
	require.InDelta(t, 38, log.segment.ID, 10)
}

func TestRollNamesTheSizeOfTheOldestUnacknowledgedRecord(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	large := protocol.Record{Body: make([]byte, 2<<20)}
	_, err := log.Append(h.now, large, nil)
	require.NoError(t, err)
	h.acknowledge(1, 1, 4, 5)
	h.refuse(1, protocol.RefusedDiskFull, 5, 6)
	require.EqualValues(t, large.GetPayloadSize(), takeSent[*protocol.OpenSegment](h)[0].message.RecordBytes)
}
