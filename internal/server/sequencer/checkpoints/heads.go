package checkpoints

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// unconfirmedHead is a head that an attempt took from one resolver, because no other one responded.
type unconfirmedHead struct {
	source   cluster.NodeID
	position uint64
}

func (a *Archiver) queryHeads() {
	if current := a.attempt; !a.acceptHead() && a.Now >= current.nextHeadQuery {
		current.nextHeadQuery = a.Now + jobRepeatInterval
		for _, resolver := range a.State.View.ListResolvers() {
			a.sendJob(resolver, protocol.JobID{Attempt: current.planned.Number, Kind: protocol.HeadJob}, nil)
		}
	}
}

func (a *Archiver) handleHead(from cluster.NodeID, result *protocol.ArchiveResult) {
	current, resolvers := a.attempt, a.State.View.ListResolvers()
	if !current.isHeadAgreed && result.Failure != "" {
		current.headFailure = fmt.Sprintf(" (%s: %.500s)", a.GetNodeName(from), result.Failure)
	}
	if current.isHeadAgreed || !result.IsDone || result.Head.Position != current.planned.Head.Position || !slices.Contains(resolvers, from) {
		return
	}
	if len(current.heads) == 0 {
		current.confirmationDeadline = a.Now + a.Limits.JobTimeout
	}
	current.heads[from] = result.Head
	for _, resolver := range resolvers {
		if head, found := current.heads[resolver]; found && head != result.Head {
			a.recordFailure(&a.retry, fmt.Sprintf("the resolvers %s and %s have different hashes at position %d",
				a.GetNodeName(min(from, resolver)), a.GetNodeName(max(from, resolver)), head.Position))
		}
	}
	a.acceptHead()
}

// acceptHead starts the uploads once two resolvers have named the same head.
// One resolver suffices if no other has named a head, and none is expected to.
func (a *Archiver) acceptHead() bool {
	current := a.attempt
	sources := slices.DeleteFunc(a.State.View.ListResolvers(), func(id cluster.NodeID) bool { return current.heads[id].Position == 0 })
	for index, source := range sources {
		head := current.heads[source]
		switch {
		case slices.ContainsFunc(sources[:index], func(id cluster.NodeID) bool { return current.heads[id] == head }):
			a.unconfirmed = unconfirmedHead{}
		case len(sources) == 1 && !a.isConfirmationExpected(source):
			a.unconfirmed = unconfirmedHead{source, head.Position}
		default:
			continue
		}
		current.planned.Head, current.isHeadAgreed = head, true
		a.addJob(protocol.HistoryJob, cluster.SlotSet{})
		a.addJob(protocol.SlotJob, cluster.AllSlots)
		return true
	}
	return false
}

func (a *Archiver) listOtherResolvers(source cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(a.State.View.ListResolvers(), func(id cluster.NodeID) bool { return id == source })
}

// isConfirmationExpected ends at a deadline, because a resolver that runs may be full, lagging or isolated.
// It does not wait for one that has yet to reach the last unconfirmed head.
func (a *Archiver) isConfirmationExpected(source cluster.NodeID) bool {
	return a.Now < a.attempt.confirmationDeadline && slices.ContainsFunc(a.listOtherResolvers(source), func(id cluster.NodeID) bool {
		isStalled := a.attempt.isPartial && a.Peers.GetPeer(id).Health.Position < a.attempt.planned.Head.Position
		return !a.Peers.IsDown(id) && !isStalled && a.hasReachedUnconfirmedHead(id)
	})
}

func (a *Archiver) hasReachedUnconfirmedHead(id cluster.NodeID) bool {
	return a.Peers.GetPeer(id).Health.Position >= a.unconfirmed.position
}

// DescribeUnconfirmedHead returns "" once a second resolver has reached the head. The resolvers then compare their hashes themselves.
func (a *Archiver) DescribeUnconfirmedHead() string {
	others := a.listOtherResolvers(a.unconfirmed.source)
	if len(others) == 0 || slices.ContainsFunc(others, a.hasReachedUnconfirmedHead) {
		return ""
	}
	return fmt.Sprintf("checkpoints continue with the hashes of %s alone, because position %d is missing on %s",
		a.GetNodeName(a.unconfirmed.source), a.unconfirmed.position, a.FormatNodeNames(others))
}
