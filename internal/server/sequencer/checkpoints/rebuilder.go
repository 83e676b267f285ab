package checkpoints

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxRecentCount covers the grace period at the default intervals.
	maxRecentCount = 256
	// A rebuild is given up when a job has failed maxFailuresPerNode times for each candidate, so that checkpoints continue.
	maxFailuresPerNode = 2
)

// rebuilder repairs a damaged checkpoint. A rebuild is an ordinary attempt that continues the newest intact checkpoint,
// or none, so the nodes upload everything after that again from their own disks.
type rebuilder struct {
	archiver *Archiver
	// recent has this term's last checkpoints, whose objects stay for the grace period.
	recent []checkpoint.Checkpoint
	// base is nil unless a check has found the last checkpoint damaged, and no hourly point was made since.
	base *checkpoint.Checkpoint
	// lastHourly is the number of this term's last hourly point. A check of an earlier checkpoint may say nothing about the later ones.
	lastHourly uint64
	retry      retryState
	// lostHistory belongs to the damage with lostHistoryDescription. replacedNumber is the last checkpoint that was to replace such files.
	lostHistory            []checkpoint.File
	lostHistoryDescription string
	replacedNumber         uint64
}

// listCandidates returns the checkpoints that a rebuild may continue, newest first. Apart from the last, which is the empty one,
// they are protected from every deletion that has been planned.
func (r *rebuilder) listCandidates() []checkpoint.Checkpoint {
	marked := &r.archiver.marked
	recent := slices.DeleteFunc(slices.Clone(r.recent), func(c checkpoint.Checkpoint) bool { return c.Number < marked.RestorePoints.Horizon })
	candidates := slices.Concat(marked.ListProtected(), recent, []checkpoint.Checkpoint{{}})
	slices.SortFunc(candidates, func(a, b checkpoint.Checkpoint) int { return cmp.Compare(b.Number, a.Number) })
	// A rebuild from before a purge needs the history since then, and would upload again any purged content that a node still has.
	purged, oldest := marked.RestorePoints.PurgeGeneration, r.archiver.State.View.Retention.Oldest
	hasUnpurgedNode := slices.ContainsFunc(r.archiver.listHoldingNodes(purged), func(node cluster.Node) bool { return !node.Removed })
	return slices.DeleteFunc(slices.Compact(candidates), func(c checkpoint.Checkpoint) bool {
		return c.CollectedGeneration < purged && (hasUnpurgedNode || c.Head.Position+1 < oldest)
	})
}

func (r *rebuilder) isBase(candidate checkpoint.Checkpoint) bool {
	return r.base != nil && *r.base == candidate
}

func (r *rebuilder) isDue() bool {
	return r.base != nil && r.archiver.Now >= r.retry.retryAt && len(r.listAcceptedHistory()) == 0
}

func (r *rebuilder) hasFailed() bool { return r.retry.failure != "" }

// recordCheck takes the newest intact candidate, or nil, if the last checkpoint isDamaged.
func (r *rebuilder) recordCheck(isDamaged bool, base *checkpoint.Checkpoint) {
	if r.base = base; !isDamaged {
		r.retry = retryState{}
	} else if base == nil {
		r.retry.failure = "a purge has replaced every earlier checkpoint"
	}
	r.dropStaleBase()
}

// recordCommit follows each change of marked.
func (r *rebuilder) recordCommit() {
	a := r.archiver
	r.recent = append(r.recent[max(len(r.recent)-maxRecentCount, 0):], a.marked.Checkpoint)
	if a.attempt != nil && len(a.attempt.lostHistory) > 0 {
		r.base, r.lostHistory, r.replacedNumber = nil, nil, a.marked.Number
		a.scrubber.outdatedID = a.scrubber.startedID
		a.scrubber.requestCheck()
	}
	// A rebuilt checkpoint is an hourly point, whichever cycle or leader has written its marker.
	if points := a.marked.RestorePoints.Points; len(points) > 0 && points[len(points)-1].Number == a.marked.Number &&
		points[len(points)-1].IsHourly {
		r.base, r.lastHourly = nil, a.marked.Number
		a.scrubber.requestCheck()
		if a.State.Damage.AffectsLastCheckpoint() && (!r.hasFailed() || a.attempt != nil && a.attempt.isRebuild) {
			a.scrubber.outdatedID = a.scrubber.startedID
		}
	}
	r.dropStaleBase()
}

func (r *rebuilder) dropStaleBase() {
	if r.base != nil && !slices.Contains(r.listCandidates(), *r.base) {
		r.base = nil
		r.archiver.scrubber.requestCheck()
	}
}

func (r *rebuilder) retryNow() {
	if r.hasFailed() {
		r.base, r.retry = nil, retryState{}
		r.archiver.scrubber.requestCheck()
	}
}

// recordJobFailure may end the attempt.
func (r *rebuilder) recordJobFailure(failed *job) {
	a := r.archiver
	if failed.retry.failureCount < maxFailuresPerNode*len(a.listCandidates(failed)) {
		return
	}
	delay := a.Limits.CheckpointInterval << min(r.retry.failureCount, maxRetryShift)
	if a.State.Damage.IsPermanent {
		delay = max(delay, a.Limits.RestorePointInterval)
	}
	r.retry = retryState{failure: failed.retry.failure, failureCount: r.retry.failureCount + 1, retryAt: a.Now + delay}
	a.nextAttempt = 0
	a.endCycle(nil)
}

func (a *Archiver) describeLoss() string {
	return "the archive has lost data of the last checkpoint: " + a.State.Damage.Description
}

func (a *Archiver) describeRebuildWait() string {
	return "a rebuild, because " + a.describeLoss() + "; that waits for " + a.DescribeCheckpointWait()
}

// DescribeDamage returns "" unless a restore of the last checkpoint is known to fail.
func (a *Archiver) DescribeDamage() string {
	switch damage := &a.State.Damage; {
	case !damage.AffectsLastCheckpoint():
		return ""
	case damage.IsPermanent:
		return a.describeLoss() + "; an operator has accepted the loss, so trimming continues; put the object back and run `cutlog backup`" +
			`, or see "Damage" in docs/backup.md`
	case !a.isVerified:
		return a.describeLoss() + "; nothing is trimmed meanwhile"
	case a.rebuilder.hasFailed():
		return fmt.Sprintf("%s; nothing is trimmed until it is rebuilt, but %s; start the stopped nodes or put the object back, "+
			"and run `cutlog backup`; if no node has a copy, give the data up with `cutlog cluster accept-data-loss %s`",
			a.describeLoss(), a.rebuilder.retry.failure, protocol.ArchiveLossName)
	}
	return a.describeLoss() + "; the nodes trim nothing and upload it again, which `cutlog backup` waits for"
}

// PlanDamageAcceptance returns the command with which an operator ends the hold on deletions, or a refusal.
func (c *Controller) PlanDamageAcceptance() (*state.Command, error) {
	a, damage := c.GetArchiver(), &c.State.Damage
	switch {
	case a != nil && damage.IsCopyPending && a.restoreCopy.isSourceLost:
	case c.State.Outage.HoldsTrimming() && !damage.HoldsTrimming():
		return c.State.PlanOutage(true, true), nil
	case a == nil || !damage.AffectsLastCheckpoint():
		return nil, apierror.New(apierror.InvalidArgument, "the archive is not known to have lost data of the last checkpoint")
	case !damage.IsPermanent && !a.rebuilder.hasFailed():
		return nil, apierror.New(apierror.InvalidArgument, "no rebuild has failed yet, so the loss may be repairable: %s", a.DescribeDamage())
	}
	a.rebuilder.retry.retryAt = 0 // the rebuild may succeed with tombstones
	return &state.Command{Kind: state.CommandAcceptDamage, Loss: damage.Description}, nil
}
