package cluster

// ComputeIndexerGeneration returns a number that grows whenever an indexer is added, promoted or removed.
func (v *View) ComputeIndexerGeneration() (generation uint32) {
	for index := range v.Nodes {
		if node := &v.Nodes[index]; node.Role == Indexer && node.Removed {
			generation += 2
		} else if node.Role == Indexer && !node.Spare {
			generation++
		}
	}
	if len(v.Nodes) > 0 { // a forgotten node may have been an indexer
		generation += 2 * (uint32(v.Nodes[len(v.Nodes)-1].ID) - uint32(len(v.Nodes)))
	}
	return generation
}
