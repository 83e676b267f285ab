package reader

import (
	"container/list"
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

// journal/saturated-client.md has the measurements behind these values. The counts are for each processor.
const (
	// A process may always have readWindow reads in progress.
	readWindow = 16
	// It is saturated with more than maxRunnableCount goroutines that wait for a processor.
	maxRunnableCount = 16
	// saturationSampleInterval separates two samples of that number.
	saturationSampleInterval = time.Millisecond
	// One waiting read starts in each maxStartInterval, even if the window's reads hang, or other work fills the processors.
	maxStartInterval = 10 * time.Millisecond
)

// readBacklog keeps the excess edits of a saturated process before their reads. In the scheduler's queue they would
// delay every step between a read and its save, so that more saves conflict, and the rate of applied ones falls.
type readBacklog struct {
	processorCount int
	countRunnable  func() int
	runningCount   atomic.Int64

	// hasWaiters is true while runWaiters is running.
	hasWaiters atomic.Bool
	mutex      sync.Mutex
	// waiters has channels, which close when their reads may start.
	waiters     list.List
	sampleTime  time.Time
	isSaturated bool
}

var processBacklog = &readBacklog{processorCount: runtime.GOMAXPROCS(0), countRunnable: countRunnableGoroutines}

func countRunnableGoroutines() int {
	samples := [...]metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples[:])
	return int(samples[0].Value.Uint64())
}

func (b *readBacklog) getWindow() int64 { return int64(readWindow * b.processorCount) }

// startRead returns when a read may start, or ctx has ended. The caller must then call finishRead.
func (b *readBacklog) startRead(ctx context.Context) {
	if b.runningCount.Add(1) <= b.getWindow() && !b.hasWaiters.Load() {
		return
	}
	b.mutex.Lock()
	if b.waiters.Len() == 0 && !b.checkSaturation() {
		b.mutex.Unlock()
		return
	}
	started := make(chan struct{})
	waiter := b.waiters.PushBack(started)
	if b.runningCount.Add(-1); !b.hasWaiters.Swap(true) {
		go b.runWaiters()
	}
	b.startWaiters(0)
	b.mutex.Unlock()
	select {
	case <-started:
	case <-ctx.Done():
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if waiter.Value != nil {
			b.startWaiter(waiter)
		}
	}
}

func (b *readBacklog) finishRead() {
	if b.runningCount.Add(-1) < b.getWindow() && b.hasWaiters.Load() {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.startWaiters(0)
	}
}

// checkSaturation needs the mutex.
func (b *readBacklog) checkSaturation() bool {
	if now := time.Now(); now.Sub(b.sampleTime) >= saturationSampleInterval {
		b.sampleTime, b.isSaturated = now, b.countRunnable() > maxRunnableCount*b.processorCount
	}
	return b.isSaturated
}

// startWaiter needs the mutex.
func (b *readBacklog) startWaiter(waiter *list.Element) {
	b.runningCount.Add(1)
	close(b.waiters.Remove(waiter).(chan struct{}))
	waiter.Value = nil
}

// startWaiters starts minCount waiters, and more while the window has room. It needs the mutex.
func (b *readBacklog) startWaiters(minCount int) {
	for ; b.waiters.Len() > 0 && (minCount > 0 || b.runningCount.Load() < b.getWindow()); minCount-- {
		b.startWaiter(b.waiters.Front())
	}
}

// runWaiters starts reads beyond the window, until none waits.
func (b *readBacklog) runWaiters() {
	for lastStartTime, hasWaiters := time.Now(), true; hasWaiters; {
		time.Sleep(saturationSampleInterval)
		b.mutex.Lock()
		count := int(time.Since(lastStartTime)/maxStartInterval) * b.processorCount
		if !b.checkSaturation() {
			count = max(count, int(b.getWindow()))
		}
		if b.startWaiters(count); count > 0 {
			lastStartTime = time.Now()
		}
		hasWaiters = b.waiters.Len() > 0
		b.hasWaiters.Store(hasWaiters)
		b.mutex.Unlock()
	}
}
