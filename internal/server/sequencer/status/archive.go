package status

import (
	"cmp"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
)

// GetArchiveStatus returns nil in a cluster without an archive.
func (r *Reporter) GetArchiveStatus() *cluster.ArchiveStatus {
	committed := &r.State.Committed
	if r.State.View.ArchiveURL == "" {
		return nil
	}
	status := &cluster.ArchiveStatus{
		URL: r.State.View.ArchiveURL, CheckpointNumber: committed.Number, CheckpointPosition: committed.Head.Position,
	}
	status.Damage = r.State.Damage.Description
	if now := r.GetUnixMilliseconds(); committed.Number != 0 && now > committed.StartUnixMilliseconds {
		status.CheckpointAgeSeconds = (now - committed.StartUnixMilliseconds) / 1000
	}
	if r.Leader != nil && r.Leader.Checkpoints.GetArchiver() != nil {
		a := r.Leader.Checkpoints.GetArchiver()
		status.LagSeconds = uint64(a.GetLag() / time.Second)
		status.LastFailure = cmp.Or(a.FindFailure(), a.GetDeletionFailure(), a.GetScrubFailure())
		status.CollectionWaitsFor = a.DescribeCollectionWait(r.State.View.Retention.Generation)
	}
	return status
}

func (r *LeaderReporter) describeArchiveProblems() (problems []string) {
	a := r.Checkpoints.GetArchiver()
	if a == nil {
		return nil
	}
	effect := fmt.Sprintf("so the saves after position %d have no backup and cannot be trimmed", r.State.Committed.Head.Position)
	if failure := a.FindFailure(); failure != "" {
		problems = append(problems, fmt.Sprintf("checkpoints fail, %s: %s", effect, failure))
	} else if a.GetLag() > max(checkpoints.MaxArchiveLag, 3*r.Limits.CheckpointInterval) {
		problems = append(problems, fmt.Sprintf("a checkpoint is overdue, %s: it waits for %s", effect, a.DescribeCheckpointWait()))
	}
	if blocking := r.Checkpoints.ListBlockingDisks(); len(blocking) > 0 {
		problems = append(problems,
			"all saves are refused until a checkpoint commits, because these disks are nearly full: "+r.FormatNodeNames(blocking))
	}
	if unconfirmed := a.DescribeUnconfirmedHead(); unconfirmed != "" {
		problems = append(problems, unconfirmed)
	}
	if pending := a.DescribeRestoreCopy(); pending != "" {
		problems = append(problems, "the restore is incomplete, so nothing is trimmed: it waits for "+pending)
	}
	if damage := a.DescribeDamage(); damage != "" {
		problems = append(problems, damage)
	}
	if outage := a.DescribeOutage(); outage != "" {
		problems = append(problems, outage)
	}
	if a.GetScrubFailure() != "" && a.FindFailure() == "" {
		problems = append(problems, "the archive cannot be scrubbed: "+a.GetScrubFailure())
	}
	if a.GetDeletionFailure() != "" {
		problems = append(problems, "the archive cannot shrink: "+a.GetDeletionFailure())
	}
	return problems
}
