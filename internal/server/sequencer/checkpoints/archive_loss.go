package checkpoints

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// reclaimLease is how long one poll of `backup --rebuild` counts.
const reclaimLease = 5 * time.Second

// reclaimConsent lets a cycle write to an emptied archive. It is valid while its command waits, and for one claim.
type reclaimConsent struct {
	expiresAt time.Duration
	// isSpent means that the archive has had this cluster's claim since the command began.
	isSpent bool
}

// PollRebuild serves protocol.PollRebuild.
func (a *Archiver) PollRebuild(requestedGoal uint64) *protocol.Progress {
	progress := a.PollBackup(requestedGoal)
	if a.reclaim = (reclaimConsent{isSpent: a.reclaim.isSpent && requestedGoal != 0}); !a.reclaim.isSpent && progress.WaitsFor != "" {
		a.reclaim.expiresAt, a.retry.retryAt = a.Now+reclaimLease, min(a.retry.retryAt, a.Now+reclaimLease/2)
	}
	return progress
}

// runIdentityStep is runStep for a task that finds out whether the archive is this cluster's.
// If it is not, or its storage is lost, the state has that damage before the failure is reported.
func (a *Archiver) runIdentityStep(step string, run func(context.Context, archive.Store) error, next func()) {
	a.step = step
	finish := a.makeStepCallback(next)
	a.checkpoints.startTask(run, func(err error) {
		if !a.isCurrent() || !archive.IsStorageLoss(err) {
			finish(err)
			return
		}
		a.isVerified = false
		a.scrubber.requestCheck() // which ends the hold if the objects return
		known, damage := &a.State.Damage, checkpoint.Damage{Description: err.Error(), CorruptFiles: a.State.Damage.CorruptFiles}
		if a.State.Committed.Number == 0 || known.IsCopyPending || known.Description == damage.Description {
			finish(err)
			return
		}
		for _, protected := range a.State.Committed.ListProtected() {
			damage.Points = append(damage.Points, protected.Number)
		}
		a.proposeDamage(damage, func(error) { finish(err) }) // the next cycle repeats a refused proposal
	})
}
