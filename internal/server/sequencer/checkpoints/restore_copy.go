package checkpoints

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// restoreCopy copies what a restore by reference has left in its source. The sweeper waits for it.
// The check that follows it replaces State.Damage, and so ends the hold only if the archive has every object.
type restoreCopy struct {
	archiver              *Archiver
	isRunning, isFinished bool
	// isSourceLost is the result of the last run.
	isSourceLost bool
	task         archive.BackgroundCopy
	retry        retryState
}

func (r *restoreCopy) tick() {
	a := r.archiver
	if r.isFinished && !a.scrubber.isChecking {
		a.scrubber.startCheck()
	}
	if r.isRunning || r.isFinished || a.Now < r.retry.retryAt {
		return
	}
	r.isRunning, r.task.HistoryID, r.task.IsSourceLossAccepted = true, a.State.View.HistoryID, a.State.Damage.IsPermanent
	a.checkpoints.startTask(r.task.Run, func(err error) {
		if r.isRunning, r.isFinished, r.isSourceLost = false, err == nil, errors.Is(err, archive.ErrSourceLost); err != nil {
			a.isVerified = a.isVerified && !errors.Is(err, archive.ErrEmptied)
			a.recordFailure(&r.retry, "the copy of the restored checkpoint failed: "+err.Error())
		} else if r.task.Warning != nil {
			a.Logger.Warn("the copy of the restored checkpoint has ended with a failure", "error", r.task.Warning)
		}
	})
}

// DescribeRestoreCopy returns "" unless the archive is known to need the source of its restore.
func (a *Archiver) DescribeRestoreCopy() string {
	r := &a.restoreCopy
	source := r.task.Source.Load()
	if !a.State.Damage.IsCopyPending || source == nil && r.retry.failure == "" {
		return ""
	} else if source == nil {
		return r.retry.failure
	}
	description := fmt.Sprintf("the copy of the restored checkpoint from %s, which must stay until then: %d of %d MiB",
		*source, r.task.CopiedBytes.Load()>>20, r.task.TotalBytes.Load()>>20)
	if r.retry.failure != "" {
		description += "; earlier, " + r.retry.failure
	}
	if r.isSourceLost {
		description += "; if the source is gone for good, give up what was not copied with `cutlog cluster accept-data-loss " +
			protocol.ArchiveLossName + "`"
	}
	return description
}

func (a *Archiver) describeRestoreWait() string {
	return cmp.Or(a.DescribeRestoreCopy(), a.FindFailure(), "the end of the restore")
}
