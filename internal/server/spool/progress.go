package spool

import (
	"context"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// Progress holds the time at which a load, or a queue of loads, last advanced. It is safe for concurrent use.
type Progress struct {
	mutex    sync.Mutex
	lastTime time.Time
	queue    *Progress
}

// RecordProgress sets the time to now.
func (p *Progress) RecordProgress() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastTime = time.Now()
}

// SetQueue makes the progress of queue count for p, until the next call. queue may be nil.
func (p *Progress) SetQueue(queue *Progress) {
	p.updateLastTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.queue = queue
}

func (p *Progress) updateLastTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.queue != nil {
		if queueTime := p.queue.updateLastTime(); queueTime.After(p.lastTime) {
			p.lastTime = queueTime
		}
	}
	return p.lastTime
}

// withTimeout returns a context that ends after timeout without progress.
func (p *Progress) withTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for remaining := timeout; remaining > 0 && retry.Sleep(ctx, remaining); {
			remaining = time.Until(p.updateLastTime().Add(timeout))
		}
		cancel(context.DeadlineExceeded)
	}()
	return ctx, func() { cancel(nil) }
}
