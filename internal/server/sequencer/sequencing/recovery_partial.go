package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// With one replica down and another restarted, a segment's end is unknown. A partial attempt still publishes what the two hold.
//
// It makes a restarted replica copy records from a single peer. If that replica has lost its disk, it may have agreed on
// a broken writer's other records with the third, and resolvers or the writer may still present that agreement.
// So the segment is first frozen: from then on, only prefixes that a recovery has compared with the cut are committed.

func (s *state) freezeSegment(store raftstore.Transaction, id protocol.SegmentID) {
	if open := s.segments[id]; open != nil && !open.Closed {
		open.IsFrozen = true
		s.writeSegment(store, open)
		s.writeLog(store, open.log)
	}
}

func (s *segment) mayBeFrozen() bool { return s.IsFrozen || s.leader.isFreezeProposed }

// beginPartialAttempt runs while too few replicas have responded to prove the end.
func (l *leader) beginPartialAttempt(r *recovery) {
	var tails []uint64
	for _, response := range r.responses {
		if response.isReceived {
			tails = append(tails, response.tail.Last)
		}
	}
	switch open := r.segment; {
	case len(tails) < cluster.Quorum || slices.Max(tails) <= open.Cut || l.now-max(r.since, r.respondedAt) < fillTimeout:
	case r.followsFreeze:
		r.phase, r.isPartial, r.fillDeadline = phaseComparing, true, l.now+fillTimeout
	case open.IsFrozen:
		l.startAttempt(r)
	case !open.leader.isFreezeProposed && slices.Min(tails) < slices.Max(tails):
		open.leader.isFreezeProposed = l.propose(&command{kind: commandFreeze, segment: open.ID}, nil) == nil
	}
}

// canCommit reports whether the attempt's end is known to continue every cut, including those in flight.
// A writer's end in flight may belong to another chain, so it must be applied first.
func (r *recovery) canCommit() bool {
	return !r.segment.IsFrozen || r.cut.Last == r.segment.getProposedCut() && r.segment.leader.proposedEndCount == 0
}

// compareWriterEnd reports whether a writer's signed end continues every cut of a frozen segment. One replica that
// holds it in the current attempt shows that. Until then the seals ask for the hash there, and the writer repeats its request.
func (l *leader) compareWriterEnd(frozen *segment, end protocol.Prefix) bool {
	r := l.startRecovery(frozen)
	if r.writerEnd != end.Last {
		r.writerEnd, r.nextRetry = end.Last, l.now
	}
	return r.canCommit() && slices.ContainsFunc(r.responses[:], func(response sealResponse) bool { return response.holdsPrefix(end) })
}

// isEndOnMajority reports whether two members are complete, long enough after the close to know the segment's end.
func (l *leader) isEndOnMajority(closed *segment) bool {
	shard, _ := l.state.view.FindShard(closed.Shard)
	complete := slices.DeleteFunc(shard.Members[:], func(member cluster.NodeID) bool { return !l.isComplete(member) })
	return closed.leader.announcementCount >= slowAnnouncementCount && len(complete) >= cluster.Quorum
}

// probeRequestedTail asks the replicas of a frozen and closed segment whether its requested tail is a prefix of its end.
// A resolver whose header budget is full requests no more until that tail is cut.
func (l *leader) probeRequestedTail(closed *segment) {
	requested := closed.leader.requestedTail.Last
	if !closed.mayBeFrozen() || requested <= closed.Cut || requested >= closed.End {
		return
	}
	// The end is read first: a replica that holds it never overwrites an earlier record.
	seal := &protocol.Seal{Segment: closed.Segment, Cut: closed.GetCutPrefix(), Probes: []uint64{closed.End, requested}}
	for _, server := range l.state.view.ListShardServers(closed.Shard) {
		l.config.Sender.Send(protocol.AddressOf(server), seal)
	}
}

// compareRequestedTail takes a response to probeRequestedTail.
func (l *leader) compareRequestedTail(closed *segment, sealed *protocol.Sealed) {
	var response sealResponse
	response.addMessage(sealed)
	requested := closed.leader.requestedTail
	if requested.Last < closed.End && response.holdsPrefix(closed.GetCommitted()) && response.holdsPrefix(requested) {
		closed.leader.comparedTail = requested
		l.enqueueSegment(closed)
	}
}

// getCuttableTail returns the prefix that the requests for s may commit.
func (s *segment) getCuttableTail() protocol.Prefix {
	switch r := s.leader.recovery; {
	case !s.mayBeFrozen() || s.leader.requestedTail.Last <= s.Cut:
		return s.clampTail(s.leader.requestedTail)
	// A shorter request may belong to another chain, so the end replaces it. But a
	// position whose header no resolver can fetch would stop the outcomes of every agent.
	case s.Closed && (s.leader.requestedTail.Last >= s.End || s.leader.isEndReplicated):
		return s.GetCommitted()
	case s.Closed:
		return s.leader.comparedTail
	case r != nil && r.phase == phaseCutting && r.canCommit():
		return r.end
	}
	return protocol.Prefix{}
}
