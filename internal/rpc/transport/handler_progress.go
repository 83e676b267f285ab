package transport

import (
	"context"
	"maps"
	"slices"
	"sync"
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

// ReportComputation reports progress until stop is called. It is for work on byteCount bytes that needs only a processor, and so ends.
func ReportComputation(ctx context.Context, byteCount uint64) (stop func()) {
	if byteCount <= maxUnspilledSize {
		return func() {}
	}
	ctx, cancel := context.WithCancel(withCallerProgress(ctx, ctx))
	go func() {
		for retry.Sleep(ctx, handlerProgressInterval) {
			ReportProgress(ctx)
		}
	}()
	return cancel
}

// QueueProgress passes the progress of those that hold a resource to those that wait for it. It is safe for concurrent use.
// All waiters share one timer, so that the reports for one connection share a packet.
type QueueProgress struct {
	hasAdvanced atomic.Bool

	mutex   sync.Mutex
	waiters map[*context.Context]struct{}
	// isPolling means that a call of reportProgress is running or scheduled.
	isPolling bool
}

// RecordProgress is for a holder.
func (q *QueueProgress) RecordProgress() { q.hasAdvanced.Store(true) }

// ForwardProgress reports the holders' progress to ctx until stop is called.
func (q *QueueProgress) ForwardProgress(ctx context.Context) (stop func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isPolling {
		q.isPolling, q.waiters = true, map[*context.Context]struct{}{}
		q.hasAdvanced.Store(false)
		time.AfterFunc(handlerProgressInterval, q.reportProgress)
	}
	q.waiters[&ctx] = struct{}{}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		delete(q.waiters, &ctx)
	}
}

func (q *QueueProgress) reportProgress() {
	q.mutex.Lock()
	waiters := slices.Collect(maps.Keys(q.waiters))
	q.isPolling = len(waiters) > 0
	q.mutex.Unlock()
	if len(waiters) == 0 {
		return
	}
	if q.hasAdvanced.Swap(false) {
		for _, ctx := range waiters {
			ReportProgress(*ctx)
		}
	}
	time.AfterFunc(handlerProgressInterval, q.reportProgress)
}
