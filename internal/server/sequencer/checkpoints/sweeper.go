package checkpoints

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Without placeholders, an abandoned upload can arrive after a purge, until S3 refuses its signature as 15 minutes old.
// So the deletion is repeated for the interval between restore points, divided by lateUploadDivisor.
const lateUploadDivisor = 3

// errPurgeBlocked follows a deletion of all other orphans.
var errPurgeBlocked = errors.New("purged content may remain")

// sweeper deletes the objects that nothing protects, whenever the horizon has advanced. That is once in each interval, and at a purge.
type sweeper struct {
	archiver  *Archiver
	isRunning bool
	// horizon is that of the last deletion.
	horizon uint64
	// purgedGeneration is the last for which orphans were deleted after all running nodes had purged it.
	// Until then a job of an earlier attempt could still upload its content.
	purgedGeneration uint64
	// The last deletion ended at finishedAt, when markedNumber was the last checkpoint.
	finishedAt   time.Duration
	markedNumber uint64
	retry        retryState
}

// isRepetitionDue is false when a deletion ends, so that the scrubber's checks get their turn.
func (s *sweeper) isRepetitionDue() bool {
	a := s.archiver
	purgeAge := a.marked.RestorePoints.GetHorizonAge() + max(s.finishedAt-a.markedAt, 0)
	return s.purgedGeneration != 0 && purgeAge < a.Limits.RestorePointInterval/lateUploadDivisor &&
		(a.marked.Number != s.markedNumber || a.Now >= s.finishedAt+a.Limits.CheckpointInterval)
}

func (s *sweeper) tick() {
	a := s.archiver
	marker, generation := a.marked, s.purgedGeneration
	points := &marker.RestorePoints
	if generation < points.PurgeGeneration && len(a.listUnpurgedNodes(points.PurgeGeneration)) == 0 {
		generation = points.PurgeGeneration
	}
	if s.horizon == points.Horizon && s.purgedGeneration == generation && !s.isRepetitionDue() || a.Now < s.retry.retryAt {
		return
	}
	planned := sweep{marker: marker, isHorizonSwept: s.horizon == points.Horizon, finishedPurges: a.State.FinishedPurges}
	if s.isRunning = true; s.purgedGeneration != generation {
		planned.purges = a.State.View.Retention.ListPurges()
	}
	finish := func(err error) {
		if s.isRunning, s.finishedAt, s.markedNumber = false, a.Now, a.marked.Number; err == nil {
			s.horizon, s.purgedGeneration, s.retry = points.Horizon, generation, retryState{}
			return
		}
		if errors.Is(err, errPurgeBlocked) {
			s.horizon = points.Horizon
		}
		a.recordFailure(&s.retry, "the deletion of unnamed objects failed: "+err.Error())
	}
	a.checkpoints.startTask(planned.deleteOrphans, func(err error) {
		// With another generation, the view has purges that marker lacks.
		isFinished := err == nil && generation != 0 && planned.purges.GetGeneration() == generation
		if !isFinished || !a.isCurrent() || slices.Equal(planned.purges, a.State.FinishedPurges) {
			finish(err)
		} else if err := a.Propose(&state.Command{Kind: state.CommandRecordPurges, Purges: planned.purges}, finish); err != nil {
			finish(err)
		}
	})
}

// sweep is the input of one deletion.
type sweep struct {
	marker checkpoint.Marker
	// purges is empty unless the deletion is to complete one.
	purges         cluster.Purges
	finishedPurges cluster.Purges
	isHorizonSwept bool
}

// listUnfinishedPurges returns the purges whose content may still be in objects that no checkpoint names.
func (s sweep) listUnfinishedPurges() cluster.Purges {
	return slices.DeleteFunc(slices.Clone(s.purges), func(purge cluster.Purge) bool { return slices.Contains(s.finishedPurges, purge) })
}

func (s sweep) deleteOrphans(ctx context.Context, store archive.Store) error {
	pins, err := store.ListPins(ctx)
	if err != nil {
		return err
	}
	var blockingError error
	var keptAttempt uint64
	protected, horizon := s.marker.ListProtected(), s.marker.RestorePoints.Horizon
	for _, pin := range pins {
		if protected = append(protected, pin.Checkpoint); pin.IsCorrupt {
			keptAttempt = max(keptAttempt, pin.Number)
		}
		if err := s.checkPin(pin); err != nil {
			blockingError = err
		}
	}
	if blockingError != nil && s.isHorizonSwept {
		return blockingError
	}
	if err = store.DeleteOrphansAfter(ctx, keptAttempt, horizon, protected...); archive.IsLoss(err) {
		var damaged checkpoint.Checkpoint
		if damaged, err = store.FindUnreadableCatalog(ctx, protected); err == nil {
			err = store.DeleteOrphansAfter(ctx, max(keptAttempt, damaged.Number), horizon, protected...)
		}
		if damaged.Number != 0 && s.listUnfinishedPurges().AffectsCheckpoint(damaged.Head.Position, 0) {
			blockingError = fmt.Errorf("%w: the catalog of the restore point at position %d cannot be read; put its objects back, "+
				"or replace all restore points with a `cutlog gc --now` that expires at least one more position",
				errPurgeBlocked, damaged.Head.Position)
		}
	}
	if err != nil {
		return err
	}
	return blockingError
}

// checkPin returns errPurgeBlocked if pin may keep purged content.
func (s sweep) checkPin(pin archive.Pin) error {
	const remedy = "if that restore was abandoned, delete the object"
	switch {
	case pin.IsCorrupt && len(s.purges) > 0:
		return fmt.Errorf("%w: the pin of a restore is corrupt; %s %s", errPurgeBlocked, remedy, pin.Key)
	case s.purges.AffectsCheckpoint(pin.Head.Position, pin.CollectedGeneration):
		return fmt.Errorf("%w: a restore still copies position %d; %s %s", errPurgeBlocked, pin.Head.Position, remedy, pin.Key)
	}
	return nil
}
