package checkpoints

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxRetryShift limits the delay after a failure to 6.4 s.
	maxRetryShift = 6
	// After suspectFailureCount failures of a step, the cause may be a lost object.
	suspectFailureCount = 3
)

// ErrBehindArchive stops a leader whose Raft log has lost a checkpoint that the archive proves to be committed.
var ErrBehindArchive = errors.New("the sequencers' state is older than the archive")

// Archiver is the leader's soft state about one archive. It runs one cycle at a time: verify the archive, write a missing marker,
// and if a checkpoint is due, run an attempt and write its marker. The sweeper and the scrubber run beside the cycles.
type Archiver struct {
	*controller.Term
	checkpoints *Controller
	url         string

	// step describes what the cycle waits for. It is empty between cycles.
	step    string
	attempt *checkpointAttempt
	// isVerified means that a cycle of this term has compared the archive with the state. An attempt ends when it is cleared.
	isVerified bool
	// marked is the last checkpoint that this term has seen committed, at markedAt.
	marked   checkpoint.Marker
	markedAt time.Duration
	// catalog is the last that an attempt has read.
	catalog *checkpoint.Catalog
	// backupGoal is the highest checkpoint number that a backup waits for, or 0.
	backupGoal  uint64
	reclaim     reclaimConsent
	nextAttempt time.Duration
	// marked has every change from before coveredAt.
	coveredAt time.Duration
	retry     retryState
	// maintenanceRetry spaces the attempts that only a failed collection or rewrite needs.
	maintenanceRetry retryState
	// unconfirmed is zero if two resolvers named the last head.
	unconfirmed unconfirmedHead

	sweeper      sweeper
	scrubber     scrubber
	rebuilder    rebuilder
	restoreCopy  restoreCopy
	claimMonitor claimMonitor
}

func newArchiver(c *Controller) *Archiver {
	a := &Archiver{Term: c.Term, checkpoints: c, url: c.State.View.ArchiveURL, catalog: new(checkpoint.Catalog)}
	a.coveredAt = c.CheckpointLag.Since
	a.sweeper.archiver, a.scrubber.archiver, a.rebuilder.archiver, a.restoreCopy.archiver, a.claimMonitor.archiver = a, a, a, a, a
	return a
}

// retryState spaces the repetitions of a step that fails. The zero value follows a success.
type retryState struct {
	failure      string
	failureCount int
	retryAt      time.Duration
}

func (a *Archiver) recordFailure(retry *retryState, failure string) {
	if retry.failureCount == 0 {
		a.Logger.Warn("a step of a checkpoint failed, and will be repeated", "error", failure)
	}
	retry.failure, retry.retryAt = failure, a.Now+round.RenewInterval<<min(retry.failureCount, maxRetryShift)
	if retry.failureCount++; retry.failureCount == suspectFailureCount && retry != &a.scrubber.retry {
		a.scrubber.suspectDamage()
	}
	a.Totals.CheckpointFailures++
}

// isCurrent is false after a change of the leader or of the archive. Every callback checks it.
func (a *Archiver) isCurrent() bool { return !a.HasEnded() && a.checkpoints.GetArchiver() == a }

func (a *Archiver) tick() {
	if a.isCovered() {
		a.coveredAt = a.Now
	}
	if a.step == "" && a.Now >= a.retry.retryAt && (!a.isVerified || a.hasUnfinishedCommit() || a.isAttemptDue()) {
		a.verifyArchive()
	}
	a.advanceAttempt()
	a.detectStall()
	a.claimMonitor.tick()
	switch {
	case a.marked.Number == 0:
	case a.State.Damage.IsCopyPending:
		a.restoreCopy.tick()
	case !a.sweeper.isRunning && !a.scrubber.isChecking: // a check would take what a concurrent deletion removes for lost
		if a.sweeper.tick(); !a.sweeper.isRunning {
			a.scrubber.startCheck()
		}
	}
	a.scrubber.readFiles()
}

// hasUnfinishedCommit reports whether a checkpoint is prepared, or this term has yet to confirm the committed one.
func (a *Archiver) hasUnfinishedCommit() bool {
	return a.State.IsPrepared() || a.marked.Number < a.State.Committed.Number
}

// isCovered reports whether a restore would lose nothing.
func (a *Archiver) isCovered() bool {
	return a.State.LastPosition == 0 || a.State.IsUnchanged && a.marked.Number == a.State.LastAttempt
}

func (a *Archiver) isAttemptDue() bool {
	retention, points := &a.State.View.Retention, &a.marked.RestorePoints
	isCollecting := a.marked.CollectedGeneration < retention.Generation || points.PurgeGeneration < retention.PurgeGeneration
	isAwaited := a.backupGoal != 0 || isCollecting && a.Now >= a.maintenanceRetry.retryAt
	if a.State.Damage.AffectsLastCheckpoint() {
		isAwaited = a.rebuilder.isDue() || len(a.rebuilder.listAcceptedHistory()) > 0 && a.Now >= a.maintenanceRetry.retryAt
	}
	// An idle cluster too must expire its restore points.
	isPointDue := a.marked.Number != 0 && points.IsHourlyDue(a.Now-a.markedAt, a.Limits.RestorePointInterval)
	return isAwaited || a.Now >= a.nextAttempt && (isPointDue || !a.isCovered() || a.maintenanceRetry.failure != "")
}

// runStep runs a task of the cycle, and then next. A failure ends the cycle.
func (a *Archiver) runStep(step string, run func(context.Context, archive.Store) error, next func()) {
	a.step = step
	a.checkpoints.startTask(run, a.makeStepCallback(next))
}

// proposeStep is runStep for a command.
func (a *Archiver) proposeStep(proposed *state.Command, next func()) {
	a.step = "a Raft commit"
	if err := a.Propose(proposed, a.makeStepCallback(next)); err != nil {
		a.endCycle(err)
	}
}

func (a *Archiver) makeStepCallback(next func()) func(error) {
	return func(err error) {
		switch {
		case !a.isCurrent():
		case err != nil:
			a.endCycle(err)
		default:
			next()
		}
	}
}

func (a *Archiver) endCycle(err error) {
	if err != nil {
		a.recordFailure(&a.retry, fmt.Sprintf("%s failed: %v", a.step, err))
		a.nextAttempt = 0
	} else {
		a.retry = retryState{}
	}
	a.step, a.attempt = "", nil
}

// verifyArchive starts a cycle. Nothing is written to an archive of another history, or to one that is ahead of the state.
func (a *Archiver) verifyArchive() {
	view, known := a.State.View, a.State.CheckpointState
	var marker checkpoint.Checkpoint
	isMarkerLost := false
	fetchMarker := func(ctx context.Context, store archive.Store) (err error) {
		marker, err = store.ClaimOwnArchive(ctx, view, known.Committed.MarkerNumber, known.HasCheckpoint())
		if isMarkerLost = known.HasCheckpoint() && (errors.Is(err, archive.ErrEmptied) || errors.Is(err, archive.ErrChecksum)); isMarkerLost {
			return nil
		}
		return err
	}
	a.runIdentityStep("the check of the archive's identity and marker", fetchMarker, func() {
		// Without the read, a deposed leader would stop at the marker of its successor.
		a.Raft.ReadIndex(a.makeStepCallback(func() {
			if isMarkerLost {
				a.rewriteMarker()
			} else {
				a.compareMarker(marker)
			}
		}))
	})
}

// rewriteMarker ends a cycle. The objects that were lost with the marker are left to the scrubber.
func (a *Archiver) rewriteMarker() {
	view, marker, isForced := a.State.View, a.State.GetLastMarker(), a.Now < a.reclaim.expiresAt
	write := func(ctx context.Context, store archive.Store) error {
		return store.RewriteMarker(ctx, view, marker, isForced)
	}
	a.runIdentityStep(a.step, write, func() {
		a.Logger.Warn("the archive had lost its commit marker, which was written again", "checkpoint", marker.Number)
		a.isVerified, a.reclaim = false, reclaimConsent{isSpent: true}
		a.scrubber.requestCheck()
		a.endCycle(nil)
	})
}

func (a *Archiver) compareMarker(marker checkpoint.Checkpoint) {
	committed := a.State.Committed.Checkpoint
	if !a.State.IncludesMarker(marker) {
		a.checkpoints.stopSequencer(fmt.Errorf("%w: %s %d that they lack, and their last is at position %d; %s",
			ErrBehindArchive, archive.AheadDescription, marker.Head.Position, committed.Head.Position, a.DescribeArchiveRestore()))
		return
	}
	a.isVerified, a.reclaim = true, reclaimConsent{isSpent: true}
	switch {
	case a.hasUnfinishedCommit():
		a.writeMarker(a.coveredAt)
	case a.isAttemptDue():
		a.proposeStep(&state.Command{Kind: state.CommandBeginAttempt}, a.startAttempt)
	default:
		a.endCycle(nil)
	}
}

// writeMarker ends a cycle with the commit of the prepared checkpoint, which has every change from before coveredAt.
// Without one it repeats both steps for the committed checkpoint, which changes nothing.
func (a *Archiver) writeMarker(coveredAt time.Duration) {
	marker := a.State.GetLastMarker()
	write := func(ctx context.Context, store archive.Store) error { return store.WriteMarker(ctx, marker) }
	a.runStep("the upload of the commit marker", write, func() {
		a.proposeStep(&state.Command{Kind: state.CommandCommitCheckpoint, Checkpoint: &marker.Checkpoint}, func() {
			a.marked, a.markedAt, a.coveredAt = marker, a.Now, max(a.coveredAt, coveredAt)
			if _, found := a.findBackup(a.backupGoal); found {
				a.backupGoal = 0
			}
			a.rebuilder.recordCommit()
			a.endCycle(nil)
		})
	})
}
