package cluster

// nodesPerStride is the number of nodes whose periodic messages a sequencer takes at their base intervals.
const nodesPerStride = 50

// ComputeControlStride returns the factor on the intervals of the periodic messages to the sequencers, and on the
// timeouts that count them. It bounds a sequencer's message rate at any cluster size (docs/internals/messages.md).
func (v *View) ComputeControlStride() int {
	memberCount := 0
	for index := range v.Nodes {
		if !v.Nodes[index].Removed {
			memberCount++
		}
	}
	return max(1, (memberCount+nodesPerStride-1)/nodesPerStride)
}
