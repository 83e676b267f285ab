package retry

import (
	"slices"
	"sync"
	"time"
)

const latencySampleCount = 8

// Latency holds the recent latencies of one kind of call. It is safe for concurrent use.
type Latency struct {
	mutex       sync.Mutex
	samples     [latencySampleCount]time.Duration
	sampleCount uint64
}

// AddSample records the latency of a successful attempt.
func (l *Latency) AddSample(latency time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples[l.sampleCount%latencySampleCount] = latency
	l.sampleCount++
}

// GetEstimate returns the second-highest sample. So it ignores
// one outlier, follows a rise after two calls, and a fall after seven.
func (l *Latency) GetEstimate() time.Duration {
	l.mutex.Lock()
	samples := l.samples
	l.mutex.Unlock()
	slices.Sort(samples[:])
	return samples[latencySampleCount-2]
}
