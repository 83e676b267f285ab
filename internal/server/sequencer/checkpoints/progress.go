package checkpoints

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

const (
	// MaxArchiveLag is the most that the loss of the whole cluster may lose before the status says so.
	MaxArchiveLag = 3 * controller.DefaultCheckpointInterval
	// maxListedNodes bounds the length of a wait's description.
	maxListedNodes = 5
)

// FindFailure returns the cause of the failure that delays the next checkpoint, or "".
func (a *Archiver) FindFailure() string {
	if a.attempt != nil {
		for _, pending := range a.attempt.jobs {
			if pending.retry.failure != "" {
				return pending.retry.failure
			}
		}
	}
	return a.retry.failure
}

// DescribeCheckpointWait says what the next checkpoint waits for.
func (a *Archiver) DescribeCheckpointWait() string {
	switch current, failure := a.attempt, a.FindFailure(); {
	case failure != "":
		return "a retry, because " + failure
	case current != nil && !current.isHeadAgreed:
		silent := slices.DeleteFunc(a.State.View.ListResolvers(), func(id cluster.NodeID) bool { return current.heads[id].Position != 0 })
		return fmt.Sprintf("the hashes at position %d from %s%s", current.planned.Head.Position, a.FormatNodeNames(silent), current.headFailure)
	case current != nil && len(current.jobs) > 0:
		return a.describeJob(current.jobs[0])
	}
	return cmp.Or(a.step, "the next checkpoint")
}

// DescribeCollectionWait returns "" if neither the archive nor a running node holds what generation has expired.
func (a *Archiver) DescribeCollectionWait(generation uint64) string {
	switch unpurged := a.listUnpurgedNodes(generation); {
	case a.marked.CollectedGeneration < generation:
		return a.DescribeCheckpointWait()
	case len(unpurged) > maxListedNodes:
		return fmt.Sprintf("%d nodes to delete their expired data", len(unpurged))
	case len(unpurged) > 0:
		return a.FormatNodeNames(unpurged) + " to delete expired data"
	case a.purgedGeneration >= generation:
		return ""
	case a.deletionRetry.failure != "":
		return "a retry, because " + a.deletionRetry.failure
	}
	return "the deletion of expired objects from the archive"
}

// PollBackup serves protocol.PollBackup.
func (a *Archiver) PollBackup(requestedGoal uint64) *protocol.Progress {
	// Even an idle cluster writes a new checkpoint, which proves that the archive still works.
	goal := a.State.LastAttempt + 1
	if requestedGoal != 0 {
		goal = min(goal, requestedGoal)
	} else if a.State.IsUnchanged && a.State.Begun.Number != 0 {
		goal = a.State.Begun.Number
	}
	a.backupGoal = max(a.backupGoal, goal)
	progress := &protocol.Progress{Goal: goal, Position: a.marked.Head.Position}
	if a.marked.Number < goal {
		progress.WaitsFor = a.DescribeCheckpointWait()
	}
	return progress
}

// PollCollection serves protocol.PollCollection.
func (a *Archiver) PollCollection(generation uint64) *protocol.Progress {
	return &protocol.Progress{Goal: generation, Position: a.marked.Head.Position, WaitsFor: a.DescribeCollectionWait(generation)}
}

// GetLag returns for how long some change has been in no checkpoint with a marker.
func (a *Archiver) GetLag() time.Duration { return a.Now - a.coveredAt }

// GetDeletionFailure returns "" unless the last deletion of orphans failed.
func (a *Archiver) GetDeletionFailure() string { return a.deletionRetry.failure }
