package replica

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// Pulls have 1/pullShareDivisor of the admission limits, however much the writers use: replication goes before saves.
const pullShareDivisor = 8

// pull is the one outstanding PullRecords to a peer.
type pull struct {
	nonce       uint64
	sentAt      time.Duration
	parts       []pullPart
	hasBackfill bool
}

// pullPart is one fill's share of a pull: rangeCount consecutive ranges, of which
// the first damageCount are damage.
type pullPart struct {
	fill                    *fill
	rangeCount, damageCount int
}

func (l *filler) startPulls(now time.Duration) {
	if len(l.fillQueues[0])+len(l.fillQueues[1]) == 0 {
		return
	}
	for offset := range l.peers.members {
		p := &l.peers.members[(l.pullCount+uint64(offset))%uint64(len(l.peers.members))]
		if p.pull == nil && !p.stalled && l.idlePeers&p.getBit() == 0 {
			l.startPull(now, p)
			l.startPulls(now) // the other peer; pullCount has moved
			return
		}
	}
}

// startPull sends p a pull, or else adds p to idlePeers.
func (l *filler) startPull(now time.Duration, p *peer) {
	var ranges []protocol.SegmentRange
	var parts []pullPart
	// A peer takes half of the fills, so that the other one works in parallel.
	partLimit := (len(l.fillQueues[0])+len(l.fillQueues[1]))/2 + 1
	urgentPartCount := 0
	for index := range l.fillQueues {
		if urgentPartCount = len(parts); index > 0 && l.backfillPaidAt > now+backfillBurst {
			break
		}
		l.fillQueues[index] = slices.DeleteFunc(l.fillQueues[index], func(f *fill) bool {
			if len(ranges) >= l.config.Limits.PullRanges || len(parts) == partLimit || f.exhausted&p.getBit() != 0 {
				return false
			}
			if l.isWaitingForSpace(f.segment) {
				f.scheduled = false
				return true
			}
			start := len(ranges)
			ranges = l.appendDamagedRanges(ranges, f)
			damageCount := len(ranges) - start
			ranges = l.appendMissingRange(ranges, f)
			if f.scheduled = len(ranges) > start; f.scheduled {
				parts = append(parts, pullPart{f, len(ranges) - start, damageCount})
			}
			return true
		})
	}
	if len(ranges) == 0 {
		l.idlePeers |= p.getBit()
		return
	}
	l.pullCount++
	// The boot ID keeps a response to an earlier boot from matching.
	p.pull = &pull{l.config.Boot + l.pullCount, now, parts, len(parts) > urgentPartCount}
	l.config.Sender.Send(p.address, &protocol.PullRecords{Nonce: p.pull.nonce, Ranges: ranges})
}

// abortPull gives the fills of p's pull to the other peer.
func (l *filler) abortPull(p *peer) {
	if p.pull == nil {
		return
	}
	for _, part := range p.pull.parts {
		part.fill.scheduled = false
		l.scheduleFill(part.fill)
	}
	p.pull, p.stalled, p.silent = nil, true, true
}

// handlePulledRecords also takes the records of a late response.
func (r *Replica) handlePulledRecords(now time.Duration, from protocol.Address, message *protocol.PulledRecords) {
	p := r.peers.findPeer(from)
	if p == nil {
		return
	}
	previousBytes := r.admission.unflushedBytes
	runs := slices.Clone(message.Runs)
	for index := range runs {
		if run := &runs[index]; !r.diskFull && !r.stopping {
			if r.acceptRepairs(run); !r.acceptContinuation(now, p, run) {
				run.Records = nil // the peer has nothing to give
			}
		}
	}
	r.admission.markPulled(previousBytes)
	if p.pull != nil && p.pull.nonce == message.Nonce {
		parts := p.pull.parts
		if p.pull.hasBackfill {
			r.filler.chargeBackfill(now, runs)
		}
		p.pull, p.pullTimeout = nil, max(minPullTimeout, min(4*(now-p.pull.sentAt), maxPullTimeout))
		r.finishPull(p, parts, runs)
	}
}

func (l *filler) chargeBackfill(now time.Duration, runs []protocol.RecordRun) {
	byteCount := 0
	for _, run := range runs {
		for index := range run.Records {
			byteCount += run.Records[index].GetPayloadSize()
		}
	}
	l.backfillPaidAt = max(l.backfillPaidAt, now) + time.Duration(byteCount)*time.Second/time.Duration(l.config.Limits.BackfillBytesPerSecond)
}

func (r *Replica) acceptRepairs(run *protocol.RecordRun) {
	f := r.filler.fills[run.Segment]
	if f == nil || len(f.unfetched) == 0 || r.segments.byID[run.Segment] == nil && !r.catalog.isRetired(r.shard, run.Segment) {
		return
	}
	if anchor, isKnown := r.filler.findRepairAnchor(f, run.Anchor.Last); !isKnown || anchor != run.Anchor {
		return
	}
	for _, record := range run.Records {
		if record.Sequence <= run.Anchor.Last && f.unfetched.Contains(record.Sequence) {
			f.unfetched.Remove(record.Sequence, record.Sequence)
			r.storeEntry(logstore.Entry{Segment: run.Segment, Record: record})
			r.stalls.copyingRounds = 0
		}
	}
}

// acceptContinuation takes the records above the submitted ones. It returns false if the peer holds other records than this replica.
func (r *Replica) acceptContinuation(now time.Duration, p *peer, run *protocol.RecordRun) bool {
	s := r.segments.byID[run.Segment]
	if s == nil || !s.loaded || !s.acceptsAnyContinuation() && run.Anchor != s.getAnchor() {
		return true
	}
	for _, record := range run.Records {
		switch {
		case record.Sequence <= s.submitted || record.Sequence > run.Anchor.Last && !s.acceptsAnyContinuation():
		case record.Sequence == s.submitted+1 && record.Link.Previous != s.submittedHash:
			s.divergedPeers |= p.getBit()
			return run.Anchor.Hash != 0 && (s.Closed || run.Anchor == s.GetCommitted()) && r.rewindSegment(s, s.verified)
		case r.acceptRecord(now, s, &pendingRecord{Record: record, isPulled: true}):
			r.filler.pulledCount++
			r.stalls.copyingRounds = 0
			if r.isPagingPaused() {
				r.stalls.pagingRounds = 0 // paging waits for these records
			}
		}
	}
	return true
}

func hasRecords(run protocol.RecordRun) bool { return len(run.Records) > 0 }

// finishPull schedules the fills again: those that the response did not reach come first.
func (r *Replica) finishPull(p *peer, parts []pullPart, runs []protocol.RecordRun) {
	servedCount := 0
	for ; servedCount < len(parts) && len(runs) > 0; servedCount++ {
		part := parts[servedCount]
		partRuns := runs[:min(part.rangeCount, len(runs))]
		runs = runs[len(partRuns):]
		if !slices.ContainsFunc(partRuns, hasRecords) {
			part.fill.exhausted |= p.getBit()
			if s := r.segments.byID[part.fill.segment]; s != nil {
				s.markLackedBy(p.getBit(), r.peers.all)
			}
		}
		if part.damageCount > 0 {
			r.recordRepairResponse(p, part.fill, slices.ContainsFunc(partRuns[:min(part.damageCount, len(partRuns))], hasRecords))
		}
	}
	for _, part := range slices.Concat(parts[servedCount:], parts[:servedCount]) {
		part.fill.scheduled = false
		r.filler.scheduleFill(part.fill)
	}
}

func (r *Replica) recordRepairResponse(p *peer, f *fill, supplied bool) {
	if supplied {
		f.unrepairableBy = 0
	} else if f.unrepairableBy&p.getBit() == 0 {
		f.unrepairableBy |= p.getBit()
		r.respondToSeal(r.segments.byID[f.segment])
	}
}
