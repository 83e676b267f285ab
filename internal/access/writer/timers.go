package writer

import (
	"container/heap"
	"math"
	"time"
)

// Never is the deadline of an idle client.
const Never = time.Duration(math.MaxInt64)

// timerHeap orders logs by wakeAt. A log's wakeAt may be earlier than its real
// deadline: progress never touches the heap, and an early wake-up does nothing.
type timerHeap []*Log

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].wakeAt < h[j].wakeAt }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].timerIndex, h[j].timerIndex = i, j
}

func (h *timerHeap) Push(element any) {
	log := element.(*Log)
	log.timerIndex = len(*h)
	*h = append(*h, log)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	log := (*h)[last]
	(*h)[last], *h, log.timerIndex = nil, (*h)[:last], -1
	return log
}

func (h timerHeap) getDeadline() time.Duration {
	if len(h) == 0 {
		return Never
	}
	return h[0].wakeAt
}

func (h *timerHeap) popDue(now time.Duration) *Log {
	if h.getDeadline() > now {
		return nil
	}
	return heap.Pop(h).(*Log)
}

// setTimer sets one of the log's deadlines.
func (l *Log) setTimer(timer *time.Duration, deadline time.Duration) {
	*timer = deadline
	l.scheduleTimerBy(deadline)
}

func (l *Log) scheduleTimerBy(deadline time.Duration) {
	switch {
	case deadline == Never:
	case l.timerIndex < 0:
		l.wakeAt = deadline
		heap.Push(&l.client.timers, l)
	case deadline < l.wakeAt:
		l.wakeAt = deadline
		heap.Fix(&l.client.timers, l.timerIndex)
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
