package liveness

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// ListUnreachablePeers needs no probes, because every node exchanges heartbeats with every sequencer.
func (t *Tracker) ListUnreachablePeers(view *cluster.View) (unreachable []cluster.NodeID) {
	for _, node := range view.Nodes {
		if node.Removed || node.ID == t.self {
			continue
		}
		if observed := t.GetPeer(node.ID); observed.IsUnacknowledged || observed.IsSilent(t.getTime(), cluster.UnreachableTimeout) {
			unreachable = append(unreachable, node.ID)
		}
	}
	return unreachable
}

// FilterUnreachablePeers drops the entries in a report of source that a recent failure of either node explains.
func (t *Tracker) FilterUnreachablePeers(source cluster.NodeID, reported []cluster.NodeID) []cluster.NodeID {
	isStable := func(id cluster.NodeID) bool {
		return t.getTime()-t.GetPeer(id).healthySince >= t.ScaleTimeout(cluster.UnreachableTimeout)
	}
	return slices.DeleteFunc(slices.Clone(reported), func(target cluster.NodeID) bool { return !isStable(source) || !isStable(target) })
}

// IsReachable reports whether messages currently pass in both directions.
func (t *Tracker) IsReachable(id cluster.NodeID) bool {
	observed := t.GetPeer(id)
	return id == t.self || observed.Boot != 0 && !observed.IsSilent(t.getTime(), SuspectTimeout) && !observed.IsUnacknowledged
}

// CountReachable counts the nodes for which IsReachable holds.
func (t *Tracker) CountReachable(nodes []cluster.NodeID) (count uint32) {
	for _, id := range nodes {
		if t.IsReachable(id) {
			count++
		}
	}
	return count
}
