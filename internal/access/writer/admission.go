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

type admissionState struct {
	// admitted is the last record that may be sent: durable <= admitted <= getLast.
	admitted uint64
	// lagWindow bounds admitted-published, unless it is 0.
	lagWindow uint64
	// The records through adjustedThrough were admitted under an earlier window, so their delays say nothing about this one.
	adjustedThrough uint64
}

// admitRecords sends the records that the window allows. A log that is being released has a timeout to meet, and sends all.
func (l *Log) admitRecords(now time.Duration) {
	limit := l.getLast()
	if l.lagWindow != 0 && !l.releaseRequested {
		limit = min(limit, l.published+l.lagWindow)
	}
	if limit <= l.admitted {
		return
	}
	wasDrained := l.admitted == l.durable
	if l.admitted = limit; l.phase == appending {
		if wasDrained {
			l.restartReplicationTimers(now)
		}
		l.sendToReplicas(now)
	}
}

// observeOutcomeDelay takes the time from the acknowledgement of record l.published to its outcome.
func (l *Log) observeOutcomeDelay(now, delay time.Duration) {
	c := l.client
	c.outcomeDelay.addSample(now, delay)
	if delay > 0 { // an outcome that overtook its acknowledgement measures nothing
		c.minOutcomeDelay = min(c.minOutcomeDelay, delay)
	}
	lag, isCurrent := delay-2*min(c.minOutcomeDelay, c.config.LagTarget), l.published > l.adjustedThrough
	switch {
	case lag > c.config.LagTarget:
		if isCurrent {
			l.lagWindow, l.adjustedThrough = max((l.admitted-l.published)/2, minLagWindow), l.admitted
		}
	case l.lagWindow == 0:
	case lag <= c.config.LagTarget/4 && l.admitted == l.getLast():
		l.lagWindow = 0
	case lag <= c.config.LagTarget/2:
		l.lagWindow++
	case isCurrent:
		l.lagWindow, l.adjustedThrough = l.lagWindow+l.lagWindow/8+1, l.admitted
	}
}

func (l *Log) widenWindowIfStalled(now, waited time.Duration) {
	if l.lagWindow != 0 && waited >= outageTimeout {
		if l.lagWindow *= outageWindowFactor; l.lagWindow >= uint64(l.client.config.LogWindow.UnacknowledgedRecords) {
			l.lagWindow = 0
		}
		l.admitRecords(now)
	}
}
