package replica

import (
	"cmp"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// segment is a Replica's state of one segment. Once loaded,
// First-1 <= tail <= submitted.
type segment struct {
	protocol.SegmentState
	// isReplica is false on a server that joined the shard after the segment was opened.
	isReplica bool
	// loaded means that tail accounts for what earlier boots stored.
	loaded bool
	// unverifiedTail is the tail at a rebuild of the record index, until the segment is loaded again.
	unverifiedTail uint64
	// tail is the last flushed record, and submitted the last one given to the storage.
	tail, submitted uint64
	submittedClass  sizeClass
	// buffered holds, by sequence, records that cannot be submitted yet.
	buffered []protocol.Record
	// advancedAt is when tail last moved, and bufferedAt when buffered last became non-empty.
	advancedAt, bufferedAt time.Duration

	// usedAt is the time of the writer's last record or renewal, or of the segment's first round.
	usedAt time.Duration
	// idleIndex is the index in segmentTable.idle, while isIdle.
	isIdle    bool
	idleIndex int

	// refusal is 0 while this boot may acknowledge the segment. It never returns to 0.
	refusal protocol.RefusalReason
	// grant is the verified grant, and writer the connection that last presented it.
	grant              protocol.Grant
	writer             protocol.Address
	acknowledgementDue bool
	seal               *sealRequest

	// unreportedHeaders are those of the records up to tail that no report has carried.
	unreportedHeaders [][]byte
	reportDue         bool

	peerTails [maxPeerCount]peerTail
	// lackedBy has the peers that have responded to a pull without the record after tail.
	lackedBy peerSet
	// overdueTarget is getTarget of the last round. The writer's own copy of a
	// newer record is probably on its way, so that one is not pulled yet.
	overdueTarget uint64
}

// clampToEnd leaves out the records past a known end, which are never published.
func (s *segment) clampToEnd(sequence uint64) uint64 {
	if s.Closed {
		return min(sequence, s.End)
	}
	return sequence
}

// getDurable returns the last record that the sequencers know to be durable.
func (s *segment) getDurable() uint64 {
	if s.Closed {
		return s.End
	}
	return s.Cut
}

// getTarget returns the last record that this replica knows it should hold.
func (s *segment) getTarget() uint64 {
	target := s.getDurable()
	for index := range s.peerTails {
		target = max(target, s.peerTails[index].tail)
	}
	if s.seal != nil {
		target = max(target, s.seal.fillThrough)
	}
	if len(s.buffered) > 0 {
		target = max(target, s.buffered[len(s.buffered)-1].Sequence)
	}
	return s.clampToEnd(target)
}

// markLackedBy withdraws the target of a seal that no peer can supply. It may be a writer's false
// claim, and after a change of leader nothing would correct it. A running recovery sets it again.
func (s *segment) markLackedBy(peer, allPeers peerSet) {
	if s.lackedBy |= peer; s.lackedBy == allPeers && s.seal != nil {
		s.seal.fillThrough = 0
	}
}

func (s *segment) isUncut() bool { return s.loaded && s.clampToEnd(s.tail) > s.Cut }

func (s *segment) isFullyCut() bool { return s.Closed && s.Cut >= s.End }

// isSettled reports whether an open segment is cut and equal on all of peers.
func (s *segment) isSettled(peers peerSet) bool {
	for index := range s.peerTails {
		if peers&(1<<index) != 0 && max(s.peerTails[index].tail, s.First-1) != s.Cut {
			return false
		}
	}
	return s.loaded && s.unverifiedTail == 0 && !s.Closed && s.submitted == s.Cut && s.getTarget() == s.Cut
}

func (s *segment) stopAcknowledging(reason protocol.RefusalReason) {
	if s.refusal == 0 {
		s.refusal = reason
	}
}

// segmentTable has every segment that is not retired. Each one in byID is either in active or in idle.
type segmentTable struct {
	byID   map[protocol.SegmentID]*segment
	active []*segment
	idle   idleSegments
	// unloaded has the segments that wait for a comparison with the disk.
	unloaded []*segment
	// rebuildCount counts the rebuilds of the record index, each of which invalidates the loads in flight.
	rebuildCount int
}

func (t *segmentTable) addSegment(s *segment) {
	if !s.loaded {
		t.unloaded = append(t.unloaded, s)
	}
	t.byID[s.ID], t.active = s, append(t.active, s)
}

// invalidateLoads queues every segment that has records for another comparison with the disk.
func (t *segmentTable) invalidateLoads() {
	t.rebuildCount++
	t.activateAllSegments()
	for _, s := range t.active {
		if s.loaded && s.tail >= s.First {
			if s.unverifiedTail == 0 {
				t.unloaded = append(t.unloaded, s)
			}
			s.unverifiedTail = s.tail
		}
	}
}

// ensureSegment returns the state of a segment, which it creates if necessary.
func (r *Replica) ensureSegment(description *protocol.Segment) *segment {
	if s := r.segments.byID[description.ID]; s != nil {
		r.segments.activateSegment(s)
		return s
	}
	s := &segment{SegmentState: protocol.SegmentState{Segment: *description, Cut: description.First - 1}}
	s.tail, s.submitted = s.Cut, s.Cut
	index := description.FindReplica(r.Self)
	s.isReplica = index >= 0
	switch {
	case r.catalog.isRetired(s.Shard, s.ID):
		s.refusal = protocol.RefusedSealed
	case !s.isReplica || description.Replicas[index].Boot != r.Boot:
		s.refusal = protocol.RefusedRestarted
	default:
		s.loaded = true // it was opened during this boot, so the disk has nothing of it
	}
	r.segments.addSegment(s)
	return s
}

// retireSegment evicts a segment that needs no more work, and reports whether it did.
func (r *Replica) retireSegment(s *segment) bool {
	if !s.isFullyCut() || !s.loaded || s.unverifiedTail > 0 || s.tail < s.End || s.tail != s.submitted || !r.catalog.isListed(s.Shard, s.ID) {
		return false
	}
	r.admission.dropBuffered(s)
	delete(r.segments.byID, s.ID)
	return true
}

// checkSegment is one segment's share of a round.
func (r *Replica) checkSegment(now time.Duration, s *segment) {
	if !s.loaded {
		return
	}
	s.usedAt = cmp.Or(s.usedAt, now)
	if len(s.buffered) > 0 && now-max(s.bufferedAt, s.advancedAt) > bufferTimeout {
		r.admission.dropBuffered(s)
	}
	if s.submitted < s.overdueTarget {
		r.filler.requestFill(s.ID)
	}
	s.overdueTarget = s.getTarget()
}

// HandleIndexRebuild compares every segment with the disk again, retired ones included.
func (r *Replica) HandleIndexRebuild(now time.Duration) {
	r.catalog.restartPaging(r.shard)
	r.segments.invalidateLoads()
	r.finishStep(now)
}

// startLoad reads what the disk holds of the segments in r.segments.unloaded.
func (r *Replica) startLoad() {
	if len(r.segments.unloaded) == 0 || r.roundCounts.loadFailed {
		return
	}
	segments, rebuildCount := r.segments.unloaded, r.segments.rebuildCount
	started := r.Storage.StartRead(func(reader logstore.RecordReader) func(time.Duration) {
		held := make([]logstore.SequenceSet, 0, len(segments))
		for _, s := range segments {
			sequences, err := reader.ListSequences(s.ID) // ID is immutable
			if err != nil {
				break
			}
			held = append(held, sequences)
		}
		return func(now time.Duration) {
			if rebuildCount != r.segments.rebuildCount {
				held = nil
			}
			for index, sequences := range held {
				r.finishLoad(now, segments[index], sequences)
			}
			r.segments.unloaded = append(r.segments.unloaded, segments[len(held):]...)
			r.roundCounts.loadFailed = len(held) < len(segments)
			r.finishStep(now)
		}
	})
	if started {
		r.segments.unloaded = nil
	}
}

// finishLoad treats a missing record below the last one as damage, because a
// replica stores each segment in order.
func (r *Replica) finishLoad(now time.Duration, s *segment, held logstore.SequenceSet) {
	if s.loaded {
		// Later records were flushed after the rebuild began. The first of them makes a lost suffix a gap.
		held.Add(s.unverifiedTail+1, s.unverifiedTail+1)
		s.unverifiedTail = 0
	} else {
		s.loaded, s.advancedAt = true, now
		s.tail = max(s.tail, held.GetLast())
		s.submitted = s.tail
	}
	for _, gap := range held.ListGaps(s.First) {
		r.filler.addDamage(protocol.SegmentRange{Segment: s.ID, First: gap.First, Last: gap.Last})
	}
	r.reporter.queueReport(s)
	r.respondToSeal(s)
	r.fillIfRequired(s)
}
