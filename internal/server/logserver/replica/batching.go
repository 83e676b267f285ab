package replica

import (
	"time"

	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// Each flush starts a report, a cut and a Raft round, which cost far more than a record. A heavy load batches itself.
// Under a light one, a replica spaces its flushes, and so batches every later stage (journal/light-load.md).
const (
	maxBatchInterval = 8 * time.Millisecond
	// The interval falls linearly to 0 at selfBatchingRate, in records per second of the whole cluster.
	selfBatchingRate = 12_000
	// The interval is at most 1/writerPeriodDivisor of the mean time between two records
	// of one writer, so that writers which wait for each save are not slowed down.
	writerPeriodDivisor = 8
	loadSampleInterval  = 500 * time.Millisecond
	// maxHeldCount ends the batching at the start of a burst, before a sample shows it.
	maxHeldCount = 64
)

// batcher holds small records back until their batch is due.
type batcher struct {
	config *Config
	held   []logstore.Entry
	// interval follows from the load, and minInterval from the size of the cluster.
	interval, minInterval time.Duration
	releaseAt             time.Duration
	hasWaited             bool

	// recordCount and writerCount count since sampledAt.
	recordCount, writerCount int
	sampledAt                time.Duration
}

// countRecord precedes the update of s.usedAt.
func (b *batcher) countRecord(s *segment) {
	if b.recordCount++; s.usedAt <= b.sampledAt {
		b.writerCount++
	}
}

func (b *batcher) sampleLoad(now time.Duration, shardCount int) {
	elapsed := now - b.sampledAt
	if elapsed < loadSampleInterval {
		return
	}
	b.interval = 0
	// With under one record in an interval, waiting would batch nothing.
	if rate := float64(b.recordCount) / elapsed.Seconds(); rate*maxBatchInterval.Seconds() >= 1 {
		interval := time.Duration(float64(maxBatchInterval) * max(1-rate*float64(shardCount)/selfBatchingRate, 0))
		writerPeriod := elapsed * time.Duration(b.writerCount) / time.Duration(b.recordCount)
		// Whole milliseconds keep a shard's replicas, which sample at different times, in phase.
		b.interval = min(interval.Round(time.Millisecond), (writerPeriod / writerPeriodDivisor).Truncate(time.Millisecond))
	}
	b.recordCount, b.writerCount, b.sampledAt = 0, 0, now
}

func (b *batcher) releaseBatch(now time.Duration) {
	if len(b.held) == 0 || now < b.releaseAt && len(b.held) < maxHeldCount {
		b.hasWaited = len(b.held) > 0
		return
	}
	if len(b.held) >= maxHeldCount && b.interval > 0 {
		b.interval, b.recordCount, b.writerCount, b.sampledAt = 0, 0, 0, now
	}
	for _, entry := range b.held {
		b.config.Storage.Append(entry)
	}
	clear(b.held)
	b.held = b.held[:0]
	interval := max(b.interval, b.minInterval)
	// A batch that waited for the timer keeps the phase, however late that fired. Any other sets it, on all replicas alike.
	if !b.hasWaited || now < b.releaseAt || now >= b.releaseAt+interval {
		b.releaseAt = now
	}
	b.releaseAt, b.hasWaited = b.releaseAt+interval, false
}
