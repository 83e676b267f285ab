package cuts

import "github.com/civet-labs/cutlog/internal/model/cluster"

// A shard has reported once it has 1/expectedTailDivisor of its tails in the last cut. That ignores
// a replica's few late records, and no cut waits for a shard whose load is too light to predict.
const expectedTailDivisor = 3

// batchTracker detects when all busy shards have reported. Log servers flush at the
// same moments, and a cut after the first of their reports would delay all the others.
type batchTracker struct {
	// queuedCounts counts the tails since the last cut, and expectedCounts is what each shard must reach.
	queuedCounts, expectedCounts map[cluster.ShardID]int
	missingCount                 int
	// isBusy means that the last cut had a shard that is expected to report again.
	isBusy bool
}

func newBatchTracker() batchTracker {
	return batchTracker{queuedCounts: map[cluster.ShardID]int{}, expectedCounts: map[cluster.ShardID]int{}}
}

func (b *batchTracker) addTail(shard cluster.ShardID) {
	if b.queuedCounts[shard]++; b.missingCount > 0 && b.queuedCounts[shard] <= b.expectedCounts[shard] {
		b.missingCount--
	}
}

func (b *batchTracker) isComplete() bool { return b.missingCount == 0 }

// startBatch follows each cut.
func (b *batchTracker) startBatch() {
	clear(b.expectedCounts)
	b.missingCount = 0
	for shard, count := range b.queuedCounts {
		b.expectedCounts[shard] = count / expectedTailDivisor
		b.missingCount += b.expectedCounts[shard]
	}
	clear(b.queuedCounts)
	b.isBusy = b.missingCount > 0
}
