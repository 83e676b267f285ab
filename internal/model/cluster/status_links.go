package cluster

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// UnreachableTimeout is how long the link between two nodes fails before it is a problem.
	UnreachableTimeout = 3 * time.Second
	// maxListedPeerCount bounds the length of one problem.
	maxListedPeerCount = 8
)

// ListDependencies returns the nodes, other than sequencers, that source dials now or after one failure. The result is sorted.
func (v *View) ListDependencies(source Node) (targets []NodeID) {
	resolvers := v.ListResolvers()
	switch source.Role {
	case LogServer:
		if shard, found := v.FindShardOf(source.ID); found {
			targets = slices.Concat(v.ListShardServers(shard.ID), v.ListAggregators(shard.ID), resolvers)
		}
	case Aggregator:
		for _, shard := range v.Shards {
			if slices.Contains(v.ListAggregators(shard.ID), source.ID) {
				targets = append(targets, shard.Members[:]...)
			}
		}
		targets = append(targets, resolvers...)
	case Indexer:
		targets = slices.Concat(v.ListNodes(LogServer), resolvers)
		for _, group := range v.ListGroups() {
			if indexers := group.ListIndexers(); slices.Contains(indexers, source.ID) {
				targets = append(targets, indexers...)
			}
		}
	case Gateway:
		targets = slices.Concat(v.ListNodes(LogServer), v.ListNodes(Indexer), v.ListNodes(Gateway), resolvers)
	case Sequencer, Resolver:
	}
	if slices.Contains(resolvers, source.ID) {
		targets = slices.Concat(targets, v.ListNodes(LogServer), v.ListNodes(Aggregator), v.ListNodes(Indexer), resolvers)
	}
	slices.Sort(targets)
	return slices.DeleteFunc(slices.Compact(targets), func(id NodeID) bool { return id == source.ID })
}

// describeBrokenLinks omits the nodes that are not healthy, because each of those is a problem already.
func describeBrokenLinks(view *View, observations map[NodeID]Observation) (problems []string) {
	isUnhealthy := func(id NodeID) bool { return !observations[id].Ready || observations[id].IsDown }
	for _, source := range view.Nodes {
		targets := slices.DeleteFunc(observations[source.ID].UnreachablePeers.ToSlice(), isUnhealthy)
		if len(targets) == 0 || isUnhealthy(source.ID) {
			continue
		}
		problem := source.Name + " has no connection to " + strings.Join(listNames(view, targets[:min(len(targets), maxListedPeerCount)]), ", ")
		if len(targets) > maxListedPeerCount {
			problem += fmt.Sprintf(" and %d more", len(targets)-maxListedPeerCount)
		}
		problems = append(problems, problem)
	}
	return problems
}
