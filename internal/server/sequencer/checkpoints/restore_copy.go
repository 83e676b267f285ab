package checkpoints

import (
	"cmp"
	"fmt"

	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// restoreCopy copies what a restore by reference has left in its source. The sweeper and the scrubber wait for it.
type restoreCopy struct {
	archiver  *Archiver
	isRunning bool
	task      archive.BackgroundCopy
	retry     retryState
}

func (r *restoreCopy) tick() {
	a := r.archiver
	if r.isRunning || a.Now < r.retry.retryAt {
		return
	}
	r.isRunning = true
	finish := func(err error) {
		if r.isRunning = false; err != nil {
			a.recordFailure(&r.retry, "the copy of the restored checkpoint failed: "+err.Error())
		}
	}
	a.checkpoints.startTask(r.task.Run, func(err error) {
		if err == nil && a.isCurrent() {
			if r.task.Warning != nil {
				a.Logger.Warn("the copy of the restored checkpoint has ended with a failure", "error", r.task.Warning)
			}
			if err = a.Propose(&state.Command{Kind: state.CommandRecordDamage}, finish); err == nil {
				return
			}
		}
		finish(err)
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
	return description
}

func (a *Archiver) describeRestoreWait() string {
	return cmp.Or(a.DescribeRestoreCopy(), a.FindFailure(), "the end of the restore")
}
