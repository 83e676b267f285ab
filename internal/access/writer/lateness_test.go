package writer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// responders gives the delay after which a node responds to a query. Any other node is silent.
type responders = map[cluster.NodeID]time.Duration

// respondFor advances the time and responds to queries. An indexer's position follows the time, unless it is stalledIndexer.
func (h *harness) respondFor(duration time.Duration, delays responders, stalledIndexer cluster.NodeID) (queryCount int) {
	due := map[time.Duration][]func(){}
	schedule := func(from cluster.NodeID, response protocol.Message) {
		if queryCount++; delays[from] != 0 {
			due[h.now+delays[from]] = append(due[h.now+delays[from]], func() { h.deliver(from, response) })
		}
	}
	for end := h.now + duration; h.now < end; h.advance(time.Millisecond) {
		for _, respond := range due[h.now] {
			respond()
		}
		for _, query := range takeSent[*protocol.QueryAppend](h) {
			schedule(query.to, &protocol.AppendStatus{Segment: query.message.Segment, Sequence: query.message.Sequence})
		}
		for _, query := range takeSent[*protocol.QueryOutcomes](h) {
			status := &protocol.OutcomeStatus{Position: uint64(h.now), Log: query.message.Log, Next: 1}
			if query.to == stalledIndexer {
				status.Position = 1
			}
			schedule(query.to, status)
		}
	}
	return queryCount
}

// takeSubscriptions returns the indexers at which subscriptions were started.
func (h *harness) takeSubscriptions() (indexers []cluster.NodeID) {
	for _, sent := range takeSent[*protocol.WatchOutcomes](h) {
		if len(sent.message.Start) > 0 {
			indexers = append(indexers, sent.to)
		}
	}
	return indexers
}

// openWaitingLog returns a log that waits for an outcome, its indexer, and the other member of that group.
func (h *harness) openWaitingLog() (log *Log, first, second cluster.NodeID) {
	log = h.openLog()
	h.appendRecords(log, 1)
	h.acknowledge(1, 1, firstShard[:]...)
	return log, log.watch.indexer.node, 10 + 11 - log.watch.indexer.node
}

func TestEarlierSlowFlushesDoNotDelayARoll(t *testing.T) {
	h := newHarness(t, Config{})
	log := h.openLog()
	for _, milliseconds := range []time.Duration{2, 50, 50, 50} {
		h.appendRecords(log, 1)
		h.advance(milliseconds * time.Millisecond)
		h.acknowledge(1, log.records.getLast(), firstShard[:]...)
	}
	h.appendRecords(log, 1)
	h.advance(50 * time.Millisecond)
	h.acknowledge(1, log.records.getLast(), 4)
	h.advance(450 * time.Millisecond)
	probes := takeSent[*protocol.ProbeRoll](h)
	require.NotEmpty(t, probes)
	require.Equal(t, []cluster.NodeID{5, 6}, probes[0].message.Avoid)
}

func TestReplicasThatAreAllLateGetNoResendAndNoRoll(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 1)
	h.takeAppends()
	alive := responders{4: time.Millisecond, 5: time.Millisecond, 6: time.Millisecond}
	h.respondFor(slowReplicaTimeout-time.Millisecond, alive, 0)
	require.Empty(t, h.sent)
	h.respondFor(time.Second, alive, 0)
	require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h), "disks that flush nothing at all are silent")
}

func TestReplicasMuchSlowerThanTheirPeerAreLeft(t *testing.T) {
	h := newHarness(t, Config{})
	h.appendRecords(h.openLog(), 1)
	h.acknowledge(1, 1, 4)
	h.respondFor(500*time.Millisecond, responders{5: time.Millisecond, 6: time.Millisecond}, 0)
	require.NotEmpty(t, takeSent[*protocol.ProbeRoll](h))
}

func TestAgentsAreSpreadOverTheMembersOfTheirGroup(t *testing.T) {
	view, counts := newHarness(t, Config{}).client.config.Views.Get(), map[cluster.NodeID]int{}
	for index := range 1000 {
		counts[slices.Collect(view.OrderIndexers(fmt.Sprint("agent-", index)))[0][0]]++
	}
	require.InDelta(t, 500, counts[10], 50)
	require.Equal(t, 1000, counts[10]+counts[11])
}

func TestIndexersThatAreAllLateKeepTheirSubscriptions(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 30 * time.Millisecond, 150 * time.Millisecond} {
		h := newHarness(t, Config{})
		_, first, second := h.openWaitingLog()
		queryCount := h.respondFor(10*time.Second, responders{first: 2 * delay, second: delay, 13: delay, 14: delay}, 0)
		require.Empty(t, h.takeSubscriptions(), "delay %s", delay)
		require.Less(t, queryCount, 70)
	}
}

func TestSteadyLatenessCausesNoQueries(t *testing.T) {
	h, queryCount := newHarness(t, Config{}), 0
	log := h.openLog()
	for sequence := uint64(1); sequence <= 100; sequence++ {
		h.appendRecords(log, 1)
		h.acknowledge(1, sequence, firstShard[:]...)
		queryCount += h.respondFor(300*time.Millisecond, responders{10: time.Millisecond, 11: time.Millisecond}, 0)
		h.publish(log.watch.indexer.node, sequence)
	}
	t.Logf("%d queries", queryCount)
	require.Less(t, queryCount, 20)
}

func TestSilentIndexerIsLeftUntilItRecovers(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	alive := responders{second: time.Millisecond, 13: time.Millisecond, 14: time.Millisecond}
	h.respondFor(101*time.Millisecond, alive, 0)
	require.Equal(t, []cluster.NodeID{second}, h.takeSubscriptions())
	h.publish(second, 1)
	for _, expected := range [][]cluster.NodeID{nil, {first}} {
		for range 30 {
			h.saveFor(log, time.Millisecond, firstShard[:]...)
			h.respondFor(10*time.Millisecond, alive, 0)
		}
		require.Equal(t, expected, h.takeSubscriptions())
		alive[first] = time.Millisecond
	}
}

// Under a light load, the logs of one client notice a paused indexer one after another.
func TestFailoverOfOneLogDoesNotDelayThatOfTheNext(t *testing.T) {
	const runningIndexer cluster.NodeID = 11
	h, failoverCount := newHarness(t, Config{}), 0
	for id := protocol.LogID(1); failoverCount < 10; id++ {
		log := h.client.Open(h.now, fmt.Sprint("agent-", id))
		owned := newOwnedState(log)
		owned.Log = id
		h.deliver(leaderNode, owned)
		h.deliver(leaderNode, newGrantState(log, protocol.SegmentID(id), 1, firstShard))
		h.appendRecords(log, 1)
		h.acknowledge(log.segment.ID, 1, firstShard[:]...)
		if log.watch.indexer.node != runningIndexer {
			failoverCount++
			h.respondFor(101*time.Millisecond, responders{runningIndexer: time.Millisecond}, 0)
			require.Equal(t, runningIndexer, log.watch.indexer.node, "failover %d", failoverCount)
		}
		outcome := change.Outcome{Status: change.StatusApplied, Position: uint64(id)}
		h.deliver(runningIndexer, &protocol.Outcomes{Outcomes: []protocol.LogOutcome{{Log: id, Sequence: 1, Outcome: outcome}}})
		require.Equal(t, []uint64{1}, h.takeSequences()[Published])
	}
}

func TestMovedSubscriptionStartsAtTheNextOutcomeAndStopsTheFormerOne(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	h.publish(first, 1)
	h.appendRecords(log, 1)
	h.acknowledge(1, 2, firstShard[:]...)
	h.respondFor(101*time.Millisecond, responders{second: time.Millisecond}, 0)
	require.Equal(t, []sentMessage[*protocol.WatchOutcomes]{
		{second, &protocol.WatchOutcomes{Start: []protocol.LogCursor{{Log: 1, Next: 2, Agent: "agent"}}}},
	}, takeSent[*protocol.WatchOutcomes](h))
	h.publish(first, 2)
	require.Empty(t, takeSent[*protocol.WatchOutcomes](h), "the former subscription must last until the new one delivers")
	h.publish(second, 2, 2)
	require.Equal(t, []sentMessage[*protocol.WatchOutcomes]{
		{first, &protocol.WatchOutcomes{Stop: []protocol.LogID{1}}},
	}, takeSent[*protocol.WatchOutcomes](h))
}

func TestMoveBackBeforeAnyOutcomeKeepsTheFormerSubscription(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	h.respondFor(101*time.Millisecond, responders{second: time.Millisecond}, 0)
	require.Equal(t, []cluster.NodeID{second}, h.takeSubscriptions())
	h.respondFor(250*time.Millisecond, responders{first: time.Millisecond}, 0)
	require.Equal(t, first, log.watch.indexer.node)
	require.Empty(t, takeSent[*protocol.WatchOutcomes](h))
}

func TestIndexerThatLagsBehindItsPeerIsLeft(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	alive := responders{first: time.Millisecond, second: time.Millisecond}
	h.respondFor(300*time.Millisecond, alive, first)
	require.Equal(t, []cluster.NodeID{second}, h.takeSubscriptions())
	h.publish(second, 1)
	for range 50 {
		h.saveFor(log, time.Millisecond, firstShard[:]...)
		h.respondFor(10*time.Millisecond, alive, first)
	}
	require.Empty(t, h.takeSubscriptions())
}

func TestAnotherGroupServesOnlyWhenTheWholeGroupIsSilent(t *testing.T) {
	h := newHarness(t, Config{})
	h.openWaitingLog()
	h.respondFor(300*time.Millisecond, responders{14: time.Millisecond}, 0)
	require.Equal(t, []cluster.NodeID{14}, h.takeSubscriptions())
}

func TestOnlyAReportedLossRepeatsASubscription(t *testing.T) {
	for next, expectedCount := range map[uint64]int{0: 1, 1: 0, 2: 1} {
		h := newHarness(t, Config{})
		_, first, _ := h.openWaitingLog()
		h.advance(failoverTimeout)
		h.deliver(first, &protocol.OutcomeStatus{Log: 1, Next: next})
		require.Len(t, h.takeSubscriptions(), expectedCount)
	}
}

func TestIndexerThatSendsOutcomesSteadilyButFarBehindIsLeft(t *testing.T) {
	const outcomeCount, outcomeInterval = 50, 50 * time.Millisecond
	h := newHarness(t, Config{LagTarget: time.Hour})
	log, first, second := h.openWaitingLog()
	h.appendRecords(log, 2*outcomeCount)
	h.acknowledge(1, log.records.getLast(), firstShard[:]...)
	h.takeSubscriptions()
	for sequence := range uint64(outcomeCount) {
		h.respondFor(outcomeInterval, responders{first: time.Millisecond, second: time.Millisecond}, first)
		h.publish(first, sequence+1)
	}
	require.Equal(t, []cluster.NodeID{second}, h.takeSubscriptions())
}

func TestIndexerWithoutAFeedIsLeftWhileTheHistoryIsIdle(t *testing.T) {
	for isPeerLagging, expectedCount := range map[bool]int{false: 1, true: 0} {
		h := newHarness(t, Config{})
		_, first, second := h.openWaitingLog()
		for range 500 {
			h.advance(time.Millisecond)
			for _, query := range takeSent[*protocol.QueryOutcomes](h) {
				h.deliver(query.to, &protocol.OutcomeStatus{Position: 7, IsLagging: query.to == first || isPeerLagging})
			}
		}
		require.ElementsMatch(t, slices.Repeat([]cluster.NodeID{second}, expectedCount), h.takeSubscriptions())
	}
}
