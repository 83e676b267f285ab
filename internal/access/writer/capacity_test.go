package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// One queue stands for the ordering and both indexers. It serves a record, a query or a subscription in each millisecond.
func TestGoodputStaysAtCapacityUnderTenTimesTheLoad(t *testing.T) {
	const agentCount, warmUpSteps, measuredSteps = 200, 15_000, 10_000
	var queue []func()
	var position, subscriptionCount uint64
	agents, logs, earlierCounts := make([]*harness, agentCount), make([]*Log, agentCount), make([]uint64, agentCount)
	for index := range agents {
		agents[index] = newHarness(t, Config{})
		logs[index] = agents[index].openLog()
	}
	for step := range warmUpSteps + measuredSteps {
		for index, h := range agents {
			log := logs[index]
			if h.advance(time.Millisecond); (step+index)%(agentCount/10) == 0 {
				h.appendRecords(log, 1)
			}
			if step == warmUpSteps {
				earlierCounts[index] = log.records.published
			}
			for ; len(h.sent) > 0; h.sent = h.sent[1:] {
				switch to := h.sent[0].to; message := h.sent[0].message.(type) {
				case *protocol.Append:
					if h.acknowledge(1, message.Record.Sequence, to); to == firstShard[0] {
						queue = append(queue, func() {
							position++
							h.publishAt(log.watch.indexer.node, message.Record.Sequence, position)
						})
					}
				case *protocol.QueryOutcomes:
					queue = append(queue, func() {
						h.deliver(to, &protocol.OutcomeStatus{Position: position, Log: message.Log, Next: log.records.published + 1})
					})
				case *protocol.WatchOutcomes:
					queue, subscriptionCount = append(queue, func() {}), subscriptionCount+1
				}
			}
		}
		if len(queue) > 0 {
			queue[0]()
			queue = queue[1:]
		}
	}
	var outcomeCount uint64
	for index, log := range logs {
		outcomeCount += log.records.published - earlierCounts[index]
		require.Greater(t, log.records.published-earlierCounts[index], uint64(measuredSteps/agentCount/2), "agent %d", index)
	}
	t.Logf("%d outcomes in %d steps; %d remain queued; %d subscriptions", outcomeCount, measuredSteps, len(queue), subscriptionCount)
	require.Greater(t, outcomeCount, uint64(measuredSteps*95/100))
	require.Less(t, len(queue), 1000, "the backlog must wait in the writers")
	require.Zero(t, subscriptionCount)
}
