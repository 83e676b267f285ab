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
)

// ErrBehindArchive stops a leader whose Raft log has lost a checkpoint that the archive proves to be committed.
var ErrBehindArchive = errors.New("the sequencers' state is older than the archive")

// Archiver is the leader's soft state about one archive. It runs one cycle at a time: verify the archive, write a missing marker,
// and if a checkpoint is due, run an attempt and write its marker. The deletion of orphans runs beside the cycles.
type Archiver struct {
	*controller.Term
	checkpoints *Controller
	url         string

	// step describes what the cycle waits for. It is empty between cycles.
	step    string
	attempt *checkpointAttempt
	// isVerified means that a cycle of this term has compared the archive with the state.
	isVerified bool
	// marked is the catalog of the last checkpoint that this term has seen committed, and so with a marker.
	marked *checkpoint.Catalog
	// backupGoal is the highest checkpoint number that a backup waits for.
	backupGoal  uint64
	nextAttempt time.Duration
	// marked has every change from before coveredAt.
	coveredAt time.Duration
	retry     retryState

	isDeleting bool
	// swept is the last catalog whose orphans were deleted, or nil.
	swept *checkpoint.Catalog
	// purgedGeneration is the last generation for which orphans were deleted after all running nodes had purged it.
	purgedGeneration uint64
	deletionRetry    retryState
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
	retry.failureCount++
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
	a.deleteOrphans()
}

// hasUnfinishedCommit reports whether a checkpoint is prepared, or this term has yet to load the committed one.
func (a *Archiver) hasUnfinishedCommit() bool {
	return a.State.IsPrepared() || a.marked.Number < a.State.Committed.Number
}

// isCovered reports whether a restore would lose nothing.
func (a *Archiver) isCovered() bool {
	return a.State.LastPosition == 0 || a.State.IsUnchanged && a.marked.Number == a.State.LastAttempt
}

func (a *Archiver) isAttemptDue() bool {
	isAwaited := a.marked.Number < a.backupGoal || a.marked.CollectedGeneration < a.State.View.Retention.Generation
	return isAwaited || a.Now >= a.nextAttempt && !a.isCovered()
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
	fetchMarker := func(ctx context.Context, store archive.Store) (err error) {
		if marker, err = store.ReadOwnMarker(ctx, view.HistoryID, known.Committed.MarkerNumber, known.HasCheckpoint()); err != nil {
			return err
		}
		return store.Claim(ctx, view)
	}
	a.runStep("the check of the archive's identity and marker", fetchMarker, func() {
		// Without the read, a deposed leader would stop at the marker of its successor.
		a.Raft.ReadIndex(a.makeStepCallback(func() { a.compareMarker(marker) }))
	})
}

func (a *Archiver) compareMarker(marker checkpoint.Checkpoint) {
	committed := a.State.Committed.Checkpoint
	if !a.State.IncludesMarker(marker) {
		a.checkpoints.stopSequencer(fmt.Errorf("%w: %s has checkpoint %d at position %d, and their last is %d at position %d; "+
			"start the sequencers on their current disks, or restore the cluster from the archive",
			ErrBehindArchive, a.url, marker.Number, marker.Head.Position, committed.Number, committed.Head.Position))
		return
	}
	a.isVerified = true
	switch view := a.State.View; {
	case a.hasUnfinishedCommit():
		a.writeMarker(a.coveredAt)
	case a.isAttemptDue():
		checkShared := func(ctx context.Context, store archive.Store) error { return store.CheckShared(ctx, view) }
		a.runStep("the check that all nodes share the archive", checkShared, func() {
			a.proposeStep(&state.Command{Kind: state.CommandBeginAttempt}, a.startAttempt)
		})
	default:
		a.endCycle(nil)
	}
}

// writeMarker ends a cycle with the commit of the prepared checkpoint, which has every change from before coveredAt.
// Without one it repeats both steps for the committed checkpoint, which changes nothing but loads its catalog.
func (a *Archiver) writeMarker(coveredAt time.Duration) {
	marker, catalog := a.State.Committed.Checkpoint, a.marked
	if a.State.IsPrepared() {
		marker = a.State.Begun.Checkpoint
	}
	write := func(ctx context.Context, store archive.Store) (err error) {
		if catalog, err = store.ReadCatalog(ctx, marker, catalog); err != nil {
			return err
		}
		return store.WriteMarker(ctx, marker)
	}
	a.runStep("the upload of the commit marker", write, func() {
		a.proposeStep(&state.Command{Kind: state.CommandCommitCheckpoint, Checkpoint: &marker}, func() {
			a.marked, a.coveredAt = catalog, max(a.coveredAt, coveredAt)
			a.endCycle(nil)
		})
	})
}

// deleteOrphans follows each marker. It lists the whole archive once more when all nodes have purged
// a generation, because until then a job of an earlier attempt could still upload expired data.
func (a *Archiver) deleteOrphans() {
	if a.isDeleting || a.marked.Number == 0 || a.Now < a.deletionRetry.retryAt {
		return
	}
	catalog, swept, generation := a.marked, a.swept, a.purgedGeneration
	if generation < catalog.CollectedGeneration && len(a.listUnpurgedNodes(catalog.CollectedGeneration)) == 0 {
		swept, generation = nil, catalog.CollectedGeneration
	}
	if swept == catalog {
		return
	}
	a.isDeleting = true
	run := func(ctx context.Context, store archive.Store) error { return store.DeleteOrphans(ctx, catalog, swept) }
	a.checkpoints.startTask(run, func(err error) {
		if a.isDeleting = false; err != nil {
			a.recordFailure(&a.deletionRetry, "the deletion of unnamed objects failed: "+err.Error())
		} else {
			a.swept, a.purgedGeneration, a.deletionRetry = catalog, generation, retryState{}
		}
	})
}
