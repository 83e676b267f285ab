package sequencing

import (
	"math/bits"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const lostSegmentCause = `no log server holds an earlier change of this agent, so later ones cannot be published; ` +
	`use another agent name, and see "Lost saves" in docs/operations.md`

// markLostSegments needs no expiry: a segment whose records return is cut, and so leaves the log.
func (l *leader) markLostSegments(from cluster.NodeID, ids []protocol.SegmentID) {
	for _, id := range ids {
		if closed := l.state.segments[id]; closed != nil {
			shard, _ := l.state.view.FindShard(closed.Shard)
			if index := slices.Index(shard.Members[:], from); index >= 0 {
				closed.leader.lostOn |= 1 << index
			}
		}
	}
}

// hasLostSegment reports whether the log must have no open segment, because its records could not be published.
func (l *agentLog) hasLostSegment() bool {
	return slices.ContainsFunc(l.live, func(live *segment) bool { return bits.OnesCount8(live.leader.lostOn) == cluster.ReplicaCount })
}
