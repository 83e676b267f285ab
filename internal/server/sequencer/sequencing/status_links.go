package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// listUnreachablePeers needs no probes, because every node exchanges heartbeats with every sequencer.
func (m *Machine) listUnreachablePeers() (unreachable []cluster.NodeID) {
	for _, node := range m.config.Views.Get().Nodes {
		if node.Removed || node.ID == m.config.Self {
			continue
		}
		if observed := m.getPeer(node.ID); observed.isUnacknowledged || observed.isSilent(m.now, cluster.UnreachableTimeout) {
			unreachable = append(unreachable, node.ID)
		}
	}
	return unreachable
}

// filterUnreachablePeers drops the entries in a report of source that a recent failure of either node explains.
func (m *Machine) filterUnreachablePeers(source cluster.NodeID, reported []cluster.NodeID) []cluster.NodeID {
	isStable := func(id cluster.NodeID) bool {
		return m.now-m.getPeer(id).healthySince >= m.liveness.applyStride(cluster.UnreachableTimeout)
	}
	return slices.DeleteFunc(slices.Clone(reported), func(target cluster.NodeID) bool { return !isStable(source) || !isStable(target) })
}
