package admission

import (
	"container/list"
	"time"
)

// With thousands of flows, a round of turns takes seconds. Every edit of several files then has one late read, loses, and
// is redone, which feeds the overload. So flows with few reads pool their turns, and the newest read gets each. Only the
// excess of the load waits, and the other edits keep their short windows (journal/newest-reads-first.md).
const (
	// The turns are pooled while the oldest read has waited for minPoolingWait. A shorter backlog is a stall, which FIFO ends best.
	minPoolingWait = 500 * time.Millisecond
	// A read that has waited for maxPooledWait gets the next pooled turn.
	maxPooledWait = 10 * time.Second
	// A flow with more than maxPooledTaskCount queued reads keeps its own turns, and so its equal share.
	maxPooledTaskCount = 16
)

// taskPool holds, in order of arrival, the queued tasks that may wait for newer ones. They also stay in their flows.
type taskPool struct{ tasks list.List }

// addIfEligible takes a task that Submit has just queued.
func (p *taskPool) addIfEligible(task *Task) {
	f := task.flow
	hasTime := task.Deadline.IsZero() || task.Deadline.Sub(task.queuedAt) >= 2*maxPooledWait
	isFlowPooled := f.queuedCount == f.pooledCount+1 && f.queuedCount <= maxPooledTaskCount && !f.key.isPassing && !f.wasBlocked
	if task.MayYieldToNewer && task.Step == 0 && hasTime && isFlowPooled {
		task.poolElement = p.tasks.PushBack(task)
		f.pooledCount++
	}
}

func (p *taskPool) remove(task *Task) {
	if task.poolElement != nil {
		p.tasks.Remove(task.poolElement)
		task.poolElement = nil
		task.flow.pooledCount--
	}
}

// selectTask returns the task that gets the turn of f, which is ready.
func (s *classState) selectTask(f *flow, now time.Time) *Task {
	if f.pooledCount < f.queuedCount {
		return f.findNextTask(now)
	}
	oldest := s.pool.tasks.Front().Value.(*Task)
	wait := now.Sub(oldest.queuedAt)
	if wait < minPoolingWait {
		return f.findNextTask(now)
	}
	if f.joinReadyFlows(s); wait >= maxPooledWait {
		return oldest
	}
	return s.pool.tasks.Back().Value.(*Task)
}
