package admission

import (
	"runtime"
	"time"
)

// taskOverhead is charged to Limits.BacklogShare for a task's request and response.
const taskOverhead = 200 * time.Microsecond

// waitForProcessor yields to the goroutines that read connections. A task that has just started would run ahead of them,
// so the backlog would form in the scheduler's queue, where consensus and saves wait like everything else.
func (c *Controller) waitForProcessor(task *Task) {
	runtime.Gosched()
	if c.classes[task.Class].limits.BacklogShare != 0 {
		task.runningSince = time.Now()
	}
}

// chargeShare is for a task that gives up its permit.
func (s *classState) chargeShare(task *Task) {
	if !task.runningSince.IsZero() {
		now := time.Now()
		s.shareAvailableAt = now.Add(time.Duration(s.limits.BacklogShare-1) * (now.Sub(task.runningSince) + taskOverhead))
		task.runningSince = time.Time{}
	}
}

// canPassBacklog reports whether a task may start although a higher class has a backlog.
func (s *classState) canPassBacklog() bool {
	return s.RunningCount == 0 &&
		(s.overtakenCount >= startsPerLowerClassStart || s.limits.BacklogShare != 0 && !time.Now().Before(s.shareAvailableAt))
}
