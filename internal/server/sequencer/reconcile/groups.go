package reconcile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// View.PlanGroups says what each indexer acquires. This file commits, on proofs, the steps after which another one drops a slot.

// GroupReconciler moves slots and indexers between the groups.
type GroupReconciler struct {
	*controller.Term
	proposer   *ViewProposer
	readProofs *readProofs
	guard      *copyGuard
	// settledVersion is that of a view whose groups need no further step.
	settledVersion uint64
}

// reconcileGroups proposes the next step. The view holds all progress, so a new leader continues it.
func (g *GroupReconciler) reconcileGroups() {
	current := g.State.View
	if g.settledVersion == current.Version {
		return
	}
	view := g.State.CloneNextView()
	isChanging := len(view.Drains) > 0 || slices.ContainsFunc(view.Groups, cluster.Group.IsAcquiring)
	if !isChanging && equalGroups(view.PlanGroups(cluster.AllowLeaving), current.Groups) {
		g.settledVersion = current.Version
		return
	}
	for index := range view.Groups {
		g.commitAcquisitions(view.Groups, &view.Groups[index])
	}
	view.Groups = view.PlanGroups(g.mayLeaveGroup)
	if g.redirectMoves(view.Groups); !equalGroups(view.Groups, current.Groups) {
		g.proposer.proposeStep(view)
	}
}

// findLostSlots returns the slots of the groups whose indexers are all down, and of which the operator is removing one.
func (g *GroupReconciler) findLostSlots(groups []cluster.Group) (lost cluster.SlotSet) {
	for _, group := range groups {
		if slices.ContainsFunc(group.Members, g.State.View.IsDraining) && g.areAllDown(group.ListIndexers()) {
			lost = lost.Union(group.Slots)
		}
	}
	return lost
}

// redirectMoves spreads the lost slots over the groups with a running indexer. The plan, which ignores health, may choose a lost group.
func (g *GroupReconciler) redirectMoves(groups []cluster.Group) {
	lost := g.findLostSlots(groups)
	var running []*cluster.Group
	for index := range groups {
		group := &groups[index]
		if group.IncomingSlots = group.IncomingSlots.Subtract(lost); !g.areAllDown(group.ListIndexers()) {
			running = append(running, group)
		}
	}
	for slot := range lost.All() {
		if len(running) > 0 {
			running[int(slot)%len(running)].IncomingSlots.Add(slot)
		}
	}
}

func (g *GroupReconciler) areAllDown(ids []cluster.NodeID) bool {
	_, running := partitionNodes(ids, g.Peers.IsDown)
	return len(running) == 0
}

func equalGroups(a, b []cluster.Group) bool { return slices.EqualFunc(a, b, cluster.Group.Equal) }

func (p *readProofs) partitionByProof(indexers []cluster.NodeID, slots cluster.SlotSet) (proved, awaited []cluster.NodeID) {
	return partitionNodes(indexers, func(id cluster.NodeID) bool { return p.hasProvedSlots(id, slots) })
}

// commitAcquisitions edits groups, of which group is one.
func (g *GroupReconciler) commitAcquisitions(groups []cluster.Group, group *cluster.Group) {
	joined, joining := g.readProofs.partitionByProof(group.Joining, group.Slots)
	group.Members, group.Joining = append(group.Members, joined...), joining
	if group.IncomingSlots.IsEmpty() {
		return
	}
	// A joining indexer serves nothing, so its proof alone moves no slot.
	proved, awaited := g.readProofs.partitionByProof(g.listAcquirers(*group), group.IncomingSlots)
	if len(awaited) > 0 || !slices.ContainsFunc(proved, func(id cluster.NodeID) bool { return slices.Contains(group.Members, id) }) ||
		g.guard.describeWait(abandonment{receivingGroup: group.ID}, cluster.Indexer) != "" {
		g.commitLostSlots(groups, group)
		return
	}
	moveSlots(groups, group, group.IncomingSlots)
}

// commitLostSlots moves the incoming slots that are lost. Nobody serves them, so they do not wait
// for those of group's indexers that are down too. These become joining until they prove the slots.
func (g *GroupReconciler) commitLostSlots(groups []cluster.Group, group *cluster.Group) {
	lost := g.findLostSlots(groups).Intersect(group.IncomingSlots)
	if lost.IsEmpty() {
		return
	}
	proved, awaited := g.readProofs.partitionByProof(group.ListIndexers(), group.Slots.Union(lost))
	if len(proved) > 0 && g.areAllDown(awaited) {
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
func (g *GroupReconciler) listAcquirers(group cluster.Group) []cluster.NodeID {
	return slices.DeleteFunc(group.ListIndexers(), func(id cluster.NodeID) bool { return g.State.View.IsDraining(id) && g.Peers.IsDown(id) })
}

// mayLeaveGroup is a cluster.LeaveRule.
func (g *GroupReconciler) mayLeaveGroup(indexer cluster.NodeID, wasMember bool, remainder cluster.Group) bool {
	if g.Peers.IsDown(indexer) || !wasMember {
		return !g.Peers.IsDown(indexer)
	}
	proved, _ := g.readProofs.partitionByProof(g.State.ExcludeDraining(remainder.Members), remainder.Slots)
	return g.State.View.GetIndexerDomains().AreRedundant(proved) &&
		g.guard.describeWait(abandonment{regroupedIndexer: indexer}, cluster.Indexer) == ""
}

// describeGroupWait returns "" if no slot depends on the draining indexer.
func (g *GroupReconciler) describeGroupWait(leaving cluster.NodeID) string {
	view := g.State.View
	group, _ := view.FindGroupOf(leaving)
	if group.Slots.IsEmpty() || !slices.Contains(group.Members, leaving) {
		return ""
	}
	proved, awaited := g.readProofs.partitionByProof(g.State.ExcludeDraining(group.Members), group.Slots)
	if g.readProofs.canSucceed(leaving, proved, listRemainingNodes(view, cluster.Indexer)) {
		return ""
	}
	waits := g.describeSlotWaits(append(awaited, group.Joining...), group.Slots)
	for _, other := range view.Groups {
		if !other.IncomingSlots.Intersect(group.Slots).IsEmpty() {
			waits = append(waits, g.DescribeAcquisition(other))
		}
	}
	if len(waits) == 0 {
		return fmt.Sprintf("another indexer to join group %d", group.ID)
	}
	return strings.Join(waits, ", and for ")
}

// DescribeAcquisition says what a group's joining indexers and incoming slots wait for.
func (g *GroupReconciler) DescribeAcquisition(group cluster.Group) string {
	acquirers := group.Joining
	if !group.IncomingSlots.IsEmpty() {
		if wait := g.guard.getLastWait(abandonment{receivingGroup: group.ID}); wait != "" {
			return wait
		}
		acquirers = g.listAcquirers(group)
	}
	return strings.Join(g.describeSlotWaits(acquirers, group.Slots.Union(group.IncomingSlots)), ", and for ")
}

// describeSlotWaits uses the last proofs, of any round, so that its text changes only with progress.
func (g *GroupReconciler) describeSlotWaits(indexers []cluster.NodeID, slots cluster.SlotSet) (waits []string) {
	for _, id := range indexers {
		if g.Peers.IsDown(id) {
			waits = append(waits, g.GetNodeName(id)+" to be ready")
		} else if missing := slots.Subtract(g.readProofs.slots[id].Slots); !missing.IsEmpty() {
			waits = append(waits, fmt.Sprintf("%s to acquire %d slots", g.GetNodeName(id), missing.Len()))
		}
	}
	if len(waits) == 0 && len(indexers) > 0 {
		return []string{"a proof of the slots from " + g.FormatNodeNames(indexers)}
	}
	return waits
}
