package writer

import (
	"math"
	"time"
)

// Never is the deadline of an idle client.
const Never = time.Duration(math.MaxInt64)

// setTimer sets one of the log's deadlines.
func (l *Log) setTimer(timer *time.Duration, deadline time.Duration) {
	*timer = deadline
	l.scheduleTimerBy(deadline)
}

// scheduleTimerBy only moves the log's timer earlier: progress never touches the heap, and an early tick does nothing.
func (l *Log) scheduleTimerBy(deadline time.Duration) {
	if deadline < l.timer.GetDeadline() {
		l.client.timers.Schedule(&l.timer, deadline)
	}
}

// tick runs the log's due timers. Each handler moves its deadline past now.
func (l *Log) tick(now time.Duration) {
	if l.requestAt <= now {
		l.retryRequest(now)
	}
	if l.checkAt <= now {
		l.checkReplicas(now)
	}
	if l.probeAt <= now {
		l.probeIfDegraded(now)
	}
	if l.outcomeAt <= now {
		l.handleLateOutcome(now)
	}
	if l.renewAt <= now {
		l.renewSegment(now)
	}
	l.scheduleTimerBy(min(l.requestAt, l.checkAt, l.probeAt, l.outcomeAt, l.renewAt))
}
