package cluster

import "slices"

// embeddedResolverCount indexers resolve in a cluster without resolver nodes.
const embeddedResolverCount = 3

// ListResolvers returns the nodes that resolve: the resolver nodes that are not spares and, unless one of them
// remains, the first three indexers. A draining node is listed but not counted, so its successor starts at once.
func (v *View) ListResolvers() []NodeID {
	resolvers := v.listActiveNodes(Resolver)
	if slices.ContainsFunc(resolvers, func(id NodeID) bool { return !v.IsDraining(id) }) {
		return resolvers
	}
	remainingCount := 0
	for _, id := range v.ListNodes(Indexer) {
		if resolvers = append(resolvers, id); !v.IsDraining(id) {
			remainingCount++
		}
		if remainingCount == embeddedResolverCount {
			break
		}
	}
	return resolvers
}

// OrderResolvers returns resolvers in an indexer's order of preference: first its own, and otherwise one that depends on its ID.
func OrderResolvers(indexer NodeID, resolvers []NodeID) []NodeID {
	first := slices.Index(resolvers, indexer)
	if first < 0 {
		first = int(indexer) % max(len(resolvers), 1)
	}
	return slices.Concat(resolvers[first:], resolvers[:first])
}
