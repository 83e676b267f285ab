package transport

import (
	"sync/atomic"
	"time"
)

const (
	// Reads that start less than minOverlapGap apart may belong to one operation.
	minOverlapGap = 50 * time.Millisecond
	// A client counts as concurrent for overlapTTL after its last overlap.
	overlapTTL = time.Minute
)

// overlapDetector finds whether a client starts new reads while older ones wait. Only then does a read that yields
// to newer ones leave it with work to do. The zero value is ready for use, and it is safe for concurrent use.
type overlapDetector struct {
	// lastStartTime is that of a recent read, and overlapTime the last value of it that overlapped an older read.
	lastStartTime, overlapTime atomic.Pointer[time.Time]
}

// recordStart reports whether the client is concurrent.
func (d *overlapDetector) recordStart(now time.Time) bool {
	if last := d.lastStartTime.Load(); last == nil || now.Sub(*last) >= minOverlapGap/10 { // thousands of calls would contend for a store
		d.lastStartTime.Store(new(now))
	}
	overlapTime := d.overlapTime.Load()
	return overlapTime != nil && now.Sub(*overlapTime) < overlapTTL
}

// recordRunning is for a read that has run since its recordStart at startTime.
func (d *overlapDetector) recordRunning(startTime time.Time) {
	if last := d.lastStartTime.Load(); last.Sub(startTime) >= minOverlapGap && d.overlapTime.Load() != last {
		d.overlapTime.Store(last)
	}
}
