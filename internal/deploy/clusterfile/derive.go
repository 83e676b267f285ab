package clusterfile

import (
	"cmp"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// FollowView returns f with the members of view, a committed one. It returns f itself unless f lists a departed voter or host,
// or lacks an added node or shard: a repair alone changes no file, because hosts that stop in turn see different repairs.
func (f *File) FollowView(view *cluster.View) *File {
	// A rejoined node keeps its first ID, under which older files list it.
	firstIDs := map[string]cluster.NodeID{}
	for _, member := range slices.Backward(view.Nodes) {
		firstIDs[member.Name] = member.ID
	}
	current := *f
	current.Nodes = nil
	for _, member := range view.Nodes {
		if member.Removed || view.IsDraining(member.ID) {
			continue
		}
		shard, _ := view.FindShardOf(member.ID)
		current.Nodes = append(current.Nodes, Node{
			ID: firstIDs[member.Name], Name: member.Name, Role: member.Role, Address: member.Address, Host: member.Host, Zone: member.Zone,
			Shard: shard.ID, Spare: view.IsReserve(member),
		})
	}
	slices.SortFunc(current.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })
	listed := f.indexNodes()
	isAdded := func(node Node) bool { return !node.isSameNode(listed[node.Name]) }
	if !f.ListsDeparted(&current) && !slices.ContainsFunc(current.Nodes, isAdded) && len(view.Shards) <= len(f.GetView().Shards) {
		return f
	}
	current.CopyAddresses(f)
	return &current
}

// ListsDeparted reports whether f has a voter or a host that current lacks. A new history would wait for it.
func (f *File) ListsDeparted(current *File) bool {
	remaining, hosts := current.indexNodes(), map[string]bool{}
	for _, node := range current.Nodes {
		hosts[cluster.NormalizeHost(node.Host)] = true
	}
	return slices.ContainsFunc(f.Nodes, func(node Node) bool {
		_, remains := remaining[node.Name]
		return !hosts[cluster.NormalizeHost(node.Host)] || node.Role == cluster.Sequencer && !node.Spare && !remains
	})
}

// CopyAddresses takes the addresses that an operator may have edited in source.
func (f *File) CopyAddresses(source *File) {
	listed := source.indexNodes()
	for index, node := range f.Nodes {
		if edited := listed[node.Name]; edited.isSameNode(node) {
			f.Nodes[index].Address = edited.Address
		}
	}
}

// isSameNode compares two nodes of one name. A restore frees the IDs and names of removed nodes, so the host must match too.
func (n *Node) isSameNode(other Node) bool {
	return n.ID == other.ID && cluster.IsSameHost(n.Host, other.Host)
}

func (f *File) indexNodes() map[string]Node {
	nodes := map[string]Node{}
	for _, node := range f.Nodes {
		nodes[node.Name] = node
	}
	return nodes
}
