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
	isChanging := len(view.Drains) > 0 || slices.ContainsFunc(view.Groups, cluster.Group.IsAcquiring)
	if !isChanging && equalGroups(view.PlanGroups(cluster.AllowLeaving), current.Groups) {
		l.settledGroupsVersion = current.Version
		return
	}
	for index := range view.Groups {
		l.commitAcquisitions(view.Groups, &view.Groups[index])
	}
	view.Groups = view.PlanGroups(l.mayLeaveGroup)
	if l.redirectMoves(view.Groups); !equalGroups(view.Groups, current.Groups) {
		_ = l.proposeView(&command{kind: commandSetView, view: view}, func(error) {}) // the next check repeats a refused proposal
	}
}

// findLostSlots returns the slots of the groups whose indexers are all down, and of which the operator is removing one.
func (l *leader) findLostSlots(groups []cluster.Group) (lost cluster.SlotSet) {
	for _, group := range groups {
		if slices.ContainsFunc(group.Members, l.state.view.IsDraining) && l.areAllDown(group.ListIndexers()) {
			lost = lost.Union(group.Slots)
		}
	}
	return lost
}

// redirectMoves spreads the lost slots over the groups with a running indexer. The plan, which ignores health, may choose a lost group.
func (l *leader) redirectMoves(groups []cluster.Group) {
	lost := l.findLostSlots(groups)
	var running []*cluster.Group
	for index := range groups {
		group := &groups[index]
		if group.IncomingSlots = group.IncomingSlots.Subtract(lost); !l.areAllDown(group.ListIndexers()) {
			running = append(running, group)
		}
	}
	for slot := range lost.All() {
		if len(running) > 0 {
			running[int(slot)%len(running)].IncomingSlots.Add(slot)
		}
	}
}

func (l *leader) areAllDown(ids []cluster.NodeID) bool {
	_, running := partitionNodes(ids, l.isDown)
	return len(running) == 0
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
		l.commitLostSlots(groups, group)
		return
	}
	moveSlots(groups, group, group.IncomingSlots)
}

// commitLostSlots moves the incoming slots that are lost. Nobody serves them, so they do not wait
// for those of group's indexers that are down too. These become joining until they prove the slots.
func (l *leader) commitLostSlots(groups []cluster.Group, group *cluster.Group) {
	lost := l.findLostSlots(groups).Intersect(group.IncomingSlots)
	if lost.IsEmpty() {
		return
	}
	if proved, awaited := l.partitionByProof(group.ListIndexers(), group.Slots.Union(lost)); len(proved) > 0 && l.areAllDown(awaited) {
		group.Members, group.Joining = proved, awaited
		moveSlots(groups, group, lost)
	}
}

func moveSlots(groups []cluster.Group, receiver *cluster.Group, slots cluster.SlotSet) {
	for index := range groups {
		groups[index].Slots = groups[index].Slots.Subtract(slots)
	}
	receiver.Slots, receiver.IncomingSlots = receiver.Slots.Union(slots), receiver.IncomingSlots.Subtract(slots)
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
