package sequencing

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

const lostSegmentCause = `no log server holds an earlier change of this agent, so later ones cannot be published; ` +
	`use another agent name, and see "Lost saves" in docs/operations.md`

const lossConsentWait = "to be removed with --force --accept-data-loss"

// markLostSegments commits the mark once all members have reported a segment.
// The mark needs no expiry: a segment whose records return is cut, and so leaves the log.
func (l *leader) markLostSegments(from cluster.NodeID, ids []protocol.SegmentID) {
	for _, id := range ids {
		closed := l.state.segments[id]
		if closed == nil || closed.IsLost || closed.leader.isLossProposed {
			continue
		}
		shard, _ := l.state.view.FindShard(closed.Shard)
		if index := slices.Index(shard.Members[:], from); index >= 0 {
			closed.leader.lostOn |= 1 << index
		}
		if bits.OnesCount8(closed.leader.lostOn) == cluster.ReplicaCount {
			closed.leader.isLossProposed = l.propose(&command{kind: commandMarkLost, segment: id}, nil) == nil
		}
	}
}

func (s *state) markSegmentLost(store raftstore.Transaction, id protocol.SegmentID) {
	if closed := s.segments[id]; closed != nil && closed.Closed {
		closed.IsLost = true
		s.storeClosedSegment(store, closed)
	}
}

// findLostSegment returns the log's first live segment that is marked as lost, or nil.
func (l *agentLog) findLostSegment() *segment {
	for _, live := range l.live {
		if live.IsLost {
			return live
		}
	}
	return nil
}

// hasLostSegment reports whether the log must have no open segment, because its records could not be published.
func (l *agentLog) hasLostSegment() bool { return l.findLostSegment() != nil }

// describeLossWait returns "" if a drain may leave out the records that the proofs of members, which must all exist, list as lost.
// The mark alone does not suffice, because a holder may have returned: every server must lack the same uncut ends.
// And the draining one must hold no other uncut record of those segments, because its copy may be the last.
func (l *leader) describeLossWait(drain cluster.Drain, members []cluster.NodeID) string {
	round := l.getProofRound(drain.Node)
	lost := round.proofs[members[0]].Lost
	isDifferent := func(server cluster.NodeID) bool { return !slices.Equal(round.proofs[server].Lost, lost) }
	isOutdated := func(cut protocol.SegmentTail) bool {
		live := l.state.segments[cut.Segment]
		return live == nil || live.getProposedCut() != cut.Tail
	}
	switch proof := round.proofs[drain.Node]; {
	case slices.ContainsFunc(members, isDifferent) || slices.ContainsFunc(lost, isOutdated):
		return "the members to copy lost saves that have returned"
	case len(lost) == 0:
	case l.isDown(drain.Node):
		return l.getNodeName(drain.Node) + " to start, because it may hold the lost saves, or " + lossConsentWait
	case proof == nil || proof.Nonce != round.nonce || proof.Boot != l.getPeer(drain.Node).boot || isDifferent(drain.Node):
		return l.getNodeName(drain.Node) + " to supply the lost saves, or to prove that it lacks them"
	case proof.UncutRecords > 0:
		return fmt.Sprintf("%s, which holds %d unpublished saves of blocked agents, to be stopped and %s",
			l.getNodeName(drain.Node), proof.UncutRecords, lossConsentWait)
	}
	return ""
}
