package transport

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// sendProgress is the progress handler of a call. It is safe for concurrent use.
func (c *inboundCall) sendProgress() {
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	if now := time.Now(); now.Sub(c.progressTime) >= handlerProgressInterval {
		c.progressTime = now
		c.session.queue.push(&protocol.CallProgress{Number: c.number}, 0)
	}
}

// withCallerProgress returns ctx with a progress handler that informs the caller, if handlerContext is that of a call that asks for it.
func withCallerProgress(ctx, handlerContext context.Context) context.Context {
	if call, found := handlerContext.Value(inboundCallKey{}).(*inboundCall); found && call.needsProgress {
		return WithProgressHandler(ctx, call.sendProgress)
	}
	return ctx
}

// isAdvancing reports whether the handler of the running attempt has recently reported progress.
// After a refusal, that counts for nothing: the retry repeats work that may end in the same refusal forever.
func (c *candidate) isAdvancing(now time.Time, period time.Duration) bool {
	if c.running == nil || c.failed != nil && c.failed.response != nil {
		return false
	}
	progressTime := c.running.progressTime.Load()
	return progressTime != nil && now.Sub(*progressTime) < period
}

func pollProgress(ctx context.Context, hasAdvanced func() bool) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for retry.Sleep(ctx, handlerProgressInterval) {
			if hasAdvanced() {
				ReportProgress(ctx)
			}
		}
	}()
	return cancel
}

// ReportComputation reports progress until stop is called. It is for work on byteCount bytes that needs only a processor, and so ends.
func ReportComputation(ctx context.Context, byteCount uint64) (stop func()) {
	if byteCount <= maxUnspilledSize {
		return func() {}
	}
	return pollProgress(withCallerProgress(ctx, ctx), func() bool { return true })
}

// QueueProgress passes the progress of those that hold a resource to those that wait for it. It is safe for concurrent use.
type QueueProgress struct{ stepCount atomic.Uint64 }

// RecordProgress is for a holder.
func (q *QueueProgress) RecordProgress() { q.stepCount.Add(1) }

// ForwardProgress reports the holders' progress to ctx until stop is called.
func (q *QueueProgress) ForwardProgress(ctx context.Context) (stop func()) {
	lastCount := q.stepCount.Load()
	return pollProgress(ctx, func() bool {
		previousCount := lastCount
		lastCount = q.stepCount.Load()
		return lastCount != previousCount
	})
}
