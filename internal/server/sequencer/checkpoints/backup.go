package checkpoints

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// PollBackup serves protocol.PollBackup.
func (a *Archiver) PollBackup(requestedGoal uint64) *protocol.Progress {
	// Even an idle cluster writes a new checkpoint, which proves that the archive still works.
	goal := a.State.LastAttempt + 1
	if requestedGoal != 0 {
		goal = min(goal, requestedGoal)
	} else if a.State.IsUnchanged && a.State.Begun.Number != 0 {
		goal = a.State.Begun.Number
	}
	isDamaged := a.State.Damage.AffectsLastCheckpoint()
	if isDamaged && requestedGoal == 0 {
		a.rebuilder.retryNow() // the operator may have put the objects back
	}
	progress := &protocol.Progress{Goal: goal, Position: a.marked.Head.Position}
	switch backup, found := a.findBackup(goal); {
	case isDamaged && a.rebuilder.hasFailed():
		progress.Failure = a.DescribeDamage()
	case isDamaged:
		a.backupGoal = max(a.backupGoal, goal)
		progress.WaitsFor = a.describeRebuildWait()
	case !found:
		a.backupGoal = max(a.backupGoal, goal)
		progress.WaitsFor = a.DescribeCheckpointWait()
	case a.State.Damage.IsCopyPending:
		progress.WaitsFor = a.describeRestoreWait()
	case a.scrubber.checkedNumber < backup.Number:
		a.scrubber.backupNumber = max(a.scrubber.backupNumber, backup.Number)
		progress.WaitsFor = a.scrubber.describeWait("the check that the archive has every object")
	default:
		progress.Goal, progress.Position = backup.Number, backup.Head.Position
	}
	return progress
}

// findBackup returns the first backup point from the number goal on that is not known to be damaged.
func (a *Archiver) findBackup(goal uint64) (_ checkpoint.RestorePoint, found bool) {
	for _, point := range a.marked.RestorePoints.Points {
		if point.IsBackup && point.Number >= goal && !slices.Contains(a.State.Damage.Points, point.Number) {
			return point, true
		}
	}
	return checkpoint.RestorePoint{}, false
}

func (a *Archiver) isBackupDue(current *checkpointAttempt) bool {
	isIntact := current.isRebuild || !a.State.Damage.AffectsLastCheckpoint()
	return isIntact && !current.isPartial && a.backupGoal != 0 && current.planned.Number >= a.backupGoal
}
