package replica

import "github.com/civet-labs/cutlog/internal/protocol"

// ListUncutTails serves protocol.ListUncutTails.
func (r *Replica) ListUncutTails() *protocol.UncutTails {
	report := &protocol.UncutTails{Node: r.Self, Boot: r.Boot}
	for _, s := range r.segments.active {
		// A rewind may have dropped records that this boot has acknowledged.
		if tail := max(s.tail, s.replacedTail); s.isInOwnBoot && s.clampToEnd(tail) > s.Cut {
			report.Tails = append(report.Tails, protocol.SegmentTail{Segment: s.ID, Tail: tail})
		}
	}
	return report
}
