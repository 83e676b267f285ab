package checkpoints

import (
	"cmp"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// PollFlush serves protocol.PollFlush. The goal is the position after the head, which only an attempt that began later can reach.
func (a *Archiver) PollFlush(goal uint64) *protocol.Progress {
	progress := &protocol.Progress{Goal: cmp.Or(goal, a.State.LastPosition+1), Position: a.marked.Head.Position}
	switch {
	case a.State.Damage.AffectsLastCheckpoint():
		progress.Failure = a.DescribeDamage()
	case a.isCovered() || progress.Position >= progress.Goal:
	case a.FindFailure() != "":
		progress.Failure = a.FindFailure()
	default:
		a.nextAttempt, progress.WaitsFor = 0, a.DescribeCheckpointWait()
	}
	return progress
}
