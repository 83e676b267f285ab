package sequencing

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// maxCutEntryCount keeps a cut below about 256 KiB.
	maxCutEntryCount = 16384
	overlapInterval  = 2 * time.Millisecond
	maxCutsInFlight  = 6
)

// cutQueue holds the segments with a requested tail that is not yet proposed.
type cutQueue struct {
	segments []*segment
	// since is the time at which segments last became non-empty.
	since         time.Duration
	inFlightCount int
	proposedAt    time.Duration
	intervals     round.Cache
	// requester is the last resolver that was the first to request a tail.
	requester cluster.NodeID
}

func (l *leader) handleRequestCut(from cluster.NodeID, request *protocol.RequestCut) {
	var retired []protocol.SegmentID
	for _, requested := range request.Tails {
		if live := l.state.segments[requested.Segment]; live != nil {
			if requested.Tail > live.leader.requestedTail.Last {
				live.leader.requestedTail, l.cuts.requester = requested.GetPrefix(), from
			}
			if requested.Tail == live.leader.requestedTail.Last {
				live.leader.requestedAt = l.now
			}
			l.enqueueSegment(live)
		} else if requested.Segment <= l.state.lastSegment {
			retired = append(retired, requested.Segment)
		}
	}
	if len(retired) > 0 {
		l.config.Sender.Send(protocol.AddressOf(from), &protocol.RetiredSegments{Segments: retired, LastNumber: l.state.lastCut})
	}
}

// getProposedCut returns the segment's cut once all proposed cuts are applied.
func (s *segment) getProposedCut() uint64 { return max(s.Cut, s.clampTail(s.leader.proposedTail).Last) }

func (l *leader) enqueueSegment(live *segment) {
	if live.leader.isQueued || live.getCuttableTail().Last <= live.getProposedCut() {
		return
	}
	if len(l.cuts.segments) == 0 {
		l.cuts.since = l.now
	}
	live.leader.isQueued = true
	l.cuts.segments = append(l.cuts.segments, live)
}

// getRequester returns the value of protocol.Cuts.Requester.
func (m *Machine) getRequester() cluster.NodeID {
	if m.leader == nil || !m.leader.cuts.intervals.GetIntervals(m.state.view).HasStandbys() {
		return 0
	}
	return m.leader.cuts.requester
}

// getCutTime returns when the queued tails may be proposed: a round after the last cut. Without rounds, cuts are
// self-clocking. A slow commit is overlapped, so that tails wait for a flush but not also for a round trip (journal/cut-pacing.md).
func (l *leader) getCutTime() (cutTime time.Duration, isPending bool) {
	interval := l.cuts.intervals.GetIntervals(l.state.view).Cut
	if l.cuts.inFlightCount > 0 {
		interval = max(interval, overlapInterval)
	}
	return l.cuts.proposedAt + interval, len(l.cuts.segments) > 0 && l.cuts.inFlightCount < maxCutsInFlight
}

// GetCutDeadline returns when Process must be called for a cut that waits only for its time.
func (m *Machine) GetCutDeadline() (deadline time.Duration, isPending bool) {
	if m.leader != nil {
		deadline, isPending = m.leader.getCutTime()
	}
	return deadline, isPending && deadline > m.now
}

// proposeCut proposes the queued tails if a cut is due, and reports whether it did.
func (l *leader) proposeCut() bool {
	if cutTime, isPending := l.getCutTime(); !isPending || l.now < cutTime {
		return false
	}
	since := l.cuts.since
	tails := l.takeTails()
	if len(tails) == 0 {
		return false
	}
	err := l.propose(&command{kind: commandCut, tails: tails}, func(error) {
		l.cuts.inFlightCount--
		if l.config.ObserveCut != nil {
			l.config.ObserveCut(l.now - since)
		}
	})
	if err != nil {
		for _, tail := range tails {
			live := l.state.segments[tail.Segment]
			live.leader.proposedTail = protocol.Prefix{}
			l.enqueueSegment(live)
		}
		return false
	}
	l.cuts.inFlightCount++
	l.cuts.proposedAt = l.now
	return true
}

// takeTails dequeues the tails of one cut, log by log, so that a segment
// follows its predecessors. A segment whose predecessor is not fully proposed
// keeps its requested tail, and is taken together with the predecessor's end.
func (l *leader) takeTails() []protocol.SegmentTail {
	tails := make([]protocol.SegmentTail, 0, min(len(l.cuts.segments), l.config.Limits.CutEntryCount))
	takenCount := 0
	for _, queued := range l.cuts.segments {
		if len(tails) >= l.config.Limits.CutEntryCount {
			break
		}
		takenCount++
		queued.leader.isQueued = false
		for _, live := range queued.log.live {
			if live != queued && !live.leader.isQueued && l.now-live.leader.requestedAt >= round.Lease {
				live.leader.requestedTail = protocol.Prefix{} // the resolvers that held its headers may have restarted
			}
			if tail := live.getCuttableTail(); tail.Last > live.getProposedCut() {
				live.leader.proposedTail = tail
				tails = append(tails, protocol.SegmentTail{Segment: live.ID, Tail: tail.Last, Hash: tail.Hash})
			}
			if live.Closed && live.getProposedCut() < live.End {
				break
			}
		}
	}
	l.cuts.segments = slices.Delete(l.cuts.segments, 0, takenCount)
	return tails
}
