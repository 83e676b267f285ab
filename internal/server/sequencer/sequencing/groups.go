package sequencing

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// View.PlanGroups says what each indexer acquires. This file commits, on proofs, the steps after which another one drops a slot.

// reconcileGroups proposes the next step. The view holds all progress, so a new leader continues it.
func (l *leader) reconcileGroups() {
	current := l.state.view
	if l.settledGroupsVersion == current.Version {
		return
	}
	view := l.cloneNextView()
	if !slices.ContainsFunc(view.Groups, cluster.Group.IsAcquiring) && equalGroups(view.PlanGroups(cluster.AllowLeaving), current.Groups) {
		l.settledGroupsVersion = current.Version
		return
	}
	for index := range view.Groups {
		l.commitAcquisitions(view.Groups, &view.Groups[index])
	}
	if view.Groups = view.PlanGroups(l.mayLeaveGroup); !equalGroups(view.Groups, current.Groups) {
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
	}
}

func equalGroups(a, b []cluster.Group) bool { return slices.EqualFunc(a, b, cluster.Group.Equal) }

func (l *leader) partitionByProof(indexers []cluster.NodeID, slots cluster.SlotSet) (proved, awaited []cluster.NodeID) {
	return partitionNodes(indexers, func(id cluster.NodeID) bool { return l.hasProvedSlots(id, slots) })
}

// commitAcquisitions edits groups, of which group is one.
func (l *leader) commitAcquisitions(groups []cluster.Group, group *cluster.Group) {
	joined, joining := l.partitionByProof(group.Joining, group.Slots)
	group.Members, group.Joining = append(group.Members, joined...), joining
	if group.IncomingSlots.IsEmpty() {
		return
	}
	if proved, awaited := l.partitionByProof(l.listAcquirers(*group), group.IncomingSlots); len(proved) == 0 || len(awaited) > 0 {
		return
	}
	for index := range groups {
		groups[index].Slots = groups[index].Slots.Subtract(group.IncomingSlots)
	}
	group.Slots, group.IncomingSlots = group.Slots.Union(group.IncomingSlots), cluster.SlotSet{}
}

// listAcquirers returns the indexers whose proofs a move to group needs.
func (l *leader) listAcquirers(group cluster.Group) []cluster.NodeID {
	return slices.DeleteFunc(group.ListIndexers(), func(id cluster.NodeID) bool { return l.state.view.IsDraining(id) && l.isDown(id) })
}

// mayLeaveGroup is a cluster.LeaveRule.
func (l *leader) mayLeaveGroup(indexer cluster.NodeID, wasMember bool, remainder cluster.Group) bool {
	if l.isDown(indexer) || !wasMember {
		return !l.isDown(indexer)
	}
	proved, _ := l.partitionByProof(l.excludeDraining(remainder.Members), remainder.Slots)
	return len(l.state.view.ListHosts(proved)) >= cluster.MinGroupHostCount
}

func (l *leader) excludeDraining(ids []cluster.NodeID) []cluster.NodeID {
	return slices.DeleteFunc(slices.Clone(ids), l.state.view.IsDraining)
}

// describeGroupWait returns "" if no slot depends on the draining indexer.
func (l *leader) describeGroupWait(leaving cluster.NodeID) string {
	view := l.state.view
	group, _ := view.FindGroupOf(leaving)
	if group.Slots.IsEmpty() || !slices.Contains(group.Members, leaving) {
		return ""
	}
	proved, awaited := l.partitionByProof(l.excludeDraining(group.Members), group.Slots)
	if l.canSucceed(leaving, proved, listRemainingNodes(view, cluster.Indexer)) {
		return ""
	}
	waits := l.describeSlotWaits(append(awaited, group.Joining...), group.Slots)
	for _, other := range view.Groups {
		if !other.IncomingSlots.Intersect(group.Slots).IsEmpty() {
			waits = append(waits, l.describeAcquisition(other))
		}
	}
	if len(waits) == 0 {
		return fmt.Sprintf("another indexer to join group %d", group.ID)
	}
	return strings.Join(waits, ", and for ")
}

// describeAcquisition says what a group's joining indexers and incoming slots wait for.
func (l *leader) describeAcquisition(group cluster.Group) string {
	acquirers := group.Joining
	if !group.IncomingSlots.IsEmpty() {
		acquirers = l.listAcquirers(group)
	}
	return strings.Join(l.describeSlotWaits(acquirers, group.Slots.Union(group.IncomingSlots)), ", and for ")
}

// describeSlotWaits uses the last proofs, of any round, so that its text changes only with progress.
func (l *leader) describeSlotWaits(indexers []cluster.NodeID, slots cluster.SlotSet) (waits []string) {
	for _, id := range indexers {
		if l.isDown(id) {
			waits = append(waits, l.getNodeName(id)+" to be ready")
		} else if missing := slots.Subtract(l.readProofs.slots[id].Slots); !missing.IsEmpty() {
			waits = append(waits, fmt.Sprintf("%s to acquire %d slots", l.getNodeName(id), missing.Len()))
		}
	}
	if len(waits) == 0 && len(indexers) > 0 {
		return []string{"a proof of the slots from " + l.formatNodeNames(indexers)}
	}
	return waits
}
