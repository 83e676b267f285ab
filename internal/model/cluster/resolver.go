package cluster

import "slices"

// embeddedResolverCount indexers resolve in a cluster without resolver nodes.
const embeddedResolverCount = 3

// ListResolvers returns the nodes that resolve: the regular ones, then the substitutes.
func (v *View) ListResolvers() []NodeID {
	resolvers := v.ListRegularResolvers()
	for _, id := range v.SubstituteResolvers {
		if node, _ := v.FindNode(id); !node.Removed && !slices.Contains(resolvers, id) {
			resolvers = append(resolvers, id)
		}
	}
	return resolvers
}

// ListRegularResolvers returns the resolver nodes that are not spares and, unless one of them
// remains, some indexers. A draining node is listed but not counted, so its successor starts at once.
func (v *View) ListRegularResolvers() []NodeID {
	resolvers := v.listActiveNodes(Resolver)
	if slices.ContainsFunc(resolvers, func(id NodeID) bool { return !v.IsDraining(id) }) {
		return resolvers
	}
	return append(resolvers, v.listEmbeddedResolvers()...)
}

// listEmbeddedResolvers returns the first three indexers. If those share a host or a group, it adds the first one outside it.
func (v *View) listEmbeddedResolvers() (resolvers []NodeID) {
	groups, remainingCount := v.ListGroups(), 0
	hosts, groupIndexes := map[string]bool{}, map[int]bool{}
	for _, id := range v.ListNodes(Indexer) {
		node, _ := v.FindNode(id)
		groupIndex := slices.IndexFunc(groups, func(group Group) bool { return group.Contains(id) })
		addsDomain := len(hosts) == 1 && !hosts[node.Host] || len(groupIndexes) == 1 && groupIndex >= 0 && !groupIndexes[groupIndex]
		if remainingCount >= embeddedResolverCount && !addsDomain {
			continue
		}
		if resolvers = append(resolvers, id); !v.IsDraining(id) {
			remainingCount++
			hosts[node.Host], groupIndexes[groupIndex] = true, true
		}
	}
	return resolvers
}

// OrderResolvers returns resolvers in an indexer's order of preference: first its own, and otherwise one that depends on its ID.
// The second choices of one resolver's indexers are spread over all the others.
func OrderResolvers(indexer NodeID, resolvers []NodeID) []NodeID {
	if len(resolvers) < 2 {
		return slices.Clone(resolvers)
	}
	first := slices.Index(resolvers, indexer)
	if first < 0 {
		first = int(indexer) % len(resolvers)
	}
	others := slices.Concat(resolvers[first+1:], resolvers[:first])
	second := int(indexer) / len(resolvers) % len(others)
	return slices.Concat(resolvers[first:first+1], others[second:], others[:second])
}
