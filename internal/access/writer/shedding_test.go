package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// saveWithShedding saves for duration while the indexers announce percents, and returns the number of queries.
func (h *harness) saveWithShedding(log *Log, duration time.Duration, percents map[cluster.NodeID]uint8) (queryCount int) {
	for end := h.now + duration; h.now < end; {
		h.saveFor(log, time.Millisecond, firstShard[:]...)
		h.deliver(log.watch.indexer.node, &protocol.Outcomes{ShedPercent: percents[log.watch.indexer.node]})
		for _, query := range takeSent[*protocol.QueryOutcomes](h) {
			h.deliver(query.to, &protocol.OutcomeStatus{Position: uint64(h.now), ShedPercent: percents[query.to]})
			queryCount++
		}
	}
	return queryCount
}

func TestSubscriptionLeavesAnIndexerWhileItSheds(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	h.publish(first, 1)
	h.takeSubscriptions()
	require.Zero(t, h.saveWithShedding(log, time.Minute, map[cluster.NodeID]uint8{first: 10}), "the log is not among the 10%")
	require.Zero(t, h.saveWithShedding(log, 5*time.Second, map[cluster.NodeID]uint8{first: 10, second: 100}))
	require.Less(t, h.saveWithShedding(log, time.Minute, map[cluster.NodeID]uint8{first: 100}), 20)
	require.Equal(t, []cluster.NodeID{second}, h.takeSubscriptions())
	h.saveWithShedding(log, shedPercentTTL+3*MaxRetryInterval, nil)
	require.Equal(t, []cluster.NodeID{first}, h.takeSubscriptions())
}

func TestSubscriptionStaysIfEveryMemberSheds(t *testing.T) {
	h := newHarness(t, Config{})
	log, first, second := h.openWaitingLog()
	h.publish(first, 1)
	h.takeSubscriptions()
	h.saveWithShedding(log, time.Minute, map[cluster.NodeID]uint8{first: 100, second: 100})
	require.Empty(t, h.takeSubscriptions())
}
