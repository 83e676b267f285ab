// Package aggregation is the state machine of aggregators, and of resolvers that do their work.
package aggregation

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxPendingHeaderBytes bounds one report. Resolvers fetch what it omits.
const maxPendingHeaderBytes = 32 << 20

type replicaTail struct {
	node cluster.NodeID
	// window ends at the tail, and has no hash at or below the durable sequence.
	window protocol.HashWindow
}

type segment struct {
	tails   [cluster.ReplicaCount]replicaTail
	durable protocol.Prefix
	// nextRepeat is the earliest time to forward a repeated tail again.
	nextRepeat time.Duration
	// headersThrough is the highest sequence whose header was forwarded, and headersHash the running hash there.
	headersThrough uint64
	headersHash    change.RunningHash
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
	reported := protocol.HashWindow{Last: report.GetLast(), Hashes: []change.RunningHash{report.Hash}}
	if report.HasLastHash() {
		reported.Hashes = report.Hashes
	}
	agreed := max(report.Durable, state.findAgreement(from, &reported))
	hash, _ := reported.FindHash(agreed)
	hasAdvanced := agreed > state.durable.Last
	if hasAdvanced {
		state.durable = protocol.Prefix{Last: agreed, Hash: hash}
	}
	if report.Tail > state.durable.Last {
		state.setTail(from, &reported)
	}
	if repeated = repeated && a.now >= state.nextRepeat; repeated {
		state.nextRepeat = a.now + 2*round.HedgeDelay // a little under a log server's interval, which merges the members' repeats
	}
	if state.durable.Last >= report.First && (hasAdvanced || repeated) {
		a.updatePendingReport(state, report)
	}
	a.addHeaders(state, report, agreed)
}

// addHeaders forwards the report's headers through agreed. A later one comes again with the replica that makes it durable.
// So no resolver gets a header that only one replica holds.
func (a *Aggregator) addHeaders(state *segment, report *protocol.SegmentReport, agreed uint64) {
	first, limit := max(report.HeadersFirst, state.headersThrough+1), min(report.HeadersFirst+uint64(len(report.Headers)), agreed+1)
	if first >= limit || a.pendingHeaderBytes >= maxPendingHeaderBytes {
		return
	}
	// The capacities are clipped so that a later append cannot write into report.
	start, end := first-report.HeadersFirst, limit-report.HeadersFirst
	if start > 0 && report.Hashes[start-1] != state.headersHash {
		return // a recovery has replaced a broken writer's records
	}
	headers, hashes := report.Headers[start:end:end], report.Hashes[start:end:end]
	switch pending := a.updatePendingReport(state, report); {
	case len(pending.Headers) == 0:
		pending.HeadersFirst, pending.Headers, pending.Hashes = first, headers, hashes
	case pending.HeadersFirst+uint64(len(pending.Headers)) == first:
		pending.Headers, pending.Hashes = append(pending.Headers, headers...), append(pending.Hashes, hashes...)
	default:
		return // a report holds one gap-free run of a segment's headers
	}
	state.headersThrough, state.headersHash = limit-1, hashes[len(hashes)-1]
	for _, header := range headers {
		a.pendingHeaderBytes += len(header)
	}
}

func (a *Aggregator) updatePendingReport(state *segment, source *protocol.SegmentReport) *protocol.SegmentReport {
	if state.pendingNumber != a.pendingNumber {
		state.pendingNumber, state.pendingIndex = a.pendingNumber, len(a.pending)
		a.pending = append(a.pending, protocol.SegmentReport{Segment: source.Segment, Log: source.Log, Shard: source.Shard, First: source.First})
	}
	pending := &a.pending[state.pendingIndex]
	pending.Durable, pending.Hash = state.durable.Last, state.durable.Hash
	return pending
}

// setTail stores a tail above the durable one. Only a segment's three replicas report a tail, so three elements suffice.
func (s *segment) setTail(node cluster.NodeID, reported *protocol.HashWindow) {
	index := slices.IndexFunc(s.tails[:], func(tail replicaTail) bool { return tail.node == node || tail.node == 0 })
	if index < 0 {
		return
	}
	s.tails[index].node = node
	window := &s.tails[index].window
	if reported.Last < window.Last || reported.Last == window.Last && len(reported.Hashes) < len(window.Hashes) {
		return
	}
	if first := reported.GetFirst(); first != window.Last+1 {
		window.Last, window.Hashes = first-1, window.Hashes[:0]
	}
	window.AppendHashes(reported.Hashes...)
	window.DropBefore(s.durable.Last + 1)
}

// findAgreement returns the highest sequence at which node is known to agree with another replica, or 0.
func (s *segment) findAgreement(node cluster.NodeID, reported *protocol.HashWindow) (agreed uint64) {
	if hash, isKnown := reported.FindHash(s.durable.Last); isKnown && hash == s.durable.Hash {
		agreed = s.durable.Last
	}
	for index := range s.tails {
		other := &s.tails[index]
		for sequence := min(reported.Last, other.window.Last); other.node != node && sequence > max(agreed, s.durable.Last); sequence-- {
			hash, isKnown := reported.FindHash(sequence)
			otherHash, isOtherKnown := other.window.FindHash(sequence)
			if !isKnown || !isOtherKnown {
				break
			}
			if hash == otherHash {
				agreed = sequence
			}
		}
	}
	return agreed
}

// HasReport reports whether TakeReport would return one.
func (a *Aggregator) HasReport() bool { return len(a.pending) > 0 }

// TakeReport returns what the resolvers have not been told, or nil.
func (a *Aggregator) TakeReport() *protocol.ReportDurable {
	if !a.HasReport() {
		return nil
	}
	report := &protocol.ReportDurable{Segments: a.pending}
	a.pending, a.pendingHeaderBytes = make([]protocol.SegmentReport, 0, len(a.pending)), 0
	a.pendingNumber++
	return report
}

// Tick advances the clock, and forgets a segment after one to two generations without a report.
func (a *Aggregator) Tick(now time.Duration) {
	a.now = now
	if now-a.generationStart >= round.Retention {
		a.previous, a.current = a.current, make(map[protocol.SegmentID]*segment, len(a.current))
		a.generationStart = now
	}
}
