package cluster

// ComputeIndexerGeneration returns a number that grows whenever an indexer is added or removed.
func (v *View) ComputeIndexerGeneration() (generation uint32) {
	for index := range v.Nodes {
		if node := &v.Nodes[index]; node.Role == Indexer {
			if generation++; node.Removed {
				generation++
			}
		}
	}
	return generation
}
