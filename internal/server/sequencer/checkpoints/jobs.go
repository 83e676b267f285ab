package checkpoints

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// jobRepeatInterval separates the copies of a job. After maxUnansweredCount of them without a response, it goes to another node.
	jobRepeatInterval  = round.Lease
	maxUnansweredCount = 3
	// Progress postpones a job's deadline to at most maxTimeoutCount timeouts after its assignment, because one node may be far slower
	// than the others. An earlier copy would only add load if the archive or the log servers are the bottleneck.
	maxTimeoutCount = 8
)

// job is an upload that the attempt waits for. It is repeated within the attempt for as long as it fails:
// a new attempt would repeat all other jobs too, and their objects could not be deleted before a commit.
type job struct {
	protocol.JobID
	// node is 0 until the next copy selects one.
	node            cluster.NodeID
	unansweredCount int
	// At deadline another node gets the job too. The first may only be slow, so its result still counts, and timeout doubles.
	deadline, timeout time.Duration
	// assignedAt and uploadedBytes are those of node.
	assignedAt    time.Duration
	uploadedBytes uint64
	// triedNodes have got the job. uploaders are those of them that have reported no failure since.
	triedNodes, uploaders []cluster.NodeID
	// retry.retryAt is the time of the next copy.
	retry retryState
	// lackingMembers have failed on a record that no log server has.
	lackingMembers []cluster.NodeID
}

func (j *job) assignNode(node cluster.NodeID, now time.Duration) {
	j.node, j.unansweredCount, j.uploadedBytes, j.assignedAt, j.deadline = node, 0, 0, now, now+j.timeout
	if !slices.Contains(j.triedNodes, node) {
		j.triedNodes = append(j.triedNodes, node)
	}
	if !slices.Contains(j.uploaders, node) {
		j.uploaders = append(j.uploaders, node)
	}
}

func (j *job) removeUploader(node cluster.NodeID) {
	j.uploaders = slices.DeleteFunc(j.uploaders, func(id cluster.NodeID) bool { return id == node })
}

func (j *job) recordProgress(uploadedBytes uint64, now time.Duration) {
	if j.unansweredCount = 0; uploadedBytes > j.uploadedBytes {
		j.uploadedBytes, j.deadline = uploadedBytes, min(now+j.timeout, j.assignedAt+maxTimeoutCount*j.timeout)
	}
}

func (a *Archiver) sendJob(node cluster.NodeID, id protocol.JobID, losses cluster.AcceptedLosses) {
	a.Sender.Send(protocol.AddressOf(node), &protocol.ArchiveJob{
		JobID: id, Previous: a.attempt.base, Head: a.attempt.planned.Head, Retention: a.attempt.archived.Retention, AcceptedLosses: losses,
		IsRebuild: a.attempt.isRebuild, SkipsRewrites: a.attempt.isPartial || a.State.Damage.AffectsLastCheckpoint(),
		HoldsTrimming: a.State.Damage.HoldsTrimming(), Outage: a.State.Outage.Outage,
		IsArchiveLossAccepted: a.attempt.isRebuild && a.State.Damage.IsPermanent, RunningMembers: a.listOtherRunningMembers(id, node),
		LostHistory: a.attempt.lostHistory,
	})
}

func (a *Archiver) addJob(kind protocol.JobKind, slots cluster.SlotSet) {
	id := protocol.JobID{Attempt: a.attempt.planned.Number, Kind: kind, Slots: slots}
	a.attempt.jobs = append(a.attempt.jobs, &job{JobID: id, timeout: a.Limits.JobTimeout})
}

func (a *Archiver) sendJobs() {
	// listCandidates may append jobs.
	for index := 0; index < len(a.attempt.jobs); index++ {
		due := a.attempt.jobs[index]
		if a.Now < due.retry.retryAt {
			continue
		}
		if isLate := a.Now >= due.deadline; due.node != 0 && (isLate || due.unansweredCount >= maxUnansweredCount) {
			if a.unassignJob(due); isLate {
				due.timeout *= 2
			}
		}
		if candidates := a.listCandidates(due); len(candidates) > 0 && !slices.Contains(candidates, due.node) {
			due.assignNode(a.chooseUploader(due, candidates), a.Now)
		}
		if due.retry.retryAt = a.Now + jobRepeatInterval; due.node != 0 {
			due.unansweredCount++
			a.sendJob(due.node, due.JobID, a.selectAcceptedLosses(due))
		}
	}
}

func (a *Archiver) unassignJob(failed *job) {
	a.Peers.GetPeer(failed.node).JobFailedAt, failed.node = a.Now, 0
}

// listCandidates returns the nodes that can do a job. It first splits off, as a new job, the slots that their group does not own.
func (a *Archiver) listCandidates(due *job) []cluster.NodeID {
	view := a.State.View
	if due.Kind == protocol.HistoryJob {
		resolvers := view.ListResolvers()
		slices.Reverse(resolvers) // the history resolver is the last, and feeds no indexer
		return slices.DeleteFunc(resolvers, func(id cluster.NodeID) bool {
			head, found := a.attempt.heads[id]
			return found && head != a.attempt.planned.Head
		})
	}
	for _, group := range view.ListGroups() {
		if others := due.Slots.Subtract(group.Slots); others != due.Slots {
			if !others.IsEmpty() {
				due.Slots = due.Slots.Subtract(others)
				a.addJob(protocol.SlotJob, others)
			}
			return group.Members
		}
	}
	return nil
}

// chooseUploader prefers a healthy node that does not lag, and then the one whose last failure of a job is oldest.
// Any other node gets a job only after each of those has had it.
func (a *Archiver) chooseUploader(due *job, candidates []cluster.NodeID) cluster.NodeID {
	isCurrent := func(id cluster.NodeID) bool {
		peer := a.Peers.GetPeer(id)
		position := peer.Health.Position
		if a.attempt.isPartial { // no node may be ready
			if due.Kind == protocol.SlotJob {
				position = peer.Health.SlotPosition
			}
			return peer.IsUp(a.Now) && position >= a.attempt.planned.Head.Position
		}
		return a.Peers.IsResponsive(id) && (position >= a.attempt.planned.Head.Position || !a.Peers.IsLagging(position))
	}
	preferred := slices.DeleteFunc(slices.Clone(candidates), func(id cluster.NodeID) bool {
		return !isCurrent(id) || slices.Contains(due.triedNodes, id)
	})
	if len(preferred) > 0 {
		candidates = preferred
	}
	getPenalty := func(id cluster.NodeID) time.Duration {
		candidate := a.Peers.GetPeer(id)
		if !isCurrent(id) {
			// The penalty is finite, because the healthy candidates may fail for ever.
			return candidate.JobFailedAt + a.Limits.JobTimeout
		}
		return candidate.JobFailedAt
	}
	return slices.MinFunc(candidates, func(x, y cluster.NodeID) int { return cmp.Compare(getPenalty(x), getPenalty(y)) })
}

// HandleArchiveResult takes a node's response to a job.
func (c *Controller) HandleArchiveResult(from cluster.NodeID, result *protocol.ArchiveResult) {
	a := c.GetArchiver()
	if a == nil || a.attempt == nil || result.Attempt != a.attempt.planned.Number {
		return
	}
	current := a.attempt
	switch index := slices.IndexFunc(current.jobs, func(pending *job) bool { return pending.JobID == result.JobID }); {
	case result.Failure != "" && current.retentionGeneration != a.State.View.Retention.Generation && !current.isFinishing:
		a.endCycle(nil) // the attempt's position may have expired, so a repetition could fail for ever
	case result.Kind == protocol.HeadJob:
		a.handleHead(from, result)
	case index < 0:
	case result.IsDone:
		current.jobs = slices.Delete(current.jobs, index, index+1)
		a.addResult(from, result)
	case current.jobs[index].node != from:
		if result.Failure != "" {
			current.jobs[index].removeUploader(from)
		}
	case result.Failure != "":
		failed := current.jobs[index]
		remedy := a.recordMissingRecord(failed, from, result)
		a.recordFailure(&failed.retry, fmt.Sprintf("%s failed: %.500s%s", a.describeJob(failed, from), result.Failure, remedy))
		failed.removeUploader(from)
		if a.unassignJob(failed); current.isRebuild {
			a.rebuilder.recordJobFailure(failed)
		}
	default:
		current.jobs[index].recordProgress(result.UploadedBytes, a.Now)
	}
	a.advanceAttempt()
}

func (a *Archiver) addResult(from cluster.NodeID, result *protocol.ArchiveResult) {
	current := a.attempt
	// The next job should go to the same node, because any other would abandon its background rewrite.
	a.Peers.GetPeer(from).JobFailedAt = 0
	current.edit.Added = append(current.edit.Added, result.Edit.Added...)
	current.edit.Removed = append(current.edit.Removed, result.Edit.Removed...)
	current.isCollected = current.isCollected && result.IsCollected
	for _, entry := range result.Edit.Added {
		current.packUploaders[entry.File.Pack] = from
	}
	if result.MaintenanceFailure != "" {
		current.maintenanceFailure = fmt.Sprintf("the rewrite of archived data by %s failed: %.500s",
			a.GetNodeName(from), result.MaintenanceFailure)
		if current.base.CollectedGeneration < current.planned.RetentionGeneration {
			a.Peers.GetPeer(from).JobFailedAt = a.Now // any node can continue a collection
		}
	}
}

func (a *Archiver) describeJob(described *job, uploaders ...cluster.NodeID) string {
	description := "the upload of the history"
	if described.Kind == protocol.SlotJob {
		description = "the upload of slots"
	}
	if len(uploaders) > 0 {
		description += " by " + a.FormatNodeNames(uploaders)
	}
	return description
}
