package transport

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// A call is hedged once it has taken hedgeFactor times as long as expected.
const hedgeFactor = 3

// classPolicies: journal/read-tail.md has the measurements for point reads.
var classPolicies = [protocol.ClassCount]struct {
	minHedgeDelay time.Duration
	// A client connects to another node rather than exceed this many calls in flight on one connection.
	callsPerConnection int
}{
	protocol.ControlClass: {100 * time.Millisecond, 1024},
	protocol.PointClass:   {10 * time.Millisecond, 1024},
	protocol.BulkClass:    {80 * time.Millisecond, 2},
}

// latencyKey identifies calls of similar latency.
type latencyKey struct {
	call       protocol.CallID
	class      protocol.Class
	isLongPoll bool
}

func (c *hedgedCall) isPointRead() bool {
	return c.profile.Class == protocol.PointClass && !c.profile.IsLongPoll
}

func (c *hedgedCall) getMinHedgeDelay() time.Duration {
	return classPolicies[c.profile.Class].minHedgeDelay
}

// getGroupLatency returns the latency of the last point read from any candidate.
// One late group of many does not move the client's estimate, and hedges would then multiply that group's load.
func (c *hedgedCall) getGroupLatency(now time.Time) time.Duration {
	var last linkState
	for index := range c.candidates {
		if state := c.findLink(c.candidates[index].node).getState(); state.latencyAt.After(last.latencyAt) {
			last = state
		}
	}
	return last.getLatency(now)
}

// planHedge returns how long a hedge to next must still wait. When all nodes are late, so are the latencies that set the delay.
func (c *hedgedCall) planHedge(now time.Time, next *candidate) (_ time.Duration, isCharged bool) {
	state, age, delay := c.newest.link.getState(), now.Sub(c.newest.startedAt), c.getMinHedgeDelay()
	if state.isDown {
		return 0, false
	} else if age < delay { // most calls end here, without the cost of the estimate
		return delay - age, false
	}
	delay = max(delay, hedgeFactor*c.latency.GetEstimate())
	if c.isPointRead() {
		if delay = max(delay, hedgeFactor*c.getGroupLatency(now)); c.countRunningAttempts() > 1 {
			delay *= hedgeFactor // if two nodes are late, the cause is probably the read itself or the client
		}
	}
	if state.isSuspect {
		return delay - age, false
	}
	for _, isConnected := range [...]bool{c.newest.wasConnected, c.findLink(next.node).getState().isConnected} {
		if !isConnected {
			delay += c.dialer.dialTime
		}
	}
	return c.profile.UnhedgedWait + delay - age, !c.profile.IsLongPoll
}

func (c *hedgedCall) countRunningAttempts() (count int) {
	for index := range c.candidates {
		if c.candidates[index].running != nil {
			count++
		}
	}
	return count
}

func (c *hedgedCall) recordLatency(now time.Time, winner *attempt) {
	latency := now.Sub(winner.startedAt)
	if c.profile.IsLongPoll {
		latency -= winner.response.WaitTime
	} else if peer := winner.link; c.isPointRead() && winner.wasConnected {
		peer.updateState(func() { peer.latency, peer.latencyAt = latency, now })
		c.connectStandby(winner, latency)
	}
	c.latency.AddSample(latency)
}
