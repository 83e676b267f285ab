package retry

import (
	"slices"
	"sync/atomic"
	"time"
)

const latencySampleCount = 8

// Latency holds the recent latencies of one kind of call. It is safe for concurrent use.
type Latency struct {
	samples     [latencySampleCount]atomic.Int64
	sampleCount atomic.Uint64
}

// AddSample records the latency of a successful attempt.
func (l *Latency) AddSample(latency time.Duration) {
	l.samples[l.sampleCount.Add(1)%latencySampleCount].Store(int64(latency))
}

// GetEstimate returns the second-highest sample. So it ignores
// one outlier, follows a rise after two calls, and a fall after seven.
func (l *Latency) GetEstimate() time.Duration {
	var samples [latencySampleCount]time.Duration
	for index := range samples {
		samples[index] = time.Duration(l.samples[index].Load())
	}
	slices.Sort(samples[:])
	return samples[latencySampleCount-2]
}
