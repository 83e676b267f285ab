package writer

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// Two replicas that are removed by force during a partition still acknowledge, and their segment is closed without them.
// A log with evidence of that abandons its records, so that it never reports a later writer's outcomes as theirs.

// checkForRemovedReplica runs while an outcome is late. A roll reveals the committed end of the segment, and an ended log cannot roll.
func (l *Log) checkForRemovedReplica(now time.Duration) {
	view := l.client.config.Views.Get()
	isRemoved := func(member protocol.Replica) bool {
		node, _ := view.FindNode(member.Node)
		return node.Removed
	}
	switch {
	case !slices.ContainsFunc(l.segment.Replicas[:], isRemoved):
	case l.phase == appending:
		l.roll(now)
	case l.phase == ended:
		l.Abandon()
	}
}
