package cluster

import (
	"fmt"
	"slices"
	"strings"
)

func listNames(view *View, ids []NodeID) (names []string) {
	for _, id := range ids {
		node, _ := view.FindNode(id)
		names = append(names, node.Name)
	}
	return names
}

func listGroupStatuses(view *View) (statuses []GroupStatus) {
	for _, group := range view.ListGroups() {
		statuses = append(statuses, GroupStatus{
			ID: group.ID, Members: listNames(view, group.Members), Joining: listNames(view, group.Joining),
			SlotCount: uint32(group.Slots.Len()), IncomingSlotCount: uint32(group.IncomingSlots.Len()),
		})
	}
	return statuses
}

// describeReadTier returns the problems of the groups and of the resolvers as a whole.
func describeReadTier(view *View, observations map[NodeID]Observation) (problems []string) {
	isHealthy := func(id NodeID) bool { return observations[id].Ready && !observations[id].IsDown }
	indexers := view.ListActiveNodes(Indexer)
	// An indexer that is not ready may still resolve.
	mayResolve := func(id NodeID) bool {
		return isHealthy(id) || slices.Contains(indexers, id) && !observations[id].IsDown
	}
	if resolvers := view.ListResolvers(); !slices.ContainsFunc(resolvers, mayResolve) && !slices.Equal(resolvers, indexers) {
		problems = append(problems, "no resolver is ready: outcomes wait for "+strings.Join(listNames(view, resolvers), ", "))
	}
	if !slices.ContainsFunc(indexers, isHealthy) {
		return append(problems, "no indexer is ready: outcomes and reads wait")
	}
	expectedHostCount := min(len(view.ListHosts(indexers)), MinGroupHostCount)
	for _, group := range view.ListGroups() {
		healthy := slices.DeleteFunc(slices.Clone(group.Members), func(id NodeID) bool { return !isHealthy(id) })
		switch hosts := view.ListHosts(healthy); {
		case group.Slots.IsEmpty():
		case len(hosts) == 0:
			problems = append(problems, fmt.Sprintf("group %d serves no reads: its %d slots wait for %s",
				group.ID, group.Slots.Len(), strings.Join(listNames(view, group.Members), ", ")))
		case len(hosts) < expectedHostCount:
			problems = append(problems, fmt.Sprintf("group %d tolerates no further failure: its reads depend on host %s", group.ID, hosts[0]))
		}
	}
	return problems
}
