package round

import "time"

// Under load, log servers flush at the multiples of an interval on the wall clock, so the whole cluster wakes once for each batch.
// Clocks that differ cost only that saving, and some latency. journal/aligned-batches.md has the measurements.
const (
	MaxBatchInterval = 8 * MinInterval
	// AppendLead is how long before a flush a writer sends the records that it has held for it.
	AppendLead = 2 * MinInterval
)

// SelectBatchInterval returns the longest interval within limit, or 0. Each divides the longer ones, so all share their flushes.
func SelectBatchInterval(limit time.Duration) time.Duration {
	interval := MaxBatchInterval
	for interval > limit && interval >= MinInterval {
		interval /= 2
	}
	return dropIfShort(interval)
}

// ComputeBatchDelay returns the time from unixTime to the next multiple of interval, which may be 0.
func ComputeBatchDelay(unixTime, interval time.Duration) time.Duration {
	if interval <= 0 {
		return 0
	}
	return (interval - unixTime%interval) % interval
}
