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
		description := a.describeJob(current.jobs[0], current.jobs[0].uploaders...)
		if len(current.jobs) > 1 {
			description += fmt.Sprintf(" (%d uploads are unfinished)", len(current.jobs))
		}
		return description
	}
	return cmp.Or(a.step, "the next checkpoint")
}

// IsInCycle is false between two cycles.
func (a *Archiver) IsInCycle() bool { return a.step != "" }

// DescribeCollectionWait returns "" if neither the last checkpoint nor a running node holds what generation has expired,
// and no object of the archive holds what it, or an earlier one, has purged.
func (a *Archiver) DescribeCollectionWait(generation uint64) string {
	purgeGeneration := min(generation, a.State.View.Retention.PurgeGeneration)
	isPending := a.marked.CollectedGeneration < generation || a.marked.RestorePoints.PurgeGeneration < purgeGeneration
	switch unpurged := a.listUnpurgedNodes(generation); {
	case isPending && a.State.Damage.AffectsLastCheckpoint():
		return "a rebuild, because " + a.DescribeDamage()
	case isPending && a.maintenanceRetry.failure != "" && a.FindFailure() == "":
		return "a retry, because " + a.maintenanceRetry.failure
	case isPending:
		return a.DescribeCheckpointWait()
	case len(unpurged) > maxListedNodes:
		return fmt.Sprintf("%d nodes to delete their expired data", len(unpurged))
	case len(unpurged) > 0:
		return a.FormatNodeNames(unpurged) + " to delete expired data"
	case a.sweeper.purgedGeneration >= purgeGeneration:
		return ""
	case a.State.Damage.IsCopyPending:
		return a.describeRestoreWait()
	case a.sweeper.retry.failure != "":
		return "a retry, because " + a.sweeper.retry.failure
	}
	return "the deletion of expired objects from the archive"
}

// PollCollection serves protocol.PollCollection.
func (a *Archiver) PollCollection(generation uint64) *protocol.Progress {
	progress := &protocol.Progress{Goal: generation, Position: a.marked.Head.Position, WaitsFor: a.DescribeCollectionWait(generation)}
	if progress.WaitsFor == "" {
		progress.UnpurgedNodes = a.listHoldingNodes(generation)
	}
	return progress
}

// GetLag returns for how long some change has been in no checkpoint with a marker.
func (a *Archiver) GetLag() time.Duration { return a.Now - a.coveredAt }

// GetDeletionFailure returns "" unless the last deletion of orphans, collection or rewrite failed.
func (a *Archiver) GetDeletionFailure() string {
	return cmp.Or(a.sweeper.retry.failure, a.maintenanceRetry.failure)
}

// GetScrubFailure returns "" unless the last step of the scrub could not reach the archive.
func (a *Archiver) GetScrubFailure() string { return a.scrubber.retry.failure }
