package admission

import (
	"runtime"
	"time"
)

const (
	// taskOverhead is charged to Limits.BacklogShare for a task's request and response.
	taskOverhead = 200 * time.Microsecond
	// Tasks start only when another arrives or ends, so the unused share of the last maxShareCredit remains available.
	maxShareCredit = 10 * time.Millisecond
)

// waitForProcessor yields to the goroutines that read connections. A task that has just started would run ahead of them,
// so the backlog would form in the scheduler's queue, where consensus and saves wait like everything else.
// A task within a share is meant to run ahead: on a saturated node, the yield takes longer than most tasks.
func (t *Task) waitForProcessor() {
	if t.usesShare {
		t.runningSince = time.Now()
	} else {
		runtime.Gosched()
	}
}

// hasShare reports whether a task may start although a higher class has a backlog.
func (s *classState) hasShare() bool {
	return s.limits.BacklogShare != 0 && !time.Now().Before(s.shareAvailableAt)
}

func (s *classState) chargeShare(duration time.Duration) {
	if oldest := time.Now().Add(-maxShareCredit); s.shareAvailableAt.Before(oldest) {
		s.shareAvailableAt = oldest
	}
	s.shareAvailableAt = s.shareAvailableAt.Add(time.Duration(s.limits.BacklogShare) * duration)
}

// finishShare is for a task that gives up its permit.
func (s *classState) finishShare(task *Task) {
	if !task.runningSince.IsZero() {
		s.chargeShare(time.Since(task.runningSince))
	}
	task.usesShare, task.runningSince = false, time.Time{}
}
