package aggregation

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
)

const (
	// mergeTimeout bounds the wait of a report for other shards. journal/ordering-waits.md has the measurements.
	mergeTimeout = 3 * round.MinInterval
	// A shard that makes minBusyTailCount tails durable at once is expected to report again after round.MaxBatchInterval.
	minBusyTailCount = 3
)

// batchSchedule has the expected time of each busy shard's next tails.
type batchSchedule map[cluster.ShardID]time.Duration

func isInBatch(now, expectedTime time.Duration) bool {
	return (now - expectedTime).Abs() < round.MaxBatchInterval/2
}

func (s batchSchedule) addTails(now time.Duration, shard cluster.ShardID, tailCount int) {
	if tailCount >= minBusyTailCount {
		s[shard] = now + round.MaxBatchInterval
	} else if isInBatch(now, s[shard]) {
		delete(s, shard)
	}
}

// expectsShard reports whether the current batch lacks a busy shard.
func (s batchSchedule) expectsShard(now time.Duration) bool {
	for _, expectedTime := range s {
		if isInBatch(now, expectedTime) {
			return true
		}
	}
	return false
}
