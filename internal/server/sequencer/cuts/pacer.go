// Package cuts paces the cuts that the leader proposes, and feeds the applied ones to the resolvers.
package cuts

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	overlapInterval = 2 * time.Millisecond
	maxCutsInFlight = 6
)

// Pacer turns the resolvers' requests into cut commands.
type Pacer struct {
	*controller.Term
	// getCuttableTail returns the part of a segment's requested tail that may be committed.
	getCuttableTail func(*state.Segment) protocol.Prefix
	observeCut      func(lag time.Duration)

	// segments have a requested tail that is not yet proposed.
	segments []*state.Segment
	// queuedAt is the time at which segments last became non-empty.
	queuedAt      time.Duration
	inFlightCount int
	proposedAt    time.Duration
	intervals     round.Cache
	batch         batchTracker
	// requester is the last resolver that was the first to request a tail.
	requester cluster.NodeID
}

// pacing is the soft state about one live segment.
type pacing struct {
	// requestedTail is the highest tail that a resolver has asked to cut, and proposedTail the highest in a proposed cut.
	requestedTail, proposedTail protocol.Prefix
	// requestedAt is the time of a resolver's last request.
	requestedAt time.Duration
	isQueued    bool
}

func getPacing(s *state.Segment) *pacing {
	if s.CutProgress == nil {
		s.CutProgress = new(pacing)
	}
	return s.CutProgress.(*pacing)
}

// NewPacer drops the soft state of earlier terms. observeCut, which may be nil, receives the time from a request to its applied cut.
func NewPacer(current *controller.Term, getCuttableTail func(*state.Segment) protocol.Prefix, observeCut func(lag time.Duration)) *Pacer {
	for _, live := range current.State.LiveSegments {
		live.CutProgress = nil
	}
	return &Pacer{Term: current, getCuttableTail: getCuttableTail, observeCut: observeCut, batch: newBatchTracker()}
}

// GetRequestedTail returns the highest tail of s that a resolver has asked to cut in this term.
func GetRequestedTail(s *state.Segment) protocol.Prefix { return getPacing(s).requestedTail }

// HandleRequestCut queues the requested tails, and tells the resolver which segments are no longer live.
func (p *Pacer) HandleRequestCut(from cluster.NodeID, request *protocol.RequestCut) {
	var retired []protocol.SegmentID
	for _, requested := range request.Tails {
		if live := p.State.Segments[requested.Segment]; live != nil {
			if requested.Tail > getPacing(live).requestedTail.Last {
				getPacing(live).requestedTail, p.requester = requested.GetPrefix(), from
			}
			if requested.Tail == getPacing(live).requestedTail.Last {
				getPacing(live).requestedAt = p.Now
			}
			p.EnqueueSegment(live)
		} else if requested.Segment <= p.State.LastSegment {
			retired = append(retired, requested.Segment)
		}
	}
	if len(retired) > 0 {
		p.Sender.Send(protocol.AddressOf(from), &protocol.RetiredSegments{Segments: retired, LastNumber: p.State.LastCut})
	}
}

// GetProposedCut returns the segment's cut once all proposed cuts are applied.
func GetProposedCut(s *state.Segment) uint64 {
	return max(s.Cut, s.ClampTail(getPacing(s).proposedTail).Last)
}

// EnqueueSegment adds live to the next cut, if it has a cuttable tail that is not proposed.
func (p *Pacer) EnqueueSegment(live *state.Segment) {
	if getPacing(live).isQueued || p.getCuttableTail(live).Last <= GetProposedCut(live) {
		return
	}
	if len(p.segments) == 0 {
		p.queuedAt = p.Now
	}
	getPacing(live).isQueued = true
	p.segments = append(p.segments, live)
	p.batch.addTail(live.Shard)
}

// GetRequester returns the value of protocol.Cuts.Requester.
func (p *Pacer) GetRequester() cluster.NodeID {
	if !p.intervals.GetIntervals(p.State.View).HasStandbys() {
		return 0
	}
	return p.requester
}

// GetCutTime returns when the queued tails may be proposed: a round after the last cut, or later while a busy shard has not reported.
// Without rounds, cuts are self-clocking. A slow commit is overlapped, so that
// tails wait for a flush but not also for a round trip (journal/cut-pacing.md).
func (p *Pacer) GetCutTime() (cutTime time.Duration, isPending bool) {
	interval := p.intervals.GetIntervals(p.State.View).Cut
	if interval > 0 && !p.batch.isComplete() && len(p.segments) < p.Limits.CutEntryCount {
		interval = round.BatchTimeout
	}
	if p.inFlightCount > 0 {
		interval = max(interval, overlapInterval)
	}
	return p.proposedAt + interval, len(p.segments) > 0 && p.inFlightCount < maxCutsInFlight
}

// ExpectsCut reports whether the load makes another cut likely within round.BatchTimeout.
func (p *Pacer) ExpectsCut() bool { return p.batch.isBusy && p.Now < p.proposedAt+round.BatchTimeout }

// ProposeCut proposes the queued tails if a cut is due, and reports whether it did.
func (p *Pacer) ProposeCut() bool {
	if cutTime, isPending := p.GetCutTime(); !isPending || p.Now < cutTime {
		return false
	}
	queuedAt := p.queuedAt
	tails := p.takeTails()
	if len(tails) == 0 {
		return false
	}
	err := p.Propose(&state.Command{Kind: state.CommandCut, Tails: tails}, func(error) {
		p.inFlightCount--
		if p.observeCut != nil {
			p.observeCut(p.Now - queuedAt)
		}
	})
	if err != nil {
		for _, tail := range tails {
			live := p.State.Segments[tail.Segment]
			getPacing(live).proposedTail = protocol.Prefix{}
			p.EnqueueSegment(live)
		}
		return false
	}
	p.inFlightCount++
	p.proposedAt = p.Now
	p.batch.startBatch()
	return true
}

// takeTails dequeues the tails of one cut, log by log, so that a segment
// follows its predecessors. A segment whose predecessor is not fully proposed
// keeps its requested tail, and is taken together with the predecessor's end.
func (p *Pacer) takeTails() []protocol.SegmentTail {
	tails := make([]protocol.SegmentTail, 0, min(len(p.segments), p.Limits.CutEntryCount))
	takenCount := 0
	for _, queued := range p.segments {
		if len(tails) >= p.Limits.CutEntryCount {
			break
		}
		takenCount++
		getPacing(queued).isQueued = false
		for _, live := range queued.AgentLog.Live {
			if live != queued && !getPacing(live).isQueued && p.Now-getPacing(live).requestedAt >= round.Lease {
				getPacing(live).requestedTail = protocol.Prefix{} // the resolvers that held its headers may have restarted
			}
			if tail := p.getCuttableTail(live); tail.Last > GetProposedCut(live) {
				getPacing(live).proposedTail = tail
				tails = append(tails, protocol.SegmentTail{Segment: live.ID, Tail: tail.Last, Hash: tail.Hash})
			}
			if live.Closed && GetProposedCut(live) < live.End {
				break
			}
		}
	}
	p.segments = slices.Delete(p.segments, 0, takenCount)
	return tails
}
