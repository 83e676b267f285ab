// Package disk holds what the storage packages share. It routes a node's writes and
// flushes through one point, where a hung disk is observed and a slow one emulated.
package disk

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/load"
)

// latencyPollInterval is how soon an emulated flush in progress follows SetLatency.
const latencyPollInterval = 100 * time.Millisecond

// Flusher runs flushes. With a latency set, each takes at least that long, and
// they run one at a time. The zero value adds nothing.
type Flusher struct {
	latency    atomic.Int64
	mutex      sync.Mutex
	flushCount atomic.Uint64

	pendingMutex sync.Mutex
	// startTimes has one element for each operation in progress, oldest first.
	startTimes []time.Time
}

// SetLatency sets the least duration of flushes, including one in progress.
func (f *Flusher) SetLatency(latency time.Duration) { f.latency.Store(int64(latency)) }

// Flush calls flush and returns its error.
func (f *Flusher) Flush(flush func() error) error {
	defer load.Flushes.ObserveSince(time.Now())
	f.flushCount.Add(1)
	isEmulated := f.latency.Load() != 0
	if isEmulated {
		f.mutex.Lock()
		defer f.mutex.Unlock()
	}
	start := f.beginOperation()
	defer f.endOperation(start)
	err := flush()
	if err != nil {
		f.flushCount.Add(^uint64(0))
	}
	for slept := time.Duration(0); isEmulated && slept < time.Duration(f.latency.Load()); slept += latencyPollInterval {
		SleepUntil(start.Add(min(slept+latencyPollInterval, time.Duration(f.latency.Load()))))
	}
	return err
}

// GetFlushCount returns how many flushes have been requested and have not failed.
func (f *Flusher) GetFlushCount() uint64 { return f.flushCount.Load() }

func (f *Flusher) beginOperation() time.Time {
	f.pendingMutex.Lock()
	defer f.pendingMutex.Unlock()
	start := time.Now()
	f.startTimes = append(f.startTimes, start)
	return start
}

func (f *Flusher) endOperation(start time.Time) {
	f.pendingMutex.Lock()
	defer f.pendingMutex.Unlock()
	index := slices.IndexFunc(f.startTimes, start.Equal)
	f.startTimes = slices.Delete(f.startTimes, index, index+1)
}

// GetPendingTime returns the age of the oldest write or flush in progress, or 0 if there is none.
func (f *Flusher) GetPendingTime() time.Duration {
	f.pendingMutex.Lock()
	defer f.pendingMutex.Unlock()
	if len(f.startTimes) == 0 {
		return 0
	}
	return time.Since(f.startTimes[0])
}
