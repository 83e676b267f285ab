package transport

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// outageDelay is how long a node may keep failing a call, or leave a ping unanswered, before the call looks for other nodes.
const outageDelay = 300 * time.Millisecond

type outageHandlerKey struct{}

// WithOutageHandler makes calls run handle, possibly many times, while every node of their target is down,
// silent or has refused. Nodes that are merely late or overloaded are no outage. The calls continue until ctx ends.
func WithOutageHandler(ctx context.Context, handle func()) context.Context {
	return context.WithValue(ctx, outageHandlerKey{}, handle)
}

// ReportOutage runs the outage handler of ctx, if it has one.
func ReportOutage(ctx context.Context) {
	if handle := getOutageHandler(ctx); handle != nil {
		handle()
	}
}

func getOutageHandler(ctx context.Context) func() {
	handle, _ := ctx.Value(outageHandlerKey{}).(func())
	return handle
}

// detectOutage sets isOutage. It pings nodes, so it skips the calls that have no use for the result.
func (c *hedgedCall) detectOutage(ctx context.Context, now time.Time) {
	if c.target.ListFallbacks == nil && getOutageHandler(ctx) == nil {
		return
	}
	c.isOutage = true
	for index := range c.candidates {
		if next := &c.candidates[index]; !next.isFallback && !c.isUnavailable(now, next) {
			c.isOutage = false
		}
	}
}

func (c *hedgedCall) isUnavailable(now time.Time, checked *candidate) bool {
	if checked.failed != nil && !errors.Is(checked.failed.err, apierror.Overloaded) {
		return true
	}
	var age time.Duration
	if running := checked.running; running != nil && running.link != nil {
		if age = now.Sub(running.startedAt); age >= c.profile.UnhedgedWait+c.getMinHedgeDelay() {
			running.link.sendPing(now)
		}
	}
	state := c.findLink(checked.node).getState()
	// A node whose handlers are blocked, as by a failed disk, still responds to pings.
	return state.isDown || age >= silenceTimeout || state.isPinged() && now.Sub(state.pingedAt) >= outageDelay
}

func (s *linkState) isPinged() bool { return s.pingedAt.After(s.receivedAt) }

// sendPing requests call 0, which a node refuses without queueing it. A link has at most one ping in each outageDelay.
func (l *link) sendPing(now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isPinged() || now.Sub(l.pingedAt) < outageDelay {
		return
	}
	if l.lastNumber++; l.queue.push(&protocol.CallRequest{Number: l.lastNumber}, 0) {
		l.pingedAt = now
	}
}
