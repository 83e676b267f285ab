package checkpoints

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// A node whose backlog exceeds its disk cannot reach the last cut without trimming, and cannot trim without a checkpoint.
// So an attempt that the uploaders stop short of yields to a partial one, at the last cut that they have reached.

// stallDivisor gives the part of JobTimeout after which uploaders that do not advance count as stalled.
const stallDivisor = 10

// stallDetector follows the position that the uploaders of an attempt have reached.
type stallDetector struct {
	position uint64
	since    time.Duration
	// isSearched means that the cuts through position have been read.
	isSearched bool
}

// findReachedPosition returns the last position that a running resolver has, and a running member of each group that owns slots.
func (a *Archiver) findReachedPosition() uint64 {
	findMax := func(ids []cluster.NodeID, getPosition func(*cluster.Health) uint64) (position uint64) {
		for _, id := range ids {
			if peer := a.Peers.GetPeer(id); peer.IsUp(a.Now) {
				position = max(position, getPosition(&peer.Health))
			}
		}
		return position
	}
	reached := findMax(a.State.View.ListResolvers(), func(health *cluster.Health) uint64 { return health.Position })
	for _, group := range a.State.View.ListGroups() {
		if !group.Slots.IsEmpty() {
			reached = min(reached, findMax(group.Members, func(health *cluster.Health) uint64 { return health.SlotPosition }))
		}
	}
	return reached
}

// detectStall replaces the attempt with a partial one if that is due, and possible.
func (a *Archiver) detectStall() {
	current := a.attempt
	if current == nil || current.isFinishing || current.isRebuild || a.State.Damage.HoldsTrimming() {
		return
	}
	stall, reached := &current.stall, a.findReachedPosition()
	if reached != stall.position {
		*stall = stallDetector{position: reached, since: a.Now}
	}
	if stall.isSearched || a.Now-stall.since < a.Limits.JobTimeout/stallDivisor ||
		reached >= current.planned.Head.Position || reached <= a.marked.Head.Position {
		return
	}
	stall.isSearched = true
	search, storage := a.State.StartCoverageSearch(), a.Storage
	var coverage *state.CutCoverage
	a.checkpoints.startTask(func(context.Context, archive.Store) (err error) {
		coverage, err = search.FindCoverage(storage, reached)
		return err
	}, func(err error) {
		switch {
		case !a.isCurrent() || a.attempt != current || current.isFinishing:
		case err != nil:
			a.endCycle(err)
		case coverage.Cut != 0 && coverage.Position >= a.State.View.Retention.Oldest: // no job can read the head of an expired position
			a.attempt = nil
			a.proposeStep(&state.Command{Kind: state.CommandBeginPartialAttempt, Coverage: coverage}, a.startPartialAttempt)
		}
	})
}

// startPartialAttempt is startAttempt after CommandBeginPartialAttempt. The attempt is no backup, and completes no collection.
func (a *Archiver) startPartialAttempt() {
	a.startAttempt()
	started := a.attempt
	started.isPartial, started.isCollected = true, false
	started.planned.RetentionGeneration = started.base.RetentionGeneration // it may lack puts from before a later collection began
	started.archived.Retention = started.archived.Retention.Truncate(started.planned.Head.Position)
	started.archived.StoredCut = min(started.archived.StoredCut, started.planned.Cut)
	started.startedAt, a.nextAttempt = a.coveredAt, 0
}

// rewindState makes archived the state at planned, which continues previous.
func rewindState(
	ctx context.Context, store archive.Store, previous *checkpoint.Catalog, planned checkpoint.Checkpoint, archived *state.Archived,
) error {
	var earlier state.Archived
	if file, found := FindStateFile(previous); found {
		if err := store.ReadValue(ctx, file, &earlier); err != nil {
			return err
		}
	}
	archived.Rewind(planned.Cut, planned.Head.Position, &earlier)
	return nil
}
