// Package disk holds what the storage packages share. It routes a node's flushes
// through one point, where a slow disk can be emulated.
package disk

import (
	"sync"
	"sync/atomic"
	"time"
)

// Flusher runs flushes. With a latency set, each takes at least that long, and
// they run one at a time. The zero value adds nothing.
type Flusher struct {
	latency atomic.Int64
	mutex   sync.Mutex
}

// SetLatency sets the least duration of later flushes.
func (f *Flusher) SetLatency(latency time.Duration) { f.latency.Store(int64(latency)) }

// Flush calls flush and returns its error.
func (f *Flusher) Flush(flush func() error) error {
	latency := time.Duration(f.latency.Load())
	if latency == 0 {
		return flush()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	deadline := time.Now().Add(latency)
	err := flush()
	SleepUntil(deadline)
	return err
}
