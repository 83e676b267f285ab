package segments

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/cuts"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

func mayBeFrozen(s *state.Segment) bool { return s.IsFrozen || getProgress(s).isFreezeProposed }

// beginPartialAttempt runs while too few replicas have responded to prove the end.
func (c *Recoverer) beginPartialAttempt(r *recovery) {
	var tails []uint64
	for _, response := range r.responses {
		if response.isReceived {
			tails = append(tails, response.tail.Last)
		}
	}
	switch open := r.segment; {
	case len(tails) < cluster.Quorum || slices.Max(tails) <= open.Cut || c.Now-max(r.since, r.respondedAt) < FillTimeout:
	case r.followsFreeze:
		r.phase, r.isPartial, r.fillDeadline = phaseComparing, true, c.Now+FillTimeout
	case open.IsFrozen:
		c.startAttempt(r)
	case !getProgress(open).isFreezeProposed && slices.Min(tails) < slices.Max(tails):
		getProgress(open).isFreezeProposed = c.Propose(&state.Command{Kind: state.CommandFreeze, Segment: open.ID}, nil) == nil
	}
}

// canCommit reports whether the attempt's end is known to continue every cut, including those in flight.
// A writer's end in flight may belong to another chain, so it must be applied first.
func (r *recovery) canCommit() bool {
	return !r.segment.IsFrozen || r.cut.Last == cuts.GetProposedCut(r.segment) && getProgress(r.segment).proposedEndCount == 0
}

// compareWriterEnd reports whether a writer's signed end continues every cut of a frozen segment. One replica that
// holds it in the current attempt shows that. Until then the seals ask for the hash there, and the writer repeats its request.
func (c *Recoverer) compareWriterEnd(frozen *state.Segment, end protocol.Prefix) bool {
	r := c.StartRecovery(frozen)
	if r.writerEnd != end.Last {
		r.writerEnd, r.nextRetry = end.Last, c.Now
	}
	return r.canCommit() && slices.ContainsFunc(r.responses[:], func(response sealResponse) bool { return response.holdsPrefix(end) })
}

// isEndOnMajority reports whether two members are complete, long enough after the close to know the segment's end.
func (c *Recoverer) isEndOnMajority(closed *state.Segment) bool {
	shard, _ := c.State.View.FindShard(closed.Shard)
	complete := slices.DeleteFunc(shard.Members[:], func(member cluster.NodeID) bool { return !c.Peers.IsComplete(member) })
	return getProgress(closed).announcementCount >= slowAnnouncementCount && len(complete) >= cluster.Quorum
}

// probeRequestedTail asks the replicas of a frozen and closed segment whether its requested tail is a prefix of its end.
// A resolver whose header budget is full requests no more until that tail is cut.
func (c *Recoverer) probeRequestedTail(closed *state.Segment) {
	requested := cuts.GetRequestedTail(closed).Last
	if !mayBeFrozen(closed) || requested <= closed.Cut || requested >= closed.End {
		return
	}
	// The end is read first: a replica that holds it never overwrites an earlier record.
	seal := &protocol.Seal{Segment: closed.Segment, Cut: closed.GetCutPrefix(), Probes: []uint64{closed.End, requested}}
	for _, server := range c.State.View.ListShardServers(closed.Shard) {
		c.Sender.Send(protocol.AddressOf(server), seal)
	}
}

// compareRequestedTail takes a response to probeRequestedTail.
func (c *Recoverer) compareRequestedTail(closed *state.Segment, sealed *protocol.Sealed) {
	var response sealResponse
	response.addMessage(sealed)
	requested := cuts.GetRequestedTail(closed)
	if requested.Last < closed.End && response.holdsPrefix(closed.GetCommitted()) && response.holdsPrefix(requested) {
		getProgress(closed).comparedTail = requested
		c.pacer.EnqueueSegment(closed)
	}
}

// GetCuttableTail returns the prefix that the requests for s may commit.
func GetCuttableTail(s *state.Segment) protocol.Prefix {
	switch {
	case !mayBeFrozen(s) || cuts.GetRequestedTail(s).Last <= s.Cut:
		return s.ClampTail(cuts.GetRequestedTail(s))
	// A shorter request may belong to another chain, so the end replaces it. But a
	// position whose header no resolver can fetch would stop the outcomes of every agent.
	case s.Closed && (cuts.GetRequestedTail(s).Last >= s.End || getProgress(s).isEndReplicated):
		return s.GetCommitted()
	case s.Closed:
		return getProgress(s).comparedTail
	}
	return GetPartialEnd(s)
}

// GetPartialEnd returns the prefix that a partial attempt has compared and copied to a majority, while that may be cut.
// Otherwise it is empty.
func GetPartialEnd(open *state.Segment) protocol.Prefix {
	if r := getProgress(open).recovery; r != nil && r.phase == phaseCutting && r.canCommit() {
		return r.end
	}
	return protocol.Prefix{}
}
