package coordinator

import (
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/timerheap"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// condition is what a call waits for.
type condition interface {
	// handleTimeout runs at the time given to setTimer.
	handleTimeout(now time.Duration)
	describeDelay() string
}

// leaderCondition is a condition that calls queryLeader.
type leaderCondition interface {
	handleDescription(now time.Duration, description *protocol.LogDescription)
}

// wait is one period of waiting. Its queries carry its nonce, so every response describes a moment within it.
type wait struct {
	condition
	nonce uint64
	timer timerheap.Timer[*Call]
	// list, which may be nil, holds the call at listIndex.
	list      *waitList
	listIndex int
	request   writer.LeaderRequest
}

// findWait returns the condition of the wait that has nonce, if it has not ended and is of type T.
func findWait[T condition](m *Machine, nonce uint64) (awaited T, found bool) {
	if c := m.waiting[nonce]; c != nil {
		awaited, found = c.wait.condition.(T)
	}
	return awaited, found
}

// startWait replaces the call's wait with one that has no timer. list may be nil.
func (c *Call) startWait(awaited condition, list *waitList) *wait {
	c.stopWait()
	m := c.machine
	m.lastNonce++
	c.wait = &wait{condition: awaited, nonce: m.lastNonce, timer: timerheap.Timer[*Call]{Owner: c}, list: list}
	m.waiting[c.wait.nonce] = c
	c.setTimer(writer.Never)
	if list != nil {
		c.wait.listIndex, *list = len(*list), append(*list, c)
	}
	return c.wait
}

func (c *Call) stopWait() {
	w, m := c.wait, c.machine
	if w == nil {
		return
	}
	delete(m.waiting, w.nonce)
	m.timers.Remove(&w.timer)
	m.client.CancelLeaderRequest(&w.request)
	if w.list != nil {
		w.list.remove(w.listIndex)
	}
	if b, isBlocked := w.condition.(*blockedSave); isBlocked && len(*w.list) == 0 {
		delete(b.writer.blocked, c.Sequence)
	}
	c.wait = nil
}

// wake makes the call resume before the machine returns its events.
func (c *Call) wake() {
	c.stopWait()
	c.machine.woken = append(c.machine.woken, c)
}

func (c *Call) setTimer(wakeAt time.Duration) {
	if c.isInternal() {
		wakeAt = min(wakeAt, c.deadline)
	}
	c.machine.timers.Schedule(&c.wait.timer, wakeAt)
}

func (c *Call) handleTimer(now time.Duration) {
	switch {
	case !c.isInternal() || now < c.deadline:
		c.setTimer(writer.Never)
		c.wait.handleTimeout(now)
	case c.Kind == forwardedSave:
		c.discard() // its sender has timed out too, and would take Unavailable for the end of the writer
	default:
		c.machine.Cancel(now, c, apierror.Unavailable)
	}
}

func (c *Call) queryLeader(now time.Duration) {
	query := &protocol.QueryLog{Nonce: c.wait.nonce, Agent: c.Agent}
	c.wait.request.Agent, c.wait.request.Build = c.Agent, func() protocol.Message { return query }
	c.machine.client.SendToLeader(now, &c.wait.request)
}

func (c *Call) handleDescription(now time.Duration, leader cluster.NodeID, description *protocol.LogDescription) {
	if awaited, hasQueried := c.wait.condition.(leaderCondition); hasQueried {
		c.machine.client.RecordLeaderResponse(now, leader, &c.wait.request)
		awaited.handleDescription(now, description)
	}
}

// writerProgress is the condition of a call that waits for a local writer. After a timeout, the call resumes.
type writerProgress struct {
	call   *Call
	writer *Writer
}

func (p writerProgress) handleTimeout(time.Duration) { p.call.wake() }
func (p writerProgress) describeDelay() string       { return p.writer.Log.DescribeDelay() }

// follow waits for the next progress of other, which has a Writer.
func (c *Call) follow(other *Call) { c.startWait(writerProgress{c, other.Writer}, &other.followers) }

// waitList is a set of calls that wait for the same event.
type waitList []*Call

func (l *waitList) remove(index int) {
	calls, last := *l, len(*l)-1
	calls[index] = calls[last]
	calls[index].wait.listIndex = index
	calls[last], *l = nil, calls[:last]
}

func (l *waitList) wakeAll() {
	for len(*l) > 0 {
		(*l)[0].wake()
	}
}
