package admission

import (
	"container/list"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// The priorities within a flow; the highest is first. Finishing an operation precedes starting
// another, so that the work of its earlier steps is not wasted.
const (
	// stalePriority is for a task that has spent half of its timeout in the queue. Serving such
	// tasks in order would finish each one just too late for its caller, or for its next step.
	stalePriority     = 0
	firstStepPriority = 1
	lastStepPriority  = 3
	resumedPriority   = 4
)

// A repeated read passes the other flows. If it waited, the other files of its edit would be stale again, and edits that
// never apply would displace all others (journal/overloaded-group.md). A client can be ahead by maxPassCount such reads,
// and makes up for one with each that takes its turn. So it gets at most twice its share, and a turn takes at most three times as long.
const maxPassCount, maxConsecutivePassCount = 16, 2

// Client is the state of one connection. The zero value is ready for use.
type Client struct {
	flows map[flowKey]*flow
	// responseBytes are reserved for responses that have not been written yet.
	responseBytes int
	// blockedFlows wait for responseBytes to fall.
	blockedFlows list.List
	passCount    int
}

type flowKey struct {
	class protocol.Class
	id    uint64
	// isPassing selects the flow of the tasks that pass the other flows.
	isPassing bool
}

// listPosition is the membership of a value in at most one list.
type listPosition struct {
	list    *list.List
	element *list.Element
}

func (p *listPosition) moveToBack(destination *list.List, value any) {
	p.leaveList()
	p.list, p.element = destination, destination.PushBack(value)
}

// joinReadyFlows gives f, which has queued tasks, the last turn among the flows of its kind.
func (f *flow) joinReadyFlows(class *classState) {
	ready := &class.readyFlows
	if f.key.isPassing {
		ready = &class.passingFlows
	}
	if f.list == ready {
		ready.MoveToBack(f.element)
	} else {
		f.moveToBack(ready, f)
	}
}

func (s *classState) hasReadyFlows() bool { return s.readyFlows.Len()+s.passingFlows.Len() > 0 }

// selectNextFlow needs a ready flow.
func (s *classState) selectNextFlow() *flow {
	if s.passingFlows.Len() > 0 && (s.consecutivePassCount < maxConsecutivePassCount || s.readyFlows.Len() == 0) {
		s.consecutivePassCount++
		return s.passingFlows.Front().Value.(*flow)
	}
	s.consecutivePassCount = 0
	return s.readyFlows.Front().Value.(*flow)
}

func (p *listPosition) leaveList() {
	if p.list != nil {
		p.list.Remove(p.element)
		*p = listPosition{}
	}
}

// flow is the unit of fairness: one caller's tasks of one class. While it has
// queued tasks, it is in its class's readyFlows or passingFlows, or its client's blockedFlows.
type flow struct {
	listPosition
	key         flowKey
	queues      [resumedPriority + 1]list.List
	queuedCount int
	// pooledCount of the queued tasks are in the class's taskPool.
	pooledCount  int
	requestBytes int
	// wasBlocked means that its tasks have waited for their own client, so their waits say nothing about the node.
	wasBlocked bool
}

// findNextTask needs queuedCount > 0.
func (f *flow) findNextTask(now time.Time) *Task {
	for priority := resumedPriority; priority > stalePriority; priority-- {
		for queue := &f.queues[priority]; queue.Len() > 0; {
			task := queue.Front().Value.(*Task)
			if priority == resumedPriority || task.Deadline.IsZero() || now.Sub(task.queuedAt) < task.Deadline.Sub(now) {
				return task
			}
			task.moveToBack(&f.queues[stalePriority], task)
		}
	}
	return f.queues[stalePriority].Back().Value.(*Task)
}
