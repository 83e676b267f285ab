package transport

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// progressTracker reports a frame that takes long to arrive, for as long as its bytes keep coming.
type progressTracker struct {
	report func()
	// readCount and byteCount describe the reads since the last complete frame.
	readCount, byteCount int
	reportedAt           time.Time
}

// recordRead reads no clock for a frame that arrives in one read.
func (t *progressTracker) recordRead(byteCount int) {
	t.byteCount += byteCount
	switch t.readCount++; {
	case t.report == nil || t.readCount == 1:
	case t.readCount == 2:
		t.reportedAt = time.Now()
	case time.Since(t.reportedAt) >= progressInterval:
		t.reportedAt = time.Now()
		t.report()
	}
}

type progressHandlerKey struct{}

// WithProgressHandler makes calls run handle, at least every maxCheckInterval, while a slow frame arrives on their connection,
// or their node reports progress. They also run the handler that ctx already has.
func WithProgressHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, progressHandlerKey{}, func() {
		handle()
		ReportProgress(ctx)
	})
}

// ReportProgress runs the progress handler of ctx, if it has one.
func ReportProgress(ctx context.Context) {
	if handle, isSet := ctx.Value(progressHandlerKey{}).(func()); isSet {
		handle()
	}
}

// isReceiving reports whether the response, or one that precedes it on the connection, is arriving. It accepts a nil attempt.
func (a *attempt) isReceiving(now time.Time) bool {
	if a == nil {
		return false
	}
	receivingAt := a.link.getState().receivingAt
	return receivingAt.After(a.startedAt) && now.Sub(receivingAt) < transferTimeout
}

// observeTransfers reports the progress of a slow response, and ends the copies of it that are behind.
func (c *hedgedCall) observeTransfers(ctx context.Context, now time.Time) {
	var receivers []*candidate
	for index := range c.candidates {
		if c.candidates[index].running.isReceiving(now) {
			receivers = append(receivers, &c.candidates[index])
		} else if c.candidates[index].isAdvancing(now, transferTimeout) {
			ReportProgress(ctx)
		}
	}
	if len(receivers) > 0 {
		ReportProgress(ctx)
	}
	if len(receivers) < 2 || now.Sub(c.newest.startedAt) < transferTimeout {
		return
	}
	c.newest = slices.MaxFunc(receivers, func(a, b *candidate) int {
		return cmp.Compare(a.running.link.getState().receivedByteCount, b.running.link.getState().receivedByteCount)
	}).running
	for _, duplicate := range receivers {
		// Only closing the connection stops a frame, so one that has other uses is left alone.
		if peer := duplicate.running.link; peer != c.newest.link && peer.countCalls() == 1 && !peer.carriesMessages.Load() {
			duplicate.running.cancel()
			duplicate.running = nil
			c.dialer.getEndpoint().closeLinkIf(c.getLinkKey(duplicate.node), func(l *link) bool { return !l.carriesMessages.Load() })
		}
	}
}
