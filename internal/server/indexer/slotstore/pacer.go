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
	maxPause    = 4 * time.Millisecond
	// With more processors, the queries always find a free one.
	maxPacedProcessorCount = 4
	// clockIntervalBytes of work separate two readings of the clock.
	clockIntervalBytes = 16 << 10
)

// pacer keeps one goroutine's background work from occupying a processor for the 10 ms after which the runtime preempts it.
type pacer struct {
	ctx        context.Context
	maySleep   func() bool
	sliceStart time.Time
	byteCount  int
}

// newPacer returns a pacer that never sleeps if maySleep is nil.
func newPacer(ctx context.Context, maySleep func() bool) *pacer {
	return &pacer{ctx: ctx, maySleep: maySleep, sliceStart: time.Now()}
}

// addWork returns an error once the context has ended.
func (p *pacer) addWork(byteCount int) error {
	if p.byteCount += byteCount; p.byteCount < clockIntervalBytes {
		return nil
	}
	if p.byteCount = 0; p.maySleep != nil && time.Since(p.sliceStart) >= sliceDuration {
		if runtime.GOMAXPROCS(0) <= maxPacedProcessorCount && p.maySleep() {
			time.Sleep(min(pauseFactor*time.Since(p.sliceStart), maxPause))
		} else {
			runtime.Gosched()
		}
		p.sliceStart = time.Now()
	}
	return p.ctx.Err()
}
