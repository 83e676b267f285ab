package cluster

import "slices"

// OrderResolvers returns resolvers in an indexer's order of preference: first its own, and otherwise one that depends on its ID.
func OrderResolvers(indexer NodeID, resolvers []NodeID) []NodeID {
	first := slices.Index(resolvers, indexer)
	if first < 0 {
		first = int(indexer) % max(len(resolvers), 1)
	}
	return slices.Concat(resolvers[first:], resolvers[:first])
}
