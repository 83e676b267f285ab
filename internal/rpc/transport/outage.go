package transport

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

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
	if checked.running.isReceiving(now) || checked.isAdvancing(now, transferTimeout) {
		return false
	}
	var age time.Duration
	if running := checked.running; running != nil && running.link != nil {
		if age = now.Sub(running.startedAt); age >= c.profile.UnhedgedWait+classPolicies[c.profile.Class].minHedgeDelay {
			running.link.sendPing(now)
		}
	}
	state := c.findLink(checked.node).getState()
	isHung := age >= hangTimeout && !checked.isAdvancing(now, hangTimeout)
	return state.isDown || isHung || state.isPinged() && now.Sub(state.pingedAt) >= pingTimeout
}

func (s *linkState) isPinged() bool { return s.pingedAt.After(s.receivedAt) }

// sendPing requests call 0, which a node refuses without queueing it. A link has at most one ping in each pingTimeout.
func (l *link) sendPing(now time.Time) {
	l.mutex.Lock()
	defer l.unlock()
	if l.isPinged() || now.Sub(l.pingedAt) < pingTimeout {
		return
	}
	if l.lastNumber++; l.queue.push(&protocol.CallRequest{Number: l.lastNumber}, 0) {
		l.pingedAt = now
	}
}
