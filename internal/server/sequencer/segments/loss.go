package segments

import (
	"math/bits"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// LostSegmentCause tells a writer why its agent gets no segment.
const LostSegmentCause = `no log server holds an earlier change of this agent, so later ones cannot be published; ` +
	`use another agent name, and see "Lost saves" in docs/operations.md`

// markLostSegments commits the mark once all members have reported a segment.
// The mark needs no expiry: a segment whose records return is cut, and so leaves the log.
func (s *Sweeper) markLostSegments(from cluster.NodeID, ids []protocol.SegmentID) {
	for _, id := range ids {
		closed := s.State.Segments[id]
		if closed == nil || closed.IsLost || getProgress(closed).isLossProposed {
			continue
		}
		shard, _ := s.State.View.FindShard(closed.Shard)
		if index := slices.Index(shard.Members[:], from); index >= 0 {
			getProgress(closed).lostOn |= 1 << index
		}
		if bits.OnesCount8(getProgress(closed).lostOn) == cluster.ReplicaCount {
			getProgress(closed).isLossProposed = s.Propose(&state.Command{Kind: state.CommandMarkLost, Segment: id}, nil) == nil
		}
	}
}
