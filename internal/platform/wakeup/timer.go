package wakeup

import "time"

// DeadlineTimer calls a function at a state machine's next deadline, which may move either way. It is not safe for concurrent use.
type DeadlineTimer struct {
	timer    *time.Timer
	deadline time.Duration
	isArmed  bool
}

// NewDeadlineTimer returns a stopped timer. Each call of expire must end with Set, and may come after the deadline has changed.
func NewDeadlineTimer(expire func()) *DeadlineTimer {
	timer := time.AfterFunc(time.Hour, expire)
	timer.Stop()
	return &DeadlineTimer{timer: timer}
}

// Set schedules the call for deadline, or cancels it unless isPending.
func (t *DeadlineTimer) Set(now, deadline time.Duration, isPending bool) {
	switch {
	case !isPending && t.isArmed:
		t.timer.Stop()
	case isPending && (!t.isArmed || deadline != t.deadline || deadline <= now):
		t.timer.Reset(deadline - now)
	}
	t.deadline, t.isArmed = deadline, isPending
}
