package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// repeatMessage delivers message from each replica of log every 100 ms.
func (h *harness) repeatMessage(log *Log, duration time.Duration, message protocol.Message) {
	for end := h.now + duration; h.now < end; h.advance(100 * time.Millisecond) {
		for _, member := range log.segment.Replicas {
			h.deliver(member.Node, message)
		}
	}
}

// waitForProbe returns the next ProbeRoll.
func (h *harness) waitForProbe(log *Log) *protocol.ProbeRoll {
	for end := h.now + time.Minute; !log.rolls.probing; h.advance(10 * time.Millisecond) {
		require.Less(h.t, h.now, end)
	}
	probes := takeSent[*protocol.ProbeRoll](h)
	return probes[len(probes)-1].message
}

func (h *harness) moveToShard(log *Log, shard [cluster.ReplicaCount]cluster.NodeID) {
	h.waitForProbe(log)
	h.deliver(leaderNode, &protocol.AdviseRoll{Writer: log.writer, Segment: log.segment.ID, Roll: true})
	h.deliver(leaderNode, newGrantState(log, log.segment.ID+1, log.records.durable+1, shard))
	require.Equal(h.t, shard[0], log.segment.Replicas[0].Node)
	h.sent = nil
}

func TestSlowTransferCausesNoRollUntilItStops(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.repeatMessage(log, time.Minute, new(protocol.ReceiveProgress))
	require.Empty(t, takeSent[*protocol.ProbeRoll](h))
	require.Equal(t, firstShard[:], h.waitForProbe(log).Avoid)
}

func TestSlowFlushesOfEveryShardCauseOneRoll(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.moveToShard(log, secondShard)
	for sequence := uint64(1); sequence <= 3; sequence++ {
		for _, node := range secondShard[:2] {
			h.repeatMessage(log, 4*time.Second, &protocol.AppendStatus{Segment: 2, Sequence: sequence})
			h.acknowledge(2, sequence, node)
		}
		h.acknowledge(2, sequence, secondShard[2])
		h.publish(log.watch.indexer.node, sequence)
		h.advance(10 * time.Second)
		h.appendRecords(log, 1)
	}
	require.Empty(t, takeSent[*protocol.ProbeRoll](h))
}

func TestProbeAvoidsEveryShardThatHasFailedSinceTheLastAcknowledgement(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.moveToShard(log, secondShard)
	require.Equal(t, []cluster.NodeID{7, 8, 9, 4, 5, 6}, h.waitForProbe(log).Avoid)
	h.deliver(leaderNode, &protocol.AdviseRoll{Writer: log.writer, Segment: 2})
	require.Equal(t, secondShard[:], h.waitForProbe(log).Avoid, "without a third shard, the first gets another attempt")
}

func TestOutcomeOnAFormerShardDoesNotRestrictAcknowledgements(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 2)
	h.acknowledge(1, 1, firstShard[:]...)
	h.moveToShard(log, secondShard)
	for position := uint64(1); position <= 100; position++ {
		for _, indexer := range []cluster.NodeID{10, 11, 13, 14} {
			h.deliver(indexer, &protocol.OutcomeStatus{Log: 1, Next: 1, Position: position})
		}
		if position == 1 {
			h.acknowledge(2, 2, secondShard[:]...)
			h.appendRecords(log, 8)
			require.Empty(t, h.takeAppends())
		}
		h.advance(50 * time.Millisecond)
	}
	require.Len(t, h.takeAppends()[secondShard[0]], 8)
}

func TestIdleLogPresentsItsGrantOnEachNewConnection(t *testing.T) {
	h := newHarness(t, Config{})
	h.openLog()
	h.advance(time.Minute)
	require.Len(t, takeSent[*protocol.QueryAppend](h), cluster.ReplicaCount)
	h.client.Disconnect(h.now, protocol.AddressOf(firstShard[0]))
	h.advance(registrationDelay)
	require.Len(t, takeSent[*protocol.QueryAppend](h), 1)
}

func TestSegmentOpenedWithTwoReplicasWaitsForTheirFlushes(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.client.Open(h.now, "agent")
	state := newOwnedState(log)
	h.deliver(leaderNode, state)
	state.Grant = protocol.SignGrant(nil, &protocol.Segment{
		Agent: "agent", ID: 1, Log: 1, First: 1, Replicas: [...]protocol.Replica{{Node: 4, Boot: 1}, {Node: 5, Boot: 1}, {Node: 6}},
	})
	h.deliver(leaderNode, state)
	h.appendRecords(log, 1)
	h.advance(failoverTimeout / 2)
	require.Empty(t, takeSent[*protocol.ProbeRoll](h))
}

func TestRefusalInEveryShardCausesOneRoll(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.refuse(1, protocol.RefusedDiskFull, firstShard[0])
	h.moveToShard(log, secondShard)
	h.refuse(2, protocol.RefusedDiskFull, secondShard[0])
	h.advance(failoverTimeout / 2)
	require.Empty(t, takeSent[*protocol.ProbeRoll](h))
}

func TestAdvisedRollAvoidsReplicasThatExceededTheFlushTimeout(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 1)
	h.repeatMessage(log, slowReplicaTimeout+failoverTimeout, &protocol.AppendStatus{Segment: 1, Sequence: 1})
	require.Equal(t, firstShard[:], h.waitForProbe(log).Avoid)
	h.deliver(leaderNode, &protocol.AdviseRoll{Writer: log.writer, Segment: 1, Roll: true})
	requests := takeSent[*protocol.OpenSegment](h)
	require.NotEmpty(t, requests)
	require.Equal(t, firstShard[:], requests[0].message.Avoid)
}

func TestFlushTimeoutFallsWithTheLatencyOfALaterRecord(t *testing.T) {
	const flushLatency = 10 * time.Second
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 2)
	h.moveToShard(log, secondShard)
	h.repeatMessage(log, flushLatency, &protocol.AppendStatus{Segment: 2, Sequence: 1})
	h.acknowledge(2, 2, secondShard[:]...)
	require.Equal(t, slownessFactor*flushLatency, log.replicator.computeFlushTimeout(), "record 2 waited for the same flush as record 1")
	h.publish(log.watch.indexer.node, 1, 2)
	h.saveFor(log, time.Second, secondShard[:]...)
	h.advance(5 * time.Second) // acknowledgementDelay decays
	h.appendRecords(log, 1)
	require.Equal(t, slowReplicaTimeout, log.replicator.computeFlushTimeout())
}
