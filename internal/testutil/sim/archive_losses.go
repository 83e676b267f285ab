package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/sequencing"
)

// objectLoss hides an object from the nodes, or changes what they read. The observer still sees the original.
type objectLoss struct {
	since     time.Duration
	isCorrupt bool
}

// loseObject puts the object back at the end, because every node may have trimmed its copy.
func loseObject(s *simulation) func() {
	keys := listKeys(s.checkpoints.entries[s.checkpoints.marked.Number])
	if len(keys) == 0 {
		return nil
	}
	key := drawElement(s, keys)
	s.log("the archive loses %s", key)
	s.archive.losses[key], s.archive.hasLostObject = objectLoss{s.now, s.drawChance(0.3)}, true
	return func() {
		delete(s.archive.losses, key)
		s.runPolls((*sequencing.Machine).PollScrub, func(*protocol.Progress) {}) // as the status advises
	}
}

// recordHiddenOrphans notes the lost objects that a listing omits while no restore point needs them.
func (s *simulation) recordHiddenOrphans() {
	for key, loss := range s.archive.losses { // the result does not depend on the order
		if !loss.isCorrupt && !s.collectProtectedKeys()[key] {
			s.wasHiddenOrphan[key] = true
		}
	}
}

// loseObjectForGood ends a run with the loss of an object that the last checkpoint has added. The next backup must be whole.
func (s *simulation) loseObjectForGood() {
	s.startBackup()
	s.waitUntil("a backup", s.computeConvergenceTimeout(), s.checkArchiveCommands)
	number := s.checkpoints.marked.Number
	lost := drawElement(s, slices.DeleteFunc(slices.Clone(s.checkpoints.entries[number]), func(entry checkpoint.Entry) bool {
		return entry.File.Attempt != number
	}))
	key, loss := listKeys([]checkpoint.Entry{lost})[0], objectLoss{s.now, s.drawChance(0.5)}
	s.log("the archive loses %s for good: %+v", key, loss)
	if s.archive.losses[key] = loss; loss.isCorrupt {
		s.runPolls((*sequencing.Machine).PollScrub, func(*protocol.Progress) {})
		s.waitUntil("the scrub", s.computeConvergenceTimeout(), s.checkArchiveCommands)
	}
	s.runPolls((*sequencing.Machine).PollBackup, func(progress *protocol.Progress) {
		if progress.Failure != "" {
			s.fail("a backup has failed, although an earlier checkpoint is intact: %s", progress.Failure)
		}
	})
	s.waitUntil("the rebuild", s.computeConvergenceTimeout(), s.checkArchiveCommands)
	if slices.Contains(listKeys(s.checkpoints.entries[s.checkpoints.marked.Number]), key) {
		s.fail("a backup has returned, but checkpoint %d names the lost %s", s.checkpoints.marked.Number, key)
	}
	s.waitUntil("a clean status after the rebuild", s.computeConvergenceTimeout(), s.checkProblems)
}

// checkBackupPoint requires a backup point from number goal on that lacks no object which was missing when the backup began.
func (s *simulation) checkBackupPoint(goal, position uint64, start time.Duration) error {
	isMissing := func(key string) bool {
		loss, isLost := s.archive.losses[key]
		return isLost && !loss.isCorrupt && loss.since <= start
	}
	for _, point := range s.points.marker.ListRestorable() {
		if point.IsBackup && point.Number >= goal && point.Head.Position >= position &&
			!slices.ContainsFunc(listKeys(s.checkpoints.entries[point.Number]), isMissing) {
			return nil
		}
	}
	return errors.New("no whole restore point covers it")
}

// pinCheckpoint is a restore by reference of the last checkpoint, which races with the deletions.
func pinCheckpoint(s *simulation) func() {
	pinned, owner := s.checkpoints.marked.Checkpoint, fmt.Sprint("restore", s.eventCount)
	store, isReleased := s.checkpoints.getStore(), false
	s.schedule(s.drawDuration(time.Millisecond, 500*time.Millisecond), func() {
		if pinned.Number != 0 && !isReleased && store.CreatePin(context.Background(), owner, pinned) == nil {
			s.points.pins[owner] = pinned.Number
		}
	})
	return func() {
		isReleased = true
		delete(s.points.pins, owner)
		panicOnError(store.DeletePins(context.Background(), owner, checkpoint.Checkpoint{}))
	}
}
