package replica

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// idleSegments holds the open segments that are settled. Rounds skip them, so that their cost follows the active writers.
type idleSegments struct {
	list []*segment
	// nextIndex is the position of the cyclic scan that queries them.
	nextIndex int
}

func (i *idleSegments) addSegment(s *segment) {
	s.isIdle, s.idleIndex, i.list = true, len(i.list), append(i.list, s)
}

func (i *idleSegments) removeSegment(s *segment) {
	last := len(i.list) - 1
	i.list[s.idleIndex], i.list[last].idleIndex = i.list[last], s.idleIndex
	s.isIdle, i.list[last], i.list = false, nil, i.list[:last]
}

// appendNextIDs continues the scan by one in idleQueryStride of the segments, but by at most maxCount.
// It runs backwards, so that the segments that are appended meanwhile cannot postpone the older ones for ever.
func (i *idleSegments) appendNextIDs(ids []protocol.SegmentID, maxCount int) []protocol.SegmentID {
	for range min((len(i.list)+idleQueryStride-1)/idleQueryStride, maxCount) {
		i.nextIndex = (min(i.nextIndex, len(i.list)) + len(i.list) - 1) % len(i.list)
		ids = append(ids, i.list[i.nextIndex].ID)
	}
	return ids
}

// deactivateSegment moves a segment for which a round would do nothing to the idle ones, and reports whether it did.
func (t *segmentTable) deactivateSegment(s *segment, peers peerSet) bool {
	if s.refusal == 0 && s.usedAt != 0 && s.isSettled(peers) {
		t.idle.addSegment(s)
	}
	return s.isIdle
}

// activateSegment must accompany every change that may unsettle s.
func (t *segmentTable) activateSegment(s *segment) {
	if s.isIdle {
		t.idle.removeSegment(s)
		t.active = append(t.active, s)
	}
}

func (t *segmentTable) activateAllSegments() {
	for len(t.idle.list) > 0 {
		t.activateSegment(t.idle.list[len(t.idle.list)-1])
	}
}

func (r *Replica) handleRenewal(now time.Duration, from protocol.Address, renewal *protocol.RenewSegment) {
	switch s := r.segments.byID[renewal.Segment]; {
	case s == nil && r.catalog.isRetired(r.shard, renewal.Segment):
		r.acknowledger.sendRefusal(from, renewal.Segment, protocol.RefusedSealed, "")
	case s == nil || s.Agent != renewal.Agent:
	case s.refusal != 0:
		r.acknowledger.sendRefusal(from, s.ID, s.refusal, "")
	default:
		s.usedBy, s.usedAt = from, now
	}
}

func (r *Replica) recordClientMessage(now time.Duration, from protocol.Address) {
	if from.GetNode() == 0 {
		r.clientMessageTimes[from] = now
	}
}

// mayBePaused reports whether a client's connection is open, but has missed two renewals. The kernel of a paused
// process keeps its connections; those of a dead process or machine end, at the latest by TCP's keepalive.
func (r *Replica) mayBePaused(now time.Duration, client protocol.Address) bool {
	messageTime, isConnected := r.clientMessageTimes[client]
	return isConnected && now-messageTime >= r.Limits.AbandonmentTimeout/2
}

// reportAbandoned tells the sequencers which of the queried segments have lost their writers or their ends. It does not know the leader.
func (r *Replica) reportAbandoned(now time.Duration, queried []protocol.SegmentID) {
	for ids := range slices.Chunk(queried, r.Limits.QueryIDs) {
		report := new(protocol.ReportAbandoned)
		for _, id := range ids {
			switch s := r.segments.byID[id]; {
			case s == nil:
			case s.Closed && r.filler.getIntactTail(s) < s.End && s.lackedBy == r.peers.all:
				report.Lost = append(report.Lost, id)
			case !s.Closed && s.usedAt != 0 && now-max(s.usedAt, s.advancedAt) >= r.Limits.AbandonmentTimeout && !r.mayBePaused(now, s.usedBy):
				report.Segments = append(report.Segments, id)
			}
		}
		if len(report.Segments)+len(report.Lost) > 0 {
			for _, sequencer := range r.catalog.sequencers {
				r.Sender.Send(protocol.AddressOf(sequencer), report)
			}
		}
	}
}
