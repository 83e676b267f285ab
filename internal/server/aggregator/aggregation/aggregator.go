// Package aggregation is the state machine of aggregators, and of resolvers that do their work.
package aggregation

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A segment is forgotten after one to two generations without a report.
	generationLength = 10 * time.Second
	// minRepeatInterval is a little under the 100 ms between a log server's repeats. It merges the repeats of a shard's three members.
	minRepeatInterval = 80 * time.Millisecond
	// maxPendingHeaderBytes bounds one report. Resolvers fetch what it omits.
	maxPendingHeaderBytes = 32 << 20
)

type replicaTail struct {
	node cluster.NodeID
	tail uint64
}

type segment struct {
	tails   [cluster.ReplicaCount]replicaTail
	durable uint64
	// nextRepeat is the earliest time to forward a repeated tail again.
	nextRepeat time.Duration
	// headersThrough is the highest sequence whose header was forwarded.
	headersThrough uint64
	// pendingIndex locates the segment in the report numbered pendingNumber.
	pendingIndex  int
	pendingNumber uint64
}

// Aggregator is the I/O-free state machine. It is not safe for concurrent use.
type Aggregator struct {
	current, previous map[protocol.SegmentID]*segment
	generationStart   time.Duration
	now               time.Duration

	pending            []protocol.SegmentReport
	pendingNumber      uint64
	pendingHeaderBytes int
	// hasProgress means that pending holds a durable tail, not only headers.
	hasProgress bool
}

// New returns an empty Aggregator.
func New() *Aggregator {
	return &Aggregator{current: map[protocol.SegmentID]*segment{}, pendingNumber: 1}
}

// Add takes in one log server's report.
func (a *Aggregator) Add(from cluster.NodeID, report *protocol.ReportTails) {
	for index := range report.Segments {
		a.addSegment(from, &report.Segments[index], report.Repeated)
	}
}

func (a *Aggregator) addSegment(from cluster.NodeID, report *protocol.SegmentReport, repeated bool) {
	state := a.current[report.Segment]
	if state == nil {
		if state = a.previous[report.Segment]; state == nil {
			state = new(segment)
		}
		a.current[report.Segment] = state
	}
	state.setTail(from, report.Tail)
	durable := max(state.durable, report.Durable, state.getQuorumTail())
	if repeated = repeated && a.now >= state.nextRepeat; repeated {
		state.nextRepeat = a.now + minRepeatInterval
	}
	if durable >= report.First && (durable > state.durable || repeated) {
		a.getPendingReport(state, report).Durable = durable
		a.hasProgress = true
	}
	state.durable = durable
	a.addHeaders(state, report)
}

func (a *Aggregator) addHeaders(state *segment, report *protocol.SegmentReport) {
	first := max(report.HeadersFirst, state.headersThrough+1)
	if first-report.HeadersFirst >= uint64(len(report.Headers)) || a.pendingHeaderBytes >= maxPendingHeaderBytes {
		return
	}
	headers := report.Headers[first-report.HeadersFirst:]
	pending := a.getPendingReport(state, report)
	switch {
	case len(pending.Headers) == 0:
		// The capacity is clipped so that a later append cannot write into report.
		pending.HeadersFirst, pending.Headers = first, headers[:len(headers):len(headers)]
	case pending.HeadersFirst+uint64(len(pending.Headers)) == first:
		pending.Headers = append(pending.Headers, headers...)
	default:
		return // a report holds one gap-free run of a segment's headers
	}
	state.headersThrough = first + uint64(len(headers)) - 1
	for _, header := range headers {
		a.pendingHeaderBytes += len(header)
	}
}

func (a *Aggregator) getPendingReport(state *segment, source *protocol.SegmentReport) *protocol.SegmentReport {
	if state.pendingNumber != a.pendingNumber {
		state.pendingNumber, state.pendingIndex = a.pendingNumber, len(a.pending)
		a.pending = append(a.pending, protocol.SegmentReport{Segment: source.Segment, Log: source.Log, Shard: source.Shard, First: source.First})
	}
	return &a.pending[state.pendingIndex]
}

// setTail ignores tail 0, which is all that a server outside the segment's
// three replicas reports, so the three slots suffice.
func (s *segment) setTail(node cluster.NodeID, tail uint64) {
	for index := range s.tails {
		if slot := &s.tails[index]; tail > 0 && (slot.node == node || slot.node == 0) {
			*slot = replicaTail{node, max(slot.tail, tail)}
			return
		}
	}
}

// getQuorumTail returns the second-highest of the three tails.
func (s *segment) getQuorumTail() uint64 {
	a, b, c := s.tails[0].tail, s.tails[1].tail, s.tails[2].tail
	return max(min(a, b), min(max(a, b), c))
}

// HasReport reports whether TakeReport would return one.
func (a *Aggregator) HasReport() bool { return a.hasProgress }

// TakeReport returns what the resolvers have not been told, or nil. Headers wait
// for the next durable tail: alone, they would double the number of messages.
func (a *Aggregator) TakeReport() *protocol.ReportDurable {
	if !a.hasProgress {
		return nil
	}
	report := &protocol.ReportDurable{Segments: a.pending}
	a.pending, a.pendingHeaderBytes, a.hasProgress = make([]protocol.SegmentReport, 0, len(a.pending)), 0, false
	a.pendingNumber++
	return report
}

// Tick advances the clock, and forgets idle segments.
func (a *Aggregator) Tick(now time.Duration) {
	a.now = now
	if now-a.generationStart >= generationLength {
		a.previous, a.current = a.current, make(map[protocol.SegmentID]*segment, len(a.current))
		a.generationStart, a.hasProgress = now, len(a.pending) > 0
	}
}
