package wakeup

import (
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

	mutex   sync.Mutex
	waiters []*waiter
}

type waiter struct {
	target  uint64
	reached chan struct{}
}

// Get returns the value.
func (w *Watermark) Get() uint64 { return w.value.Load() }

// Advance raises the value to at least value.
func (w *Watermark) Advance(value uint64) {
	if value <= w.Get() {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.storeValue(max(value, w.Get()))
}

// Set is Advance, except that it may also lower the value.
func (w *Watermark) Set(value uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.storeValue(value)
}

func (w *Watermark) storeValue(value uint64) {
	w.value.Store(value)
	for len(w.waiters) > 0 && w.waiters[0].target <= value {
		close(w.waiters[0].reached)
		w.waiters = w.waiters[1:]
	}
}

// Wait returns nil once the value is at least target, or the cause when ctx ends.
func (w *Watermark) Wait(ctx context.Context, target uint64) error {
	if w.Get() >= target {
		return nil
	}
	self := &waiter{target, make(chan struct{})}
	w.mutex.Lock()
	if w.Get() >= target {
		w.mutex.Unlock()
		return nil
	}
	index := len(w.waiters)
	for index > 0 && w.waiters[index-1].target > target {
		index--
	}
	w.waiters = slices.Insert(w.waiters, index, self)
	w.mutex.Unlock()
	select {
	case <-self.reached:
		return nil
	case <-ctx.Done():
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.waiters = slices.DeleteFunc(w.waiters, func(other *waiter) bool { return other == self })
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
