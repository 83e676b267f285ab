package cluster

import (
	"cmp"
	"slices"
)

// MinGroupHostCount hosts let a group, or the resolvers, tolerate the loss of one.
const MinGroupHostCount = 2

// Beyond maxPairCount groups, each has three indexers. Among so many, some pair has two slow
// machines, and the survivor of a pair cannot carry a burst (journal/burst.md).
// In three zones each has three from the start, so that every zone's clients find their slots in it.
const maxPairCount, largeGroupSize = 16, 3

// LeaveRule reports whether an indexer may leave for another group. remainder is its group without it.
type LeaveRule func(indexer NodeID, wasMember bool, remainder Group) bool

// AllowLeaving is the LeaveRule that refuses nothing.
func AllowLeaving(NodeID, bool, Group) bool { return true }

// groupPlanner edits a copy of a view's groups. A group is redundant if its indexers that are not draining span two failure domains.
// No step makes a redundant group lose that property, so repeated planning reaches a fixed point.
type groupPlanner struct {
	view     *View
	domains  FailureDomains
	groups   []Group
	mayLeave LeaveRule
	// unassigned has the indexers that are in no group, and not draining.
	unassigned []NodeID
}

// PlanGroups returns the next step from v.Groups toward as many full groups as the indexers allow, with equal shares of the slots.
// It changes no slot's owner, and gives no member to a group that owns slots: those steps need proofs.
func (v *View) PlanGroups(mayLeave LeaveRule) []Group {
	p := &groupPlanner{view: v, domains: v.GetIndexerDomains(), groups: cloneGroups(v.Groups), mayLeave: mayLeave}
	p.pruneGroups()
	p.unassigned = slices.DeleteFunc(v.ListActiveNodes(Indexer), func(id NodeID) bool {
		return v.IsDraining(id) || slices.ContainsFunc(p.groups, func(group Group) bool { return group.Contains(id) })
	})
	p.repairGroups()
	for len(p.groups) < SlotCount && p.formGroup() {
	}
	p.assignRemainder()
	p.planMoves()
	return p.groups
}

// ListHosts returns the distinct hosts of nodes.
func (v *View) ListHosts(nodes []NodeID) (hosts []string) {
	for _, id := range nodes {
		if node, _ := v.FindNode(id); !slices.Contains(hosts, node.Host) {
			hosts = append(hosts, node.Host)
		}
	}
	return hosts
}

func (p *groupPlanner) listRemaining(group Group) []NodeID {
	return slices.DeleteFunc(group.ListIndexers(), p.view.IsDraining)
}

func (p *groupPlanner) isRedundant(group Group) bool {
	return p.domains.AreRedundant(p.listRemaining(group))
}

// pruneGroups keeps a draining indexer only while it serves slots.
func (p *groupPlanner) pruneGroups() {
	for index, group := range p.groups {
		for _, id := range group.ListIndexers() {
			servesSlots := !group.Slots.IsEmpty() && slices.Contains(group.Members, id)
			if node, _ := p.view.FindNode(id); node.Removed || p.view.IsDraining(id) && !servesSlots {
				p.groups[index].Remove(id)
			}
		}
	}
	p.groups = slices.DeleteFunc(p.groups, func(group Group) bool { return group.Slots.IsEmpty() && !p.isRedundant(group) })
}

func (p *groupPlanner) repairGroups() {
	for index := range p.groups {
		for !p.isRedundant(p.groups[index]) {
			taken := p.takeIndexer(p.listRemaining(p.groups[index]), MinGroupHostCount)
			if taken == 0 {
				break
			}
			p.groups[index].Add(taken)
		}
	}
}

// formGroup changes nothing unless it finds all the indexers of a new group.
func (p *groupPlanner) formGroup() bool {
	trial := *p
	trial.groups, trial.unassigned = cloneGroups(p.groups), slices.Clone(p.unassigned)
	size, members := MinGroupHostCount, []NodeID(nil)
	if len(p.groups) >= maxPairCount || p.view.countZones(Indexer) >= MinZoneCount {
		size = largeGroupSize
	}
	indexerCount := len(p.unassigned)
	for _, group := range p.groups {
		indexerCount += len(p.listRemaining(group))
	}
	if size == largeGroupSize && indexerCount < size*(len(p.groups)+1) {
		return false
	}
	for range size {
		taken := trial.takeIndexer(members, size)
		if taken == 0 {
			return false
		}
		members = append(members, taken)
	}
	*p = trial
	slices.Sort(members)
	p.appendGroup(members...)
	return true
}

func (p *groupPlanner) appendGroup(members ...NodeID) {
	id := GroupID(1)
	if len(p.groups) > 0 {
		id = p.groups[len(p.groups)-1].ID + 1
	}
	p.groups = append(p.groups, Group{ID: id, Members: members})
}

// takeIndexer returns an indexer that chooseIndexer accepts, or 0.
// It is unassigned, or leaves a group that stays redundant and keeps minSize indexers.
func (p *groupPlanner) takeIndexer(peers []NodeID, minSize int) NodeID {
	if chosen := p.chooseIndexer(p.unassigned, peers); chosen != 0 {
		p.unassigned = deleteNode(p.unassigned, chosen)
		return chosen
	}
	var surplus []NodeID
	for _, group := range p.groups {
		if len(p.listRemaining(group)) <= minSize {
			continue
		}
		// The newest comes first, because it has the least data to lose.
		for _, id := range slices.Backward(p.listRemaining(group)) {
			remainder := group
			if remainder.Remove(id); p.isRedundant(remainder) && p.mayLeave(id, slices.Contains(group.Members, id), remainder) {
				surplus = append(surplus, id)
			}
		}
	}
	chosen := p.chooseIndexer(surplus, peers)
	for index := range p.groups {
		p.groups[index].Remove(chosen)
	}
	return chosen
}

// chooseIndexer returns a candidate on another host than peers, and in another domain if they share one.
// It prefers a new domain, then the one with the most candidates, which leaves the most pairs, and then a new zone.
func (p *groupPlanner) chooseIndexer(candidates, peers []NodeID) (chosen NodeID) {
	peerHosts, peerDomains, candidateCounts := p.view.ListHosts(peers), p.domains.listDomains(peers), map[failureDomain]int{}
	for _, id := range candidates {
		candidateCounts[p.domains.getDomain(id)]++
	}
	var bestRank []int
	for _, id := range candidates {
		candidate, _ := p.view.FindNode(id)
		domain, sharedCount := p.domains.getDomain(id), 0
		if slices.Contains(peerDomains, domain) {
			sharedCount = 1
		}
		if slices.Contains(peerHosts, candidate.Host) || sharedCount > 0 && len(peerDomains) == 1 {
			continue
		}
		rank := []int{-sharedCount, candidateCounts[domain], -len(p.view.ListNodesInZone(peers, candidate.Zone))}
		if slices.Compare(rank, bestRank) > 0 {
			chosen, bestRank = id, rank
		}
	}
	return chosen
}

// listReceivers returns the groups that are to own slots: the redundant ones or, without any, the one with the most indexers.
func (p *groupPlanner) listReceivers() (receivers []*Group) {
	var largest *Group
	for index := range p.groups {
		group := &p.groups[index]
		if p.isRedundant(*group) {
			receivers = append(receivers, group)
		}
		if largest == nil || len(p.listRemaining(*group)) > len(p.listRemaining(*largest)) {
			largest = group
		}
	}
	if receivers == nil {
		return []*Group{largest}
	}
	return receivers
}

func (p *groupPlanner) assignRemainder() {
	if len(p.groups) == 0 {
		p.appendGroup()
	}
	for _, id := range p.unassigned {
		added, _ := p.view.FindNode(id)
		countInZone := func(group *Group) int { return len(p.view.ListNodesInZone(p.listRemaining(*group), added.Zone)) }
		slices.MinFunc(p.listReceivers(), func(a, b *Group) int {
			return cmp.Or(cmp.Compare(len(p.listRemaining(*a)), len(p.listRemaining(*b))), cmp.Compare(countInZone(a), countInZone(b)))
		}).Add(id)
	}
}

// planMoves sets IncomingSlots. It moves the fewest slots, and keeps the moves in progress that are still useful.
func (p *groupPlanner) planMoves() {
	receivers, excessCounts := p.listReceivers(), map[*Group]int{}
	slices.SortStableFunc(receivers, func(a, b *Group) int { return cmp.Compare(b.Slots.Len(), a.Slots.Len()) })
	for index := range SlotCount {
		excessCounts[receivers[index%len(receivers)]]--
	}
	var owners [SlotCount]*Group
	inProgress := map[*Group]SlotSet{}
	for index := range p.groups {
		group := &p.groups[index]
		inProgress[group], group.IncomingSlots = group.IncomingSlots, SlotSet{}
		for slot := range group.Slots.All() {
			owners[slot] = group
			excessCounts[group]++
		}
	}
	moveSlots := func(receiver *Group, candidates SlotSet) {
		for slot := range candidates.All() {
			if owner := owners[slot]; excessCounts[receiver] < 0 && excessCounts[owner] > 0 {
				receiver.IncomingSlots.Add(slot)
				excessCounts[receiver]++
				excessCounts[owner]--
				owners[slot] = nil
			}
		}
	}
	for _, receiver := range receivers {
		moveSlots(receiver, inProgress[receiver])
	}
	for _, receiver := range receivers {
		moveSlots(receiver, AllSlots)
	}
}
