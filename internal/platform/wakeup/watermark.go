package wakeup

import (
	"container/heap"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Watermark is a number that goroutines can wait for. Advancing it
// wakes only the waiters whose target it reaches.
type Watermark struct {
	value atomic.Uint64
	// waitCount counts the calls of Wait that may have missed the last value.
	waitCount atomic.Int32

	mutex   sync.Mutex
	waiters waiterHeap
}

type waiter struct {
	target  uint64
	reached chan struct{}
	// index is that in the heap, or -1.
	index int
}

// waiterHeap implements heap.Interface, lowest target first.
type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].target < h[j].target }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiterHeap) Push(element any) {
	element.(*waiter).index = len(*h)
	*h = append(*h, element.(*waiter))
}

func (h *waiterHeap) Pop() any {
	last := (*h)[len(*h)-1]
	last.index, *h = -1, slices.Delete(*h, len(*h)-1, len(*h))
	return last
}

// Get returns the value.
func (w *Watermark) Get() uint64 { return w.value.Load() }

// Advance raises the value to at least value.
func (w *Watermark) Advance(value uint64) {
	for current := w.Get(); current < value; current = w.Get() {
		if w.value.CompareAndSwap(current, value) {
			w.wakeWaiters()
			return
		}
	}
}

// Set is Advance, except that it may also lower the value.
func (w *Watermark) Set(value uint64) {
	w.value.Store(value)
	w.wakeWaiters()
}

func (w *Watermark) wakeWaiters() {
	if w.waitCount.Load() == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.waiters) > 0 && w.waiters[0].target <= w.Get() {
		close(heap.Pop(&w.waiters).(*waiter).reached)
	}
}

// Wait returns nil once the value is at least target, or the cause when ctx ends.
func (w *Watermark) Wait(ctx context.Context, target uint64) error {
	if w.Get() >= target {
		return nil
	}
	self := &waiter{target: target, reached: make(chan struct{})}
	w.waitCount.Add(1)
	defer w.waitCount.Add(-1)
	w.mutex.Lock()
	if w.Get() >= target {
		w.mutex.Unlock()
		return nil
	}
	heap.Push(&w.waiters, self)
	w.mutex.Unlock()
	select {
	case <-self.reached:
		return nil
	case <-ctx.Done():
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if self.index >= 0 {
			heap.Remove(&w.waiters, self.index)
		}
		return context.Cause(ctx)
	}
}

// WaitWithTimeout reports whether the value reaches target within timeout, and before ctx ends.
func (w *Watermark) WaitWithTimeout(ctx context.Context, target uint64, timeout time.Duration) bool {
	if w.Get() >= target {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return w.Wait(ctx, target) == nil
}
