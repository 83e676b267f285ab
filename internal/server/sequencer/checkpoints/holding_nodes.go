package checkpoints

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// listHoldingNodes returns the nodes that may hold content that generation has removed, even if they are down or removed.
// A node that has rejoined counts only under its new ID, which has the same directory.
func (a *Archiver) listHoldingNodes(generation uint64) []cluster.Node {
	return slices.DeleteFunc(slices.Clone(a.State.View.Nodes), func(node cluster.Node) bool {
		if node.Removed {
			if newest, _ := a.State.View.FindNodeByName(node.Name); newest.ID != node.ID {
				return true
			}
		}
		return node.Role == cluster.Sequencer || node.Role == cluster.Aggregator || a.Peers.GetPeer(node.ID).Health.PurgedGeneration >= generation
	})
}

// listUnpurgedNodes returns those of listHoldingNodes that a collection waits for.
func (a *Archiver) listUnpurgedNodes(generation uint64) (unpurged []cluster.NodeID) {
	for _, node := range a.listHoldingNodes(generation) {
		if !node.Removed && !a.Peers.IsDown(node.ID) {
			unpurged = append(unpurged, node.ID)
		}
	}
	return unpurged
}
