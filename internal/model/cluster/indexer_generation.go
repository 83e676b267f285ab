package cluster

// ComputeIndexerGeneration returns a number that grows whenever an indexer or a resolver is added, promoted or removed.
func (v *View) ComputeIndexerGeneration() (generation uint32) {
	for index := range v.Nodes {
		switch node := &v.Nodes[index]; {
		case node.Role != Indexer && node.Role != Resolver:
		case node.Removed:
			generation += 2
		case !node.Spare:
			generation++
		}
	}
	if len(v.Nodes) > 0 { // a forgotten node may have been an indexer
		generation += 2 * (uint32(v.Nodes[len(v.Nodes)-1].ID) - uint32(len(v.Nodes)))
	}
	return generation
}
