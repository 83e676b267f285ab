package takeover

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// inspector draws conclusions from the commit high-water marks and the directory origins in the nodes' heartbeats.
type inspector struct {
	*controller.Environment
	raft RaftMember
	// origin is that of this node's directory, until its own heartbeat arrives.
	origin protocol.DirectoryOrigin
	// isOverridden is set from an operator's override until a leader has begun its term.
	isOverridden bool
}

// evidence is what one heartbeat shows to have been committed.
type evidence struct {
	protocol.WitnessReport
	viewVersion, position uint64
}

// getEvidence returns none for a node that has no history, or that has yet to join this restored one.
func (i *inspector) getEvidence(id cluster.NodeID) evidence {
	peer, view := i.Peers.GetPeer(id), i.State.View
	if peer.Report.HistoryID == "" {
		return evidence{WitnessReport: protocol.WitnessReport{Origin: peer.Report.Origin}}
	}
	if peer.Report.HistoryID != view.HistoryID && peer.ViewVersion < view.Version {
		return evidence{}
	}
	if member, _ := view.FindNode(id); member.Role == cluster.Sequencer { // its position may be from before a restore
		return evidence{peer.Report, peer.ViewVersion, 0}
	}
	return evidence{peer.Report, peer.ViewVersion, peer.Health.Position}
}

// describeMissingCommits returns "" if the applied state includes what the node id has seen.
func (i *inspector) describeMissingCommits(id cluster.NodeID, seen evidence) string {
	var missing string
	switch {
	case seen.position > i.State.LastPosition:
		missing = fmt.Sprint("position ", seen.position)
	case seen.viewVersion > i.State.View.Version || !i.State.Terms.IncludesPoint(seen.Point):
		missing = "commits that they lack"
	default:
		return ""
	}
	return fmt.Sprintf("they end at position %d, and %s has seen %s", i.State.LastPosition, i.GetNodeName(id), missing)
}

func (i *inspector) listMembers(isIncluded func(cluster.NodeID) bool) (members []cluster.NodeID) {
	for _, member := range i.State.View.Nodes {
		if !member.Removed && isIncluded(member.ID) {
			members = append(members, member.ID)
		}
	}
	return members
}

func (i *inspector) isUnreported(id cluster.NodeID) bool {
	peer := i.Peers.GetPeer(id)
	return peer.Boot == 0 || peer.Report.HistoryID != "" && peer.Report.HistoryID != i.State.View.HistoryID
}

// findMissingCommits includes the nodes that the view lacks, because their addition may be among the lost commits.
// includesCopies also covers the directories that began empty, because such a node may have its view or position from a copy.
func (i *inspector) findMissingCommits(includesCopies bool) string {
	for _, id := range i.Peers.ListPeers() {
		if seen := i.getEvidence(id); i.Peers.GetPeer(id).IsUp(i.Now) && (includesCopies || seen.Origin == protocol.OriginInPlace) {
			if missing := i.describeMissingCommits(id, seen); missing != "" {
				return missing
			}
		}
	}
	return ""
}

func (i *inspector) getOwnOrigin() protocol.DirectoryOrigin {
	if self := i.Peers.FindPeer(i.Self); self != nil && self.Boot != 0 {
		return self.Report.Origin
	}
	return i.origin
}

func (i *inspector) hasOrigin(id cluster.NodeID, origin protocol.DirectoryOrigin) bool {
	if peer := i.Peers.GetPeer(id); peer.Boot == 0 {
		return id == i.Self && i.origin == origin || origin != protocol.OriginInPlace && peer.Report.Origin == origin
	}
	return i.getEvidence(id).Origin == origin
}

// isMove reports whether copiedVoters were copied after a clean stop, while a quorum of each shard kept running. Any later
// commit would then follow a new term, which those log servers would have seen. The nodes in assumed count as such evidence.
func (i *inspector) isMove(copiedVoters, assumed []cluster.NodeID) bool {
	for _, shard := range i.State.View.Shards {
		uninterrupted := slices.DeleteFunc(slices.Clone(shard.Members[:]), func(id cluster.NodeID) bool {
			return !i.getEvidence(id).IsConfirmed && !slices.Contains(assumed, id)
		})
		if len(uninterrupted) < cluster.Quorum {
			return false
		}
	}
	return !slices.ContainsFunc(copiedVoters, func(id cluster.NodeID) bool {
		return !i.getEvidence(id).IsFinal && !slices.Contains(assumed, id)
	})
}

// hasSeenInPlaceMajority reports whether the voter id is up, and found a majority of the voters on their own directories at its rejoin.
// That covers the voters that this node cannot reach.
func (i *inspector) hasSeenInPlaceMajority(id cluster.NodeID) bool {
	if id == i.Self {
		return i.raft.IsMajorityInPlace()
	}
	return i.Peers.GetPeer(id).IsUp(i.Now) && i.Peers.GetPeer(id).IsMajorityInPlace
}

// detectRestore reports whether the voters run on copies, and too few nodes remain that would have seen any later commit.
func (i *inspector) detectRestore() (isRestored bool, waitReason string) {
	voters := i.raft.GetStatus().Membership.Voters
	// A member may have seen any commit, or changed its disk, since its last heartbeat.
	isAbsent := func(id cluster.NodeID) bool { return id != i.Self && !i.Peers.GetPeer(id).IsUp(i.Now) }
	isInPlace := func(id cluster.NodeID) bool { return !isAbsent(id) && i.hasOrigin(id, protocol.OriginInPlace) }
	replaced := slices.DeleteFunc(slices.Clone(voters), isInPlace)
	hasCopy := slices.ContainsFunc(replaced, func(id cluster.NodeID) bool { return i.hasOrigin(id, protocol.OriginCopy) })
	if !hasCopy || len(replaced) < controller.GetMajority(len(voters)) {
		return false, ""
	}
	absent := i.listMembers(isAbsent)
	inPlaceCount := len(i.listMembers(isInPlace))
	replacedCount := len(i.listMembers(func(id cluster.NodeID) bool { return !isAbsent(id) && !isInPlace(id) }))
	if i.isMove(replaced, nil) {
		return false, ""
	}
	// A restore discards state, so silence can cause a wait, but never completes the majority.
	isMajorityInPlace := slices.ContainsFunc(replaced, i.hasSeenInPlaceMajority)
	unreported := slices.DeleteFunc(slices.Clone(replaced), func(id cluster.NodeID) bool {
		isOutdated := isMajorityInPlace && isAbsent(id)
		return !isOutdated && (i.hasOrigin(id, protocol.OriginCopy) || i.hasOrigin(id, protocol.OriginEmpty))
	})
	if len(replaced)-len(unreported) < controller.GetMajority(len(voters)) {
		if isMajorityInPlace || i.isOverridden {
			return false, ""
		}
		return false, fmt.Sprintf("a voter runs on a copy of its directory, so it waits for %s, which may run on copies too; "+
			"start them, or override its gate", i.FormatNodeNames(unreported))
	}
	isUndecided := replacedCount < inPlaceCount+len(absent)
	if silent := i.listMembers(func(id cluster.NodeID) bool { return i.Peers.GetPeer(id).Boot == 0 }); i.isMove(replaced, silent) {
		absent, isUndecided = silent, true
	}
	if len(absent) > 0 && !i.isOverridden && isUndecided {
		return false, fmt.Sprintf("the sequencers run on copies of their directories, so it waits for %s, which may have seen later commits; "+
			"start them, or override its gate", i.FormatNodeNames(absent))
	}
	return replacedCount >= inPlaceCount, ""
}
