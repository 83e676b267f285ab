package sequencing

import (
	"slices"
	"time"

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
}

func (l *leader) handleRequestCut(request *protocol.RequestCut) {
	for _, requested := range request.Tails {
		if live := l.state.segments[requested.Segment]; live != nil {
			if requested.Tail > live.leader.requestedTail.Last {
				live.leader.requestedTail = requested.GetPrefix()
			}
			l.enqueueSegment(live)
		}
	}
}

// getProposedCut returns the segment's cut once all proposed cuts are applied.
func (s *segment) getProposedCut() uint64 { return max(s.Cut, s.clampTail(s.leader.proposedTail).Last) }

func (l *leader) enqueueSegment(live *segment) {
	if live.leader.isQueued || live.clampTail(live.leader.requestedTail).Last <= live.getProposedCut() {
		return
	}
	if len(l.cuts.segments) == 0 {
		l.cuts.since = l.now
	}
	live.leader.isQueued = true
	l.cuts.segments = append(l.cuts.segments, live)
}

// isDue makes cuts self-clocking: the tails that arrive while one commits go
// into the next. A slow commit is overlapped, so that they wait for a flush but
// not also for a round trip. journal/cut-pacing.md has the measurements.
func (q *cutQueue) isDue(now time.Duration) bool {
	return len(q.segments) > 0 && (q.inFlightCount == 0 || q.inFlightCount < maxCutsInFlight && now-q.proposedAt >= overlapInterval)
}

// proposeCut proposes the queued tails if a cut is due, and reports whether it did.
func (l *leader) proposeCut() bool {
	if !l.cuts.isDue(l.now) {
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
			if tail := live.clampTail(live.leader.requestedTail); tail.Last > live.getProposedCut() {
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
