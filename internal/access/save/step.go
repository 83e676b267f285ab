package save

import (
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
)

// Thousands of goroutines step one machine. If each waited on the mutex, it
// would pass from one to the next at the scheduler's pace, and acknowledgements
// would wait behind all the new saves (journal/gateway-saves.md). So callers push
// their steps on a stack; the one that finds it empty takes the mutex and runs
// every step that has arrived by then.

type queuedStep struct {
	action func(now time.Duration)
	// events are the results of action, which its own caller delivers.
	events   []coordinator.Event
	previous *queuedStep
	done     chan struct{}
}

var stepPool = sync.Pool{New: func() any { return &queuedStep{done: make(chan struct{}, 1)} }}

// step runs action under the mutex, possibly on another goroutine, and then
// delivers the resulting receipts outside it.
func (s *Saver) step(action func(now time.Duration)) {
	if s.config.HandlePanic != nil {
		defer s.config.HandlePanic()
	}
	queued := stepPool.Get().(*queuedStep)
	queued.action = action
	if s.pushStep(queued) {
		s.runQueuedSteps()
	}
	<-queued.done

	for index := range queued.events {
		getPending(queued.events[index].Call).handleEvent(&queued.events[index])
	}
	clear(queued.events)
	queued.action, queued.previous = nil, nil
	stepPool.Put(queued)
}

func (s *Saver) pushStep(queued *queuedStep) (isFirst bool) {
	for {
		previous := s.lastStep.Load()
		queued.previous = previous
		if s.lastStep.CompareAndSwap(previous, queued) {
			return previous == nil
		}
	}
}

func (s *Saver) runQueuedSteps() {
	batch := make([]*queuedStep, 0, 16)
	s.mutex.Lock()
	for queued := s.lastStep.Swap(nil); queued != nil; queued = queued.previous {
		batch = append(batch, queued)
	}
	slices.Reverse(batch)
	now := time.Since(s.startTime)
	for _, queued := range batch {
		queued.action(now)
		queued.events = s.machine.TakeEvents(now, queued.events[:0])
	}
	if deadline := max(s.machine.GetDeadline(), now+minTickInterval); deadline < s.tickAt {
		s.tickAt = deadline
		s.timer.Reset(deadline - now)
	}
	s.mutex.Unlock()
	for _, queued := range batch {
		queued.done <- struct{}{}
	}
}
