package checkpoints

import (
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/internal/server/archive"
)

// sweeper deletes the objects that nothing protects, whenever the horizon has advanced. That is once in each interval, and at a purge.
type sweeper struct {
	archiver  *Archiver
	isRunning bool
	// horizon is that of the last deletion.
	horizon uint64
	// purgedGeneration is the last for which orphans were deleted after all running nodes had purged it.
	// Until then a job of an earlier attempt could still upload its content.
	purgedGeneration uint64
	retry            retryState
}

func (s *sweeper) tick() {
	a := s.archiver
	marker, generation := a.marked, s.purgedGeneration
	points := &marker.RestorePoints
	if generation < points.PurgeGeneration && len(a.listUnpurgedNodes(points.PurgeGeneration)) == 0 {
		generation = points.PurgeGeneration
	}
	if s.horizon == points.Horizon && s.purgedGeneration == generation || a.Now < s.retry.retryAt {
		return
	}
	s.isRunning = true
	run := func(ctx context.Context, store archive.Store) error {
		pins, err := store.ListPins(ctx)
		if err != nil {
			return err
		}
		protected := marker.ListProtected()
		for _, pin := range pins {
			if protected = append(protected, pin.Checkpoint); pin.CollectedGeneration < points.PurgeGeneration {
				return fmt.Errorf("a restore still copies position %d, which has purged content; if it was abandoned, delete the object %s",
					pin.Head.Position, pin.Key)
			}
		}
		return store.DeleteOrphans(ctx, points.Horizon, protected...)
	}
	a.checkpoints.startTask(run, func(err error) {
		switch s.isRunning = false; {
		case err == nil:
			s.horizon, s.purgedGeneration, s.retry = points.Horizon, generation, retryState{}
		case archive.IsLoss(err) && len(a.State.Damage.Points) > 0 && s.purgedGeneration == generation:
			// A point without its manifest may name any object, so the deletion waits for its expiry.
			s.horizon, s.retry = points.Horizon, retryState{}
		default:
			a.recordFailure(&s.retry, "the deletion of unnamed objects failed: "+err.Error())
		}
	})
}
