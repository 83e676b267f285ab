package cluster

import "slices"

// ForgetRemovedNodes deletes the entries of up to maxCount removed nodes, oldest first. It selects only those that no request can
// concern again: a node that has rejoined, a spare that never had data, and a stopped node of a role without data.
// The last entry stays, so no ID is reused.
func (v *View) ForgetRemovedNodes(maxCount int) {
	if maxCount <= 0 {
		return
	}
	newestIDs, lastID := map[string]NodeID{}, v.Nodes[len(v.Nodes)-1].ID
	for _, node := range v.Nodes {
		newestIDs[node.Name] = node.ID
	}
	isForgotten := map[NodeID]bool{}
	for _, node := range v.Nodes {
		isEmpty := node.Spare && node.Role != Resolver || !node.Role.StoresData() && v.IsStopped(node.ID)
		if len(isForgotten) < maxCount && !v.ShouldRun(node) && node.ID != lastID && (isEmpty || newestIDs[node.Name] != node.ID) {
			isForgotten[node.ID] = true
		}
	}
	v.Nodes = slices.DeleteFunc(v.Nodes, func(node Node) bool { return isForgotten[node.ID] })
	v.StoppedNodes = slices.DeleteFunc(v.StoppedNodes, func(id NodeID) bool { return isForgotten[id] })
}
