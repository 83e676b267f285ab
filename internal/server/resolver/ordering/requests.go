package ordering

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	repeatInterval = 40 * time.Millisecond
	// repeatIntervalPerTail bounds the repeats at 200,000 tails a second.
	repeatIntervalPerTail  = 5 * time.Microsecond
	defaultTailsPerRequest = 8192
	// minRequestInterval bounds the leader's fan-in, which would otherwise be the
	// aggregators' reports times the number of resolvers.
	minRequestInterval = time.Millisecond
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
	r.markUnsent(state)
}

func (r *cutRequests) markUnsent(state *segment) {
	if !state.isUnsent {
		state.isUnsent, r.unsent = true, append(r.unsent, state)
	}
}

// sendRequestsIfDue needs no timer: what it holds back goes with a later report,
// or when the cut for the previous request arrives, or with the next repeat.
func (m *Machine) sendRequestsIfDue(now time.Duration) {
	if len(m.requests.unsent) > 0 && now >= m.requests.nextRequest {
		m.requests.nextRequest = now + minRequestInterval
		m.sendUnsentRequests()
	}
}

// sendUnsentRequests holds the requests while the resolver is a window behind.
// The leader then cuts no faster than the fastest resolver resolves.
func (m *Machine) sendUnsentRequests() {
	if m.getLag() > m.config.WindowPositions {
		return
	}
	requests := &m.requests
	for batch := range slices.Chunk(requests.unsent, m.config.TailsPerRequest) {
		tails := make([]protocol.SegmentTail, len(batch))
		for index, state := range batch {
			tails[index], state.isUnsent = protocol.SegmentTail{Segment: state.id, Tail: state.requested, Hash: state.requestedHash}, false
			if !m.segments.isCuttable(state) {
				m.segments.logs[state.log].hasWaitingSegment = true
			}
		}
		m.sendToLeader(&protocol.RequestCut{Tails: tails})
	}
	clear(requests.unsent)
	requests.unsent = requests.unsent[:0]
}

// repeatRequests repeats, at intervals, the requests that have waited for one.
func (m *Machine) repeatRequests(now time.Duration) {
	if now >= m.requests.nextRepeat || m.requests.hasUnblocked {
		m.resendRequests(now, repeatInterval)
	}
}

// resendRequests sends the requests that are at least minAge old, or that were just unblocked.
func (m *Machine) resendRequests(now, minAge time.Duration) {
	requests := &m.requests
	isDue := now >= requests.nextRepeat || minAge == 0
	requests.oldestAge = 0
	requests.uncut = slices.DeleteFunc(requests.uncut, func(state *segment) bool {
		if state.requested <= state.cut || state.isEvicted || m.segments.isSuperseded(state) {
			state.isUncut = false
			return true
		}
		age := now - state.uncutSince
		requests.oldestAge = max(requests.oldestAge, age)
		if isDue && age >= minAge || requests.hasUnblocked && state.id != m.segments.logs[state.log].segment {
			requests.markUnsent(state)
		}
		return false
	})
	if requests.hasUnblocked = false; isDue {
		requests.nextRepeat = now + repeatInterval + repeatIntervalPerTail*time.Duration(len(requests.uncut))
	}
	m.sendUnsentRequests()
}

func (m *Machine) sendToLeader(message protocol.Message) {
	if leader := m.watcher.leader; leader != 0 {
		m.config.Sender.Send(protocol.AddressOf(leader), message)
	}
}
