package logserver

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// fill is the work of fetching one segment's missing and damaged records from
// the peers. It also exists for a retired segment, to repair it.
type fill struct {
	segment protocol.SegmentID
	// damaged records stay until their new copy is flushed; unfetched, until it arrives.
	damaged, unfetched logstore.SequenceSet
	// unrepairableBy has the peers that lacked the damaged records when last asked.
	unrepairableBy peerSet
	// exhausted has the peers that had nothing to give in this round.
	exhausted peerSet
	// scheduled means that the fill is in a queue or in a pull.
	scheduled bool
}

// filler schedules fills.
type filler struct {
	fills    map[protocol.SegmentID]*fill
	fillList []*fill
	// fillQueues has the fills that saves or cuts may wait for, then backfill and repair of history.
	fillQueues [2][]*fill
	// idlePeers has the peers that can serve nothing in fillQueues.
	idlePeers peerSet
	pullCount uint64

	pulledCount, damagedCount, repairedCount uint64
}

// fillIfRequired starts a fill without the usual round of delay if the records
// cannot be on their way from the writer.
func (r *Replica) fillIfRequired(s *segment) {
	if s.loaded && s.refusal != 0 && s.submitted < s.getTarget() {
		r.requestFill(s.ID)
	}
}

func (r *Replica) requestFill(id protocol.SegmentID) *fill {
	f := r.fills[id]
	if f == nil {
		f = &fill{segment: id}
		r.fills[id], r.fillList = f, append(r.fillList, f)
	}
	f.exhausted = 0
	r.scheduleFill(f)
	return f
}

func (r *Replica) scheduleFill(f *fill) {
	if f.scheduled || f.exhausted == r.allPeers {
		return
	}
	queue := &r.fillQueues[0]
	if s := r.segments[f.segment]; s == nil || s.isFullyCut() {
		queue = &r.fillQueues[1]
	}
	f.scheduled, *queue, r.idlePeers = true, append(*queue, f), 0
}

// restartFills is the fills' share of a round. It appends to queried the
// retired segments with damage, which may lie past their end.
func (r *Replica) restartFills(now time.Duration, queried []protocol.SegmentID) []protocol.SegmentID {
	for index := range r.peers {
		if p := &r.peers[index]; p.pull != nil && now-p.pull.sentAt >= p.pullTimeout {
			p.pullTimeout = min(2*p.pullTimeout, maxPullTimeout)
			r.abortPull(p)
		}
	}
	r.idlePeers = 0
	r.fillList = slices.DeleteFunc(r.fillList, func(f *fill) bool {
		if len(f.damaged) == 0 && !f.scheduled {
			delete(r.fills, f.segment)
			return true
		}
		if f.exhausted = 0; len(f.damaged) > 0 {
			r.scheduleFill(f)
			r.roundCounts.damagedCount++
			if r.segments[f.segment] == nil && r.roundNumber%idleRounds == 0 {
				queried = append(queried, f.segment)
			}
		}
		return false
	})
	return queried
}

// appendMissingRanges appends the damaged ranges of a fill, then the gap after the submitted records.
func (r *Replica) appendMissingRanges(ranges []protocol.SegmentRange, f *fill) []protocol.SegmentRange {
	for _, interval := range f.unfetched[:min(len(f.unfetched), r.Limits.DamageRanges)] {
		ranges = append(ranges, protocol.SegmentRange{Segment: f.segment, First: interval.First, Last: interval.Last})
	}
	s := r.segments[f.segment]
	if s == nil || !s.loaded {
		return ranges
	}
	last := s.getTarget()
	if len(s.buffered) > 0 {
		last = min(last, s.buffered[0].Sequence-1)
	}
	if s.submitted < last {
		ranges = append(ranges, protocol.SegmentRange{Segment: s.ID, First: s.submitted + 1, Last: last})
	}
	return ranges
}

// HandleDamage takes records that the storage holds but cannot read.
func (r *Replica) HandleDamage(now time.Duration, records protocol.SegmentRange) {
	r.addDamage(records)
	r.finishStep(now)
}

func (r *Replica) addDamage(records protocol.SegmentRange) {
	if s := r.segments[records.Segment]; s != nil {
		records.Last = s.clampToEnd(records.Last)
	}
	if f := r.fills[records.Segment]; records.First > records.Last || f != nil && records.First == records.Last && f.damaged.Contains(records.First) {
		return
	}
	f := r.requestFill(records.Segment)
	f.damaged.Add(records.First, records.Last)
	f.unfetched.Add(records.First, records.Last)
	f.unrepairableBy = 0
	r.damagedCount += records.Last - records.First + 1
}

func (r *Replica) discardDamageAbove(id protocol.SegmentID, end uint64) {
	if f := r.fills[id]; f != nil {
		f.damaged.Remove(end+1, math.MaxUint64)
		f.unfetched.Remove(end+1, math.MaxUint64)
	}
}

func (r *Replica) finishRepair(id protocol.SegmentID, sequence uint64, failed bool) {
	f := r.fills[id]
	if f == nil || !f.damaged.Contains(sequence) {
		return
	}
	if failed {
		f.unfetched.Add(sequence, sequence)
		return
	}
	r.repairedCount++
	f.unfetched.Remove(sequence, sequence)
	if f.damaged.Remove(sequence, sequence); len(f.damaged) == 0 {
		r.answerSeal(r.segments[id])
	}
}

// getIntactTail returns the tail, or less if a record above the cut is damaged.
func (r *Replica) getIntactTail(s *segment) uint64 {
	if f := r.fills[s.ID]; f != nil {
		for _, interval := range f.damaged {
			if interval.Last > s.Cut {
				return min(s.tail, max(interval.First-1, s.Cut))
			}
		}
	}
	return s.tail
}
