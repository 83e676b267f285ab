package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestReplicasThatAreDownDoNotGetTheWholeWindowAgain(t *testing.T) {
	const recordCount = 8000
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, recordCount)
	h.takeAppends()
	for range 20 {
		for _, node := range firstShard {
			h.client.Disconnect(h.now, protocol.AddressOf(node))
		}
		h.advance(250 * time.Millisecond)
		resentCount := len(h.takeAppends()[4])
		require.Positive(t, resentCount)
		require.Less(t, resentCount, 20)
	}
	h.acknowledge(1, 1, 4, 5)
	for range 8 {
		h.acknowledgeSentRecords()
	}
	require.EqualValues(t, recordCount, log.GetDurableSequence(), "the window must reopen within a few round trips")
}

func (h *harness) acknowledgeSentRecords() {
	if sent := h.takeAppends()[4]; len(sent) > 0 {
		h.acknowledge(1, sent[len(sent)-1], firstShard[:]...)
	}
}

// runLoad appends 10 records, and publishes up to orderedCount, every 10 ms. Replicas acknowledge at once.
func (h *harness) runLoad(log *Log, duration time.Duration, orderedCount uint64) {
	for end := h.now + duration; h.now < end; {
		h.appendRecords(log, 10)
		h.acknowledgeSentRecords()
		h.advance(10 * time.Millisecond)
		for _, query := range takeSent[*protocol.QueryOutcomes](h) {
			if position := log.records.published; !h.areIndexersDown {
				h.deliver(query.to, &protocol.OutcomeStatus{Position: position, Log: query.message.Log, Next: position + 1})
			}
		}
		for range min(orderedCount, log.records.durable-log.records.published) {
			h.publish(log.watch.indexer.node, log.records.published+1)
		}
		h.client.TakeEvents(nil)
	}
}

func TestAdmissionFollowsOrderingThatLags(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.runLoad(log, 8*time.Second, 1)
	require.Greater(t, log.records.published, uint64(780), "ordering must stay busy")
	require.Less(t, log.records.durable-log.records.published, uint64(30), "the backlog must wait in the writer")

	h.runLoad(log, time.Second, 1000)
	require.Equal(t, log.records.getLast(), log.records.published)
	h.appendRecords(log, 5000)
	require.Len(t, h.takeAppends()[4], 5000, "the restriction must end with the lag")
}

func TestAdmissionFollowsLogServersThatLag(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	for sequence := uint64(1); sequence <= 800; sequence++ {
		h.appendRecords(log, 10)
		h.advance(10 * time.Millisecond)
		require.GreaterOrEqual(t, log.records.admitted, sequence, "the log servers must stay busy")
		h.acknowledge(1, sequence, firstShard[:]...)
		h.publish(log.watch.indexer.node, sequence)
	}
	require.Less(t, log.records.admitted-log.records.durable, uint64(100), "the backlog must wait in the writer")
}

func TestLateAcknowledgementRestrictsAdmissionUntilAnOutageIsKnown(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	h.appendRecords(log, 100)
	h.advance(time.Second)
	h.acknowledgeSentRecords()
	h.appendRecords(log, 100)
	require.Empty(t, h.takeAppends())

	h.runLoad(log, 2*time.Second, 0)
	require.Equal(t, log.records.getLast(), log.GetDurableSequence())
}

func TestAcknowledgementsContinueWhileOrderingIsDown(t *testing.T) {
	for name, test := range map[string]struct {
		earlierOrderedCount uint64
		outage              time.Duration
		areIndexersDown     bool
	}{
		"after health": {10, 500 * time.Millisecond, false}, "after lag": {1, 5 * time.Second, false},
		"without indexers": {1, 5 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, Config{})
			log := h.openLog()
			h.runLoad(log, 3*time.Second, test.earlierOrderedCount)
			h.areIndexersDown = test.areIndexersDown
			h.runLoad(log, test.outage, 0)
			require.Equal(t, log.records.getLast(), log.GetDurableSequence())
		})
	}
}

func TestRecurringSlownessClosesNoConnectionTwice(t *testing.T) {
	for promptCount, delay := range []time.Duration{2100 * time.Millisecond, 600 * time.Millisecond} {
		closeCounts := map[cluster.NodeID]int{}
		h := newHarness(t, Config{CloseConnection: func(node cluster.NodeID) { closeCounts[node]++ }})
		log := h.openLog()
		for range 10 {
			h.saveFor(log, 5*time.Second, firstShard[:]...)
			h.appendRecords(log, 1)
			h.acknowledge(1, log.records.getLast(), firstShard[:promptCount]...)
			h.advance(delay)
			require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h))
			h.deliver(leaderNode, &protocol.AdviseRoll{Writer: log.writer, Segment: 1})
			h.acknowledgeSentRecords()
			h.advance(300 * time.Millisecond)
			h.publish(log.watch.indexer.node, log.records.getLast())
		}
		require.Equal(t, map[cluster.NodeID]int{1: 1, 2: 1, 3: 1}, closeCounts)

		h.advance(2 * time.Minute)
		require.Equal(t, 2, closeCounts[leaderNode])
	}
}

func TestSearchSlowsDownWhileFollowersConfirmABusyLeader(t *testing.T) {
	h := newHarness(t, Config{})
	h.client.Open(h.now, "agent")
	requestCount := 0
	for range 200 {
		h.advance(10 * time.Millisecond)
		for _, sent := range takeSent[*protocol.AcquireLog](h) {
			if requestCount++; sent.to != leaderNode {
				h.deliver(sent.to, &protocol.Redirect{Leader: leaderNode})
			}
		}
	}
	require.Less(t, requestCount, 16)
}

func TestFixedLatencyShrinksTheWindowOnlyInABusyCluster(t *testing.T) {
	// Each round takes a second, and publishes positionStep positions for each record of the log.
	measureWindow := func(positionStep uint64) uint64 {
		h := newHarness(t, Config{})
		log := h.openLog()
		h.appendRecords(log, 1)
		for range 8 {
			h.now += time.Second
			h.acknowledgeSentRecords()
			h.appendRecords(log, 100)
			for range log.records.durable - log.records.published {
				sequence := log.records.published + 1
				h.publishAt(log.watch.indexer.node, sequence, sequence*positionStep)
			}
		}
		return log.records.admitted - log.records.published
	}
	require.GreaterOrEqual(t, measureWindow(1), uint64(16))
	require.EqualValues(t, minLagWindow, measureWindow(1000))
}

func TestOverloadedReplicaGetsOneRecordAsSoonAsItAcknowledges(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 10)
	h.refuse(1, protocol.RefusedOverloaded, 4)
	h.takeAppends()
	h.advance(time.Millisecond)
	h.acknowledge(1, 1, 4)
	require.Equal(t, []uint64{2}, h.takeAppends()[4])
}

func TestIndexerThatAdvancesBehindItsPeerIsNoOutage(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	h.now += time.Second
	h.publishAt(first, 1, 100)
	h.appendRecords(log, 100)
	h.acknowledgeSentRecords()
	h.deliver(second, &protocol.OutcomeStatus{Position: 1000})
	for position := uint64(101); position < 105; position++ {
		h.now += failoverTimeout
		h.deliver(first, &protocol.OutcomeStatus{Position: position, Log: 1, Next: 2})
	}
	require.Empty(t, h.takeAppends(), "the backlog must wait in the writer")
}

func TestSmallestWindowSendsItsRecordsTogether(t *testing.T) {
	h := newHarness(t, Config{})
	log, indexer, _ := h.openWaitingLog()
	h.now += time.Second
	h.publishAt(indexer, 1, 100)
	h.appendRecords(log, 100)
	h.acknowledgeSentRecords()
	var batches [][]uint64
	for sequence := uint64(2); sequence <= 5; sequence++ {
		h.now += time.Second
		h.publishAt(indexer, sequence, 100*sequence)
		batches = append(batches, h.takeAppends()[4])
		h.acknowledge(1, log.records.admitted, firstShard[:]...)
	}
	require.Equal(t, [][]uint64{{3, 4}, nil, {5, 6}, nil}, batches)
}
