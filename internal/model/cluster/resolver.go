package cluster

import "slices"

const (
	// embeddedResolverCount indexers resolve in a cluster without resolver nodes.
	embeddedResolverCount = 3
	// At least minFeedResolverCount resolver nodes remain for the feeds beside a history resolver.
	minFeedResolverCount = 3
)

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
	resolvers := v.ListActiveNodes(Resolver)
	if slices.ContainsFunc(resolvers, func(id NodeID) bool { return !v.IsDraining(id) }) {
		return resolvers
	}
	return append(resolvers, v.listEmbeddedResolvers()...)
}

// listEmbeddedResolvers returns the first three indexers. If those share a failure domain or a group, it adds the first one outside it.
func (v *View) listEmbeddedResolvers() (resolvers []NodeID) {
	groups, indexerDomains, remainingCount := v.ListGroups(), v.GetIndexerDomains(), 0
	domains, groupIndexes := map[failureDomain]bool{}, map[int]bool{}
	for _, id := range v.ListActiveNodes(Indexer) {
		domain := indexerDomains.getDomain(id)
		groupIndex := slices.IndexFunc(groups, func(group Group) bool { return group.Contains(id) })
		addsDomain := len(domains) == 1 && !domains[domain] || len(groupIndexes) == 1 && groupIndex >= 0 && !groupIndexes[groupIndex]
		if remainingCount >= embeddedResolverCount && !addsDomain {
			continue
		}
		if resolvers = append(resolvers, id); !v.IsDraining(id) {
			remainingCount++
			domains[domain], groupIndexes[groupIndex] = true, true
		}
	}
	return resolvers
}

// GetHistoryResolver returns the resolver that serves the history and, while others can, neither feeds
// indexers nor requests cuts. It returns 0 in a cluster with too few resolver nodes.
func (v *View) GetHistoryResolver() NodeID {
	if resolvers := slices.DeleteFunc(v.ListActiveNodes(Resolver), v.IsDraining); len(resolvers) > minFeedResolverCount {
		return resolvers[len(resolvers)-1]
	}
	return 0
}

// OrderResolvers returns the resolvers in an indexer's order of preference for its feed.
func (v *View) OrderResolvers(indexer NodeID) []NodeID {
	resolvers, last := v.ListResolvers(), v.GetHistoryResolver()
	if last == 0 {
		return rotateResolvers(indexer, resolvers)
	}
	return append(rotateResolvers(indexer, slices.DeleteFunc(resolvers, func(id NodeID) bool { return id == last })), last)
}

// rotateResolvers puts first the indexer's own resolver, and otherwise one that depends on its ID.
// The second choices of one resolver's indexers are spread over all the others.
func rotateResolvers(indexer NodeID, resolvers []NodeID) []NodeID {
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
