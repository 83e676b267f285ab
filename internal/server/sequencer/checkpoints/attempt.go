package checkpoints

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// checkpointAttempt is the leader's work on one checkpoint: the agreement on the head, the jobs, the manifest and the preparation.
type checkpointAttempt struct {
	// planned gets its hashes from the resolvers, and the rest after the jobs.
	planned   checkpoint.Checkpoint
	startedAt time.Duration
	// base is the checkpoint that the jobs continue. In a rebuild it precedes the last one.
	base      checkpoint.Checkpoint
	isRebuild bool
	// lostHistory is that of the HistoryJob.
	lostHistory []checkpoint.File
	// isPartial means that planned may precede the last cut. archived is then rewound before its upload.
	isPartial bool
	stall     stallDetector
	// retentionGeneration is that of the view at the start.
	retentionGeneration uint64
	// archived lacks the logs.
	archived state.Archived

	heads         map[cluster.NodeID]change.Head
	nextHeadQuery time.Duration
	// confirmationDeadline ends the wait for a second head.
	confirmationDeadline time.Duration
	// headFailure is only a remark, because other resolvers may suffice.
	headFailure  string
	isHeadAgreed bool
	// jobs are those without a result. edit merges the results of the others, and isCollected holds if it does in each.
	jobs        []*job
	edit        checkpoint.Edit
	isCollected bool
	// packUploaders has the node that reported each pack of edit.
	packUploaders map[checkpoint.Pack]cluster.NodeID
	// maintenanceFailure is the last that a job's result has reported.
	maintenanceFailure string
	// isFinishing is set while the manifest is uploaded or prepared.
	isFinishing bool
}

// startAttempt runs directly after CommandBeginAttempt is applied, so the state is that at the attempt's position.
func (a *Archiver) startAttempt() {
	view := a.State.View
	started := &checkpointAttempt{
		planned: a.State.Begun.Checkpoint, startedAt: a.Now, heads: map[cluster.NodeID]change.Head{}, isCollected: true,
		packUploaders: map[checkpoint.Pack]cluster.NodeID{}, retentionGeneration: view.Retention.Generation,
		archived: state.Archived{
			Counters: a.State.Counters, Tags: a.State.ListTags(), RevokedTokens: view.RevokedTokens, Retention: view.Retention,
			Ages: a.State.Ages, EvictionCounters: a.State.EvictionCounters, Suspensions: a.State.Suspensions,
		},
	}
	started.planned.StartUnixMilliseconds, started.planned.RetentionGeneration = a.GetUnixMilliseconds(), view.Retention.Generation
	started.isHeadAgreed = started.planned.Head.Position == 0 // an empty history needs no job
	if started.base, started.isRebuild = a.marked.Checkpoint, a.rebuilder.isDue(); started.isRebuild {
		started.base = *a.rebuilder.base
	}
	started.lostHistory = a.rebuilder.listAcceptedHistory()
	a.attempt, a.nextAttempt = started, a.Now+a.Limits.CheckpointInterval
}

func (a *Archiver) advanceAttempt() {
	switch current := a.attempt; {
	case current == nil || current.isFinishing:
	case !a.isVerified, !current.isRebuild && a.rebuilder.isDue(), current.isRebuild && !a.rebuilder.isBase(current.base):
		a.nextAttempt = 0
		a.endCycle(nil)
	case !current.isHeadAgreed:
		a.queryHeads()
	case len(current.jobs) > 0:
		a.sendJobs()
	case a.Now >= a.retry.retryAt:
		a.finishAttempt()
	}
}

func (a *Archiver) finishAttempt() {
	current, previous, view, storage := a.attempt, a.catalog, a.State.View, a.Storage
	planned, archived, jobEdit := current.planned, current.archived, current.edit
	if planned.CollectedGeneration = current.base.CollectedGeneration; current.isCollected {
		planned.CollectedGeneration = planned.RetentionGeneration
	}
	planned.SetPredecessor(a.marked.Checkpoint)
	evictions := evictionUpload{Environment: a.Environment, attempt: planned.Number}
	upload := func(ctx context.Context, store archive.Store) error {
		err := store.CheckAccess(ctx, view)
		if err == nil {
			previous, err = store.ReadCatalog(ctx, current.base, previous)
		}
		if err == nil && current.isPartial {
			err = rewindState(ctx, store, previous, planned, &archived)
		}
		if evictions.last = archived.EvictionCount; err == nil {
			jobEdit, err = evictions.uploadFiles(ctx, store, previous, jobEdit)
		}
		if err == nil {
			err = archived.ReadLogs(storage)
		}
		if err == nil {
			planned.Manifest, err = uploadManifest(ctx, store, planned.Number, previous, jobEdit, &archived)
		}
		return err
	}
	a.step, current.isFinishing = "the upload of the manifest", true
	prepare := a.makeStepCallback(func() {
		a.catalog = previous
		a.recordMaintenance(current.maintenanceFailure)
		points := a.marked.RestorePoints.Advance(checkpoint.PointPlan{
			Next: planned, Elapsed: a.Now - a.markedAt, Interval: a.Limits.RestorePointInterval,
			IsBackup: a.isBackupDue(current), IsRebuilt: current.isRebuild,
			Purges: a.State.View.Retention.ListPurges(), Damage: a.State.Damage,
		})
		command := &state.Command{Kind: state.CommandPrepareCheckpoint, Checkpoint: &planned, RestorePoints: points}
		a.proposeStep(command, func() { a.writeMarker(current.startedAt) })
	})
	uploadOrDiscard := func(ctx context.Context, store archive.Store) error {
		return store.RunOrDiscard(ctx, func(ctx context.Context) error { return upload(ctx, store) })
	}
	a.checkpoints.startTask(uploadOrDiscard, func(err error) {
		if missing, found := errors.AsType[*archive.MissingUploadError](err); found && current.packUploaders[missing.Pack] != 0 {
			a.Peers.GetPeer(current.packUploaders[missing.Pack]).JobFailedAt = a.Now // the next attempt prefers another node
		}
		if err == nil || errors.Is(err, archive.ErrNotShared) {
			prepare(err)
			return
		}
		// The jobs' uploads are still valid, so only this step is repeated.
		current.isFinishing = false
		a.recordFailure(&a.retry, a.step+" failed: "+err.Error())
	})
}

// recordMaintenance takes the failure of an attempt's collection or rewrite, or "".
func (a *Archiver) recordMaintenance(failure string) {
	if failure == "" {
		a.maintenanceRetry = retryState{}
	} else {
		a.recordFailure(&a.maintenanceRetry, failure)
	}
}

// uploadManifest adds to the jobs' edit the replacement of the sequencer state.
func uploadManifest(
	ctx context.Context, store archive.Store, number uint64, previous *checkpoint.Catalog, edit checkpoint.Edit, archived *state.Archived,
) (checkpoint.File, error) {
	slices.SortFunc(archived.Tags, func(a, b protocol.Tag) int { return cmp.Compare(a.Name, b.Name) })
	file, err := store.WriteValue(ctx, number, archived)
	if err != nil {
		return file, err
	}
	edit.Added = append(slices.Clip(edit.Added), checkpoint.Entry{Kind: checkpoint.SequencerState, Through: archived.LastPosition, File: file})
	if replaced, found := FindStateFile(previous); found {
		edit.Removed = append(slices.Clip(edit.Removed), checkpoint.Removal{File: replaced})
	}
	if err := store.ConfirmFiles(ctx, previous.Checkpoint, &edit); err != nil {
		return file, err
	}
	return store.WriteManifest(ctx, number, previous, &edit)
}
