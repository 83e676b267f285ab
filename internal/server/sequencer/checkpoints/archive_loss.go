package checkpoints

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

const (
	// reclaimLease is how long one poll of `backup --rebuild` counts.
	reclaimLease = 5 * time.Second
	// claimCheckInterval separates the reads of the archive's claim during an attempt.
	claimCheckInterval = 5 * time.Second
)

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

// checkClaim ends an attempt whose archive is lost, so that the next cycle records the damage.
// An attempt can fail or wait for any time, and its cycle has checked the identity only at the start.
func (a *Archiver) checkClaim() {
	current, historyID := a.attempt, a.State.View.HistoryID
	if current == nil || current.isCheckingClaim || a.Now < max(current.startedAt, current.claimCheckedAt)+claimCheckInterval {
		return
	}
	current.isCheckingClaim = true
	read := func(ctx context.Context, store archive.Store) error { return store.CheckHistory(ctx, historyID) }
	a.checkpoints.startTask(read, func(err error) {
		current.isCheckingClaim, current.claimCheckedAt = false, a.Now
		if a.isCurrent() && a.attempt == current && (archive.IsLoss(err) || archive.IsStorageLoss(err)) {
			a.isVerified = false
		}
	})
}
