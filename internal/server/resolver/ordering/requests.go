package ordering

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	defaultTailsPerRequest = 8192
	// maxRepeatedTails are repeated in each round.HedgeDelay, however many are late.
	maxRepeatedTails = 256
)

// requestState is a segment's part of cutRequests.
type requestState struct {
	// requested is the highest tail that was queued for a request.
	requested     uint64
	requestedHash change.RunningHash
	// uncutSince is when the segment last began to wait for a cut.
	uncutSince time.Duration
	isUncut    bool
	isUnsent   bool
}

// cutRequests tracks the tails that this resolver has asked the leader to cut.
type cutRequests struct {
	// uncut lists the segments whose requested tail may not be cut yet.
	uncut []*segment
	// unsent lists those whose requested tail has not been sent.
	unsent []*segment
	// hasUnblocked means that a segment whose predecessor was not fully cut may be cuttable now.
	hasUnblocked bool
	nextRepeat   time.Duration
	oldestAge    time.Duration
	nextRequest  time.Duration
	// repeatIndex rotates the repeats through uncut.
	repeatIndex int
	// isStandby means that the leader has named another resolver as the requester. This one then sends only
	// its repeats. If one of them is news to the leader, it becomes the requester.
	isStandby bool
}

// add queues a request if the segment has a new durable tail whose headers are held.
func (r *cutRequests) add(now time.Duration, state *segment) {
	tail := min(state.held, state.durable)
	if len(state.unprepared) > 0 {
		tail = min(tail, state.unprepared[0]-1)
	}
	if tail <= max(state.cut, state.requested) {
		return
	}
	if state.requested <= state.cut {
		state.uncutSince = now
	}
	state.requested, state.requestedHash = tail, state.getHash(tail)
	if !state.isUncut {
		state.isUncut, r.uncut = true, append(r.uncut, state)
	}
	if !r.isStandby {
		r.markUnsent(state)
	}
}

func (r *cutRequests) markUnsent(state *segment) {
	if !state.isUnsent {
		state.isUnsent, r.unsent = true, append(r.unsent, state)
	}
}

// sendRequestsIfDue follows each report in a cluster with rounds, whose aggregators space the reports.
// Otherwise the cuts clock the requests, and what it holds back goes with a later message or tick.
func (m *Machine) sendRequestsIfDue(now time.Duration) {
	if len(m.requests.unsent) > 0 && (now >= m.requests.nextRequest || m.getIntervals().Cut > 0) {
		m.requests.nextRequest = now + round.MinInterval
		m.sendUnsentRequests(now)
	}
}

// sendUnsentRequests holds the requests while the resolver is behind.
// The leader then cuts no faster than the fastest resolver resolves.
func (m *Machine) sendUnsentRequests(now time.Duration) {
	if m.isBehind(now) {
		return
	}
	requests := &m.requests
	for batch := range slices.Chunk(requests.unsent, m.config.TailsPerRequest) {
		tails := make([]protocol.SegmentTail, len(batch))
		for index, state := range batch {
			tails[index], state.isUnsent = protocol.SegmentTail{Segment: state.id, Tail: state.requested, Hash: state.requestedHash}, false
			if !m.segments.isCuttable(state) {
				state.logState.hasWaitingSegment = true
			}
		}
		m.sendToLeader(&protocol.RequestCut{Tails: tails})
	}
	clear(requests.unsent)
	requests.unsent = requests.unsent[:0]
}

// repeatRequests queues the requests that were just unblocked, and some of those that are late.
func (m *Machine) repeatRequests(now time.Duration) {
	requests := &m.requests
	if now < requests.nextRepeat && !requests.hasUnblocked {
		return
	}
	m.pruneRequests(now)
	if requests.hasUnblocked && !requests.isStandby {
		for _, state := range requests.uncut {
			if state.id != state.logState.segment {
				requests.markUnsent(state)
			}
		}
	}
	if requests.hasUnblocked = false; now >= requests.nextRepeat {
		minAge := round.HedgeDelay
		if requests.isStandby && m.isLastStandby() {
			minAge = lastStandbyDelay
		}
		requests.queueRepeats(now, minAge)
	}
}

// isLastStandby spares the history resolver the requester's work.
func (m *Machine) isLastStandby() bool {
	return m.getIntervals().HasStandbys() && m.config.Views.Get().GetHistoryResolver() == m.config.Self
}

func (r *cutRequests) queueRepeats(now, minAge time.Duration) {
	if r.nextRepeat = now + round.HedgeDelay; r.oldestAge < minAge {
		r.nextRepeat = min(r.nextRepeat, now+minAge-r.oldestAge)
		return
	}
	for visitedCount, repeatedCount := 0, 0; visitedCount < len(r.uncut) && repeatedCount < maxRepeatedTails; visitedCount++ {
		r.repeatIndex = (r.repeatIndex + 1) % len(r.uncut)
		if state := r.uncut[r.repeatIndex]; now-state.uncutSince >= minAge {
			r.markUnsent(state)
			repeatedCount++
		}
	}
}

// pruneRequests forgets the requests that need no cut any more, and updates oldestAge.
func (m *Machine) pruneRequests(now time.Duration) {
	requests := &m.requests
	requests.oldestAge = 0
	requests.uncut = slices.DeleteFunc(requests.uncut, func(state *segment) bool {
		if state.isUncut = state.requested > state.cut && !state.isEvicted && !m.segments.isSuperseded(state); state.isUncut {
			requests.oldestAge = max(requests.oldestAge, now-state.uncutSince)
		}
		return !state.isUncut
	})
}

// becomeRequester sends every uncut tail, because the leader may have none of them.
func (m *Machine) becomeRequester(now time.Duration) {
	m.requests.isStandby = false
	m.pruneRequests(now)
	for _, state := range m.requests.uncut {
		m.requests.markUnsent(state)
	}
	m.sendUnsentRequests(now)
}

func (m *Machine) sendToLeader(message protocol.Message) {
	if leader := m.watcher.leader; leader != 0 {
		m.config.Sender.Send(protocol.AddressOf(leader), message)
	}
}
