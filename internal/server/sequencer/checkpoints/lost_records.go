package checkpoints

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// hasFailedOnEveryMember reports whether each running owner of the job's slots has lacked content that no log server has.
// Until then another member may have that content in its cache, so the job may write no tombstone.
func (a *Archiver) hasFailedOnEveryMember(pending *job) bool {
	mayHaveContent := func(id cluster.NodeID) bool {
		return !a.Peers.IsDown(id) && !slices.Contains(pending.lackingMembers, id)
	}
	return len(pending.lackingMembers) > 0 &&
		!slices.ContainsFunc(a.State.View.GetSlotOwner(pending.Slots.GetFirst()).Members, mayHaveContent)
}

func (a *Archiver) listOtherRunningMembers(id protocol.JobID, uploader cluster.NodeID) []cluster.NodeID {
	if id.Kind != protocol.SlotJob {
		return nil
	}
	members := slices.Clone(a.State.View.GetSlotOwner(id.Slots.GetFirst()).Members)
	return slices.DeleteFunc(members, func(member cluster.NodeID) bool { return member == uploader || a.Peers.IsDown(member) })
}

func (a *Archiver) selectAcceptedLosses(pending *job) cluster.AcceptedLosses {
	if !a.hasFailedOnEveryMember(pending) {
		return nil
	}
	return a.State.View.AcceptedLosses
}

// recordMissingRecord takes a failed result of node. It returns the remedy, or "" if there is none yet.
func (a *Archiver) recordMissingRecord(failed *job, node cluster.NodeID, result *protocol.ArchiveResult) string {
	if _, exists := a.State.View.FindShard(result.MissingShard); !exists { // only the archive had the records of a retired shard
		return ""
	}
	wasPermitted := a.hasFailedOnEveryMember(failed)
	if !slices.Contains(failed.lackingMembers, node) {
		failed.lackingMembers = append(failed.lackingMembers, node)
	}
	if !wasPermitted {
		return ""
	}
	return fmt.Sprintf("; start a log server on a former disk that has it, or give it up with `cutlog cluster accept-data-loss %d`",
		result.MissingShard)
}
