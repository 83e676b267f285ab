package writer

import "time"

// Log servers acknowledge faster than an overloaded cluster orders. So a log whose outcomes arrive late bounds the records
// that it has sent ahead of them, as TCP bounds the bytes in flight. The others wait here, where they cost the servers
// nothing. Outcomes that do not arrive at all restrict nothing (journal/write-admission.md).
const (
	// defaultLagTarget is how much an outcome's delay may exceed twice the shortest that the client has seen.
	defaultLagTarget = 150 * time.Millisecond
	minLagWindow     = 2
	// An outage can begin while the window is small. From outageTimeout without an outcome on, each timeout multiplies it.
	outageTimeout      = 750 * time.Millisecond
	outageWindowFactor = 8
)

// lagWindow adapts to the lag of outcomes.
type lagWindow struct {
	// size bounds admitted-published, unless it is 0.
	size uint64
	// The records through adjustedThrough were admitted under an earlier window, so their delays say nothing about this one.
	adjustedThrough uint64
}

// admitRecords sends the records that the window allows. A log that is being released has a timeout to meet, and sends all.
func (l *Log) admitRecords(now time.Duration) {
	limit := l.records.getLast()
	if l.lagWindow.size != 0 && !l.releaseRequested {
		limit = min(limit, l.records.published+l.lagWindow.size)
	}
	if limit <= l.records.admitted || l.postponeBatch(now) {
		return
	}
	for sequence := l.records.admitted + 1; sequence <= limit; sequence++ {
		l.records.getEntry(sequence).admittedAt = now
	}
	wasDrained := l.records.admitted == l.records.durable
	if l.records.admitted = limit; l.phase == appending {
		if wasDrained {
			l.restartReplicationTimers(now)
		}
		l.replicator.sendToReplicas(now)
	}
}

// measureLag takes the time from an acknowledgement to its outcome, and returns how much of it is excess.
func (c *Client) measureLag(now, delay time.Duration) time.Duration {
	c.outcomeDelay.addSample(now, delay)
	if delay > 0 { // an outcome that overtook its acknowledgement measures nothing
		c.minOutcomeDelay = min(c.minOutcomeDelay, delay)
	}
	return delay - 2*min(c.minOutcomeDelay, c.config.LagTarget)
}

// observeLag takes the lag of the last published record.
func (w *lagWindow) observeLag(records *recordQueue, lag, target time.Duration) {
	isCurrent := records.published > w.adjustedThrough
	switch {
	case lag > target:
		if isCurrent {
			w.size, w.adjustedThrough = max((records.admitted-records.published)/2, minLagWindow), records.admitted
		}
	case w.size == 0:
	case lag <= target/2:
		w.size++
	case isCurrent:
		w.size, w.adjustedThrough = w.size+w.size/8+1, records.admitted
	}
}

// widenForOutage reports whether the window restricted anything.
func (w *lagWindow) widenForOutage(maxSize int) bool {
	wasRestricted := w.size != 0
	if w.size *= outageWindowFactor; w.size >= uint64(maxSize) {
		w.size = 0
	}
	return wasRestricted
}
