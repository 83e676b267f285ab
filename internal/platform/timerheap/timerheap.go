// Package timerheap orders the timers of a state machine by deadline. It reads no clock.
package timerheap

import (
	"container/heap"
	"math"
	"time"
)

// Timer is a field of its owner, so that scheduling it allocates nothing. The zero value is not scheduled.
type Timer[Owner any] struct {
	Owner    Owner
	deadline time.Duration
	// indexPlusOne is 0 while the timer is in no heap.
	indexPlusOne int
}

// GetDeadline returns the largest duration if the timer is not scheduled.
func (t *Timer[Owner]) GetDeadline() time.Duration {
	if t.indexPlusOne == 0 {
		return math.MaxInt64
	}
	return t.deadline
}

// Heap is a set of scheduled timers. The zero value is empty.
type Heap[Owner any] struct{ timers timerList[Owner] }

// Schedule adds timer, or changes its deadline.
func (h *Heap[Owner]) Schedule(timer *Timer[Owner], deadline time.Duration) {
	if timer.deadline = deadline; timer.indexPlusOne == 0 {
		heap.Push(&h.timers, timer)
	} else {
		heap.Fix(&h.timers, timer.indexPlusOne-1)
	}
}

// Remove removes timer, which must be scheduled.
func (h *Heap[Owner]) Remove(timer *Timer[Owner]) { heap.Remove(&h.timers, timer.indexPlusOne-1) }

// Len returns the number of timers.
func (h *Heap[Owner]) Len() int { return len(h.timers) }

// GetDeadline returns the earliest deadline, or the largest duration if the heap is empty.
func (h *Heap[Owner]) GetDeadline() time.Duration {
	if len(h.timers) == 0 {
		return math.MaxInt64
	}
	return h.timers[0].deadline
}

// GetFirstOwner returns the owner of the earliest timer. The heap must not be empty.
func (h *Heap[Owner]) GetFirstOwner() Owner { return h.timers[0].Owner }

// ListOwners returns the owners of all timers, in a deterministic order.
func (h *Heap[Owner]) ListOwners() []Owner {
	owners := make([]Owner, len(h.timers))
	for index, timer := range h.timers {
		owners[index] = timer.Owner
	}
	return owners
}

// timerList implements heap.Interface.
type timerList[Owner any] []*Timer[Owner]

func (l timerList[Owner]) Len() int           { return len(l) }
func (l timerList[Owner]) Less(i, j int) bool { return l[i].deadline < l[j].deadline }

func (l timerList[Owner]) Swap(i, j int) {
	l[i], l[j] = l[j], l[i]
	l[i].indexPlusOne, l[j].indexPlusOne = i+1, j+1
}

func (l *timerList[Owner]) Push(element any) {
	timer := element.(*Timer[Owner])
	*l = append(*l, timer)
	timer.indexPlusOne = len(*l)
}

func (l *timerList[Owner]) Pop() any {
	last := len(*l) - 1
	timer := (*l)[last]
	(*l)[last], *l, timer.indexPlusOne = nil, (*l)[:last], 0
	return timer
}
