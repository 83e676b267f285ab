package slotstore

import (
	"context"
	"runtime"
	"time"
)

const (
	// After sliceDuration of work a background goroutine sleeps. Unlike runtime.Gosched, that lets its processor poll the network.
	sliceDuration = time.Millisecond
	// So it takes a third of a processor, and flushes, compactions and shortening together take one.
	pauseFactor = 2
	// Work that can wait takes a 20th of a processor while the node is busy, but only for maxDeferral after its start.
	deferredPauseFactor = 19
	maxDeferral         = 2 * time.Minute
	// An archive job takes two thirds of a processor from maxJobDuration on, because a late job makes the next one larger.
	overduePauseFactor = 0.5
	maxJobDuration     = 20 * time.Second
	// A slice longer than maxSliceDuration has mostly waited.
	maxSliceDuration = 2 * time.Millisecond
	// With more processors, the queries always find a free one.
	maxPacedProcessorCount = 4
	// clockIntervalBytes of work separate two readings of the clock.
	clockIntervalBytes = 16 << 10
)

// pacer keeps one goroutine's background work from occupying a processor for the 10 ms after which the runtime preempts it.
type pacer struct {
	ctx      context.Context
	maySleep func() bool
	// mayDefer may be nil. It reports whether the work should yield to the queries.
	mayDefer func() bool
	// The work is overdue from deadline on, unless that is zero.
	deadline          time.Time
	start, sliceStart time.Time
	byteCount         int
}

// newPacer returns a pacer that never sleeps if maySleep is nil.
func newPacer(ctx context.Context, maySleep func() bool) *pacer {
	now := time.Now()
	return &pacer{ctx: ctx, maySleep: maySleep, start: now, sliceStart: now}
}

// selectPauseFactor returns the ratio of a sleep at now to the work before it.
func (p *pacer) selectPauseFactor(now time.Time) float64 {
	switch {
	case !p.deadline.IsZero() && !now.Before(p.deadline):
		return overduePauseFactor
	case p.mayDefer != nil && now.Sub(p.start) < maxDeferral && p.mayDefer():
		return deferredPauseFactor
	}
	return pauseFactor
}

// addWork returns an error once the context has ended.
func (p *pacer) addWork(byteCount int) error {
	if p.byteCount += byteCount; p.byteCount < clockIntervalBytes {
		return nil
	}
	if p.byteCount = 0; p.maySleep != nil && time.Since(p.sliceStart) >= sliceDuration {
		if runtime.GOMAXPROCS(0) <= maxPacedProcessorCount && p.maySleep() {
			now := time.Now()
			time.Sleep(time.Duration(p.selectPauseFactor(now) * float64(min(now.Sub(p.sliceStart), maxSliceDuration))))
		} else {
			runtime.Gosched()
		}
		p.sliceStart = time.Now()
	}
	return p.ctx.Err()
}
