package reconcile

import (
	"cmp"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

const (
	// maxNodeCount includes removed nodes. It keeps a view within one message.
	maxNodeCount = 10_000
	maxZoneBytes = 255
)

func newRefusal(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// findNodeIndex returns the index of a node that is in view.
func findNodeIndex(view *cluster.View, id cluster.NodeID) int {
	return slices.IndexFunc(view.Nodes, func(node cluster.Node) bool { return node.ID == id })
}

// AddNodes adds nodes to view, and forms a shard of shardMembers unless that is empty.
// localView has the addresses of this host's cluster file, which override those of view.
func AddNodes(view, localView *cluster.View, nodes []cluster.Node, shardMembers []string) error {
	if len(nodes) == 0 && len(shardMembers) == 0 {
		return newRefusal("the request names no node to add")
	}
	if err := reserveNodeEntries(view, len(nodes)); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := checkNewNode(view, localView, node); err != nil {
			return err
		}
		if err := resolveDomains(view, &node); err != nil {
			return err
		}
		// The address of a replaced node now belongs to this one.
		view.Replacements = slices.DeleteFunc(view.Replacements, func(entry cluster.Replacement) bool {
			replaced, _ := localView.FindNode(entry.Node)
			return cluster.NormalizeAddress(replaced.Address) == cluster.NormalizeAddress(node.Address)
		})
		appendNode(view, node)
		if err := checkVoterHost(view, node); err != nil {
			return err
		}
	}
	if len(shardMembers) == 0 {
		return nil
	}
	return addShard(view, shardMembers)
}

// reserveNodeEntries makes room in view for addedCount nodes.
func reserveNodeEntries(view *cluster.View, addedCount int) error {
	view.ForgetRemovedNodes(len(view.Nodes) + addedCount - maxNodeCount)
	if count := len(view.Nodes) + addedCount; count > maxNodeCount {
		return apierror.New(apierror.LimitExceeded,
			"the cluster would have %d nodes, including the removed ones that may still hold data or run; the limit is %d",
			count, maxNodeCount)
	}
	return nil
}

// appendNode gives node the next ID. Log servers and resolvers always begin as spares.
func appendNode(view *cluster.View, node cluster.Node) {
	node.ID, node.Removed = view.Nodes[len(view.Nodes)-1].ID+1, false
	if node.Spare && node.Role == cluster.Resolver {
		view.ReserveResolvers = append(view.ReserveResolvers, node.ID)
	}
	node.Spare = node.Spare || node.Role == cluster.LogServer || node.Role == cluster.Resolver
	view.Nodes = append(view.Nodes, node)
}

// RejoinNodes adds each replaced one of nodes again, as a spare unless its duty is vacant. It ignores the others.
func RejoinNodes(view *cluster.View, nodes []cluster.Node) error {
	for _, requested := range nodes {
		entry, isReplaced := view.FindReplacement(requested.ID)
		if !isReplaced {
			continue
		}
		if err := cmp.Or(view.MarkStopped([]cluster.Node{requested}), reserveNodeEntries(view, 1)); err != nil {
			return err
		}
		node, _ := view.FindNode(requested.ID)
		node.Spare = !entry.IsVacant
		view.DeleteReplacement(node.ID)
		appendNode(view, node)
	}
	return nil
}

// resolveDomains gives node the spelling that its host and its zone have in view, and by default the zone of its host.
func resolveDomains(view *cluster.View, node *cluster.Node) error {
	node.Zone = strings.TrimSpace(node.Zone)
	for _, other := range view.Nodes {
		if cluster.IsSameZone(other.Zone, node.Zone) {
			node.Zone = other.Zone
		}
		if !cluster.IsSameHost(other.Host, node.Host) {
			continue
		}
		if node.Host = other.Host; other.Removed || other.Zone == "" {
			continue
		}
		if node.Zone = cmp.Or(node.Zone, other.Zone); !cluster.IsSameZone(other.Zone, node.Zone) {
			return newRefusal("zone is %q, but %s on host %s is in zone %q", node.Zone, other.Name, other.Host, other.Zone)
		}
	}
	return nil
}

// checkVoterHost refuses added, a node of view, if ordering could come to depend on its host.
func checkVoterHost(view *cluster.View, added cluster.Node) error {
	if added.Role != cluster.Sequencer || added.Spare {
		return nil
	}
	if hasHostMajority(view, added.Host) {
		return newRefusal("cannot add %s: host %s would run a majority of the sequencers", added.Name, added.Host)
	}
	// The joining voters of other hosts may never start.
	voters := slices.DeleteFunc(listRemainingNodes(view, cluster.Sequencer), func(id cluster.NodeID) bool {
		voter, _ := view.FindNode(id)
		return slices.Contains(view.JoiningVoters, id) && !cluster.IsSameHost(voter.Host, added.Host)
	})
	if hasHostMajorityAmong(view, voters, added.Host) {
		return newRefusal("cannot add %s yet: host %s would run a majority of the sequencers that vote; "+
			"start the added sequencers first, and repeat this command when they are ready", added.Name, added.Host)
	}
	return nil
}

func checkNewNode(view, localView *cluster.View, node cluster.Node) error {
	if err := node.Validate(); err != nil {
		return newRefusal("%v", err)
	}
	if len(node.Zone) > maxZoneBytes {
		return newRefusal("zone has %d bytes; the limit is %d", len(node.Zone), maxZoneBytes)
	}
	if first := view.Nodes[0]; cluster.IsLoopbackAddress(first.Address) != cluster.IsLoopbackAddress(node.Address) {
		return newRefusal("%s at %s and %s at %s could not reach each other: only one is on loopback",
			node.Name, node.Address, first.Name, first.Address)
	}
	for _, other := range view.Nodes {
		if local, found := localView.FindNode(other.ID); found {
			other.Address = local.Address
		}
		switch {
		case other.Name == node.Name && other.Removed:
			return newRefusal("the name %s belonged to a removed node, and names are not reused", node.Name)
		case other.Name == node.Name:
			return newRefusal("the cluster already has a node named %s", node.Name)
		case cluster.NormalizeAddress(other.Address) == cluster.NormalizeAddress(node.Address) && !other.Removed:
			return newRefusal("the address %s belongs to %s", node.Address, other.Name)
		}
	}
	return nil
}

func addShard(view *cluster.View, names []string) error {
	if len(names) != cluster.ReplicaCount {
		return newRefusal("a shard needs %d log servers, and the request names %d", cluster.ReplicaCount, len(names))
	}
	shard := cluster.Shard{ID: max(view.Shards[len(view.Shards)-1].ID, view.RetiredShards.MaxID) + 1}
	for index, name := range names {
		node, found := view.FindNodeByName(name)
		if !found || node.Removed || node.Role != cluster.LogServer || !node.Spare {
			return newRefusal("%.130q is not a spare log server, or is named twice", name)
		}
		if neighbor, found := FindNodeOnHost(view, shard.Members[:index], node.Host); found {
			return newRefusal("%s and %s are both on host %s; the members of a shard need distinct hosts", neighbor.Name, name, node.Host)
		}
		view.Nodes[findNodeIndex(view, node.ID)].Spare = false
		shard.Members[index] = node.ID
	}
	view.Shards, view.RetiredShards.Count = append(view.Shards, shard), max(view.RetiredShards.Count, 1)-1
	// Two zones tolerate no loss, but a shard in one of them would also lose its records.
	for _, zone := range view.ListZones(shard.Members[:]) {
		count, hasOtherZone := len(view.ListNodesInZone(shard.Members[:], zone)), len(view.ListZones(view.ListNodes(cluster.LogServer))) > 1
		if count > 1 && view.CountZones() >= cluster.MinZoneCount || count == cluster.ReplicaCount && hasOtherZone {
			return newRefusal("%d of %s are in zone %s, whose loss would stop the shard; choose spares in other zones",
				count, strings.Join(names, ", "), zone)
		}
	}
	return nil
}

// FindNodeOnHost returns one of ids that is on host.
func FindNodeOnHost(view *cluster.View, ids []cluster.NodeID, host string) (cluster.Node, bool) {
	for _, id := range ids {
		if node, _ := view.FindNode(id); cluster.IsSameHost(node.Host, host) {
			return node, true
		}
	}
	return cluster.Node{}, false
}

// hasHostMajority reports whether several voters share host, and its loss would stop ordering.
func hasHostMajority(view *cluster.View, host string) bool {
	return hasHostMajorityAmong(view, listRemainingNodes(view, cluster.Sequencer), host)
}

func hasHostMajorityAmong(view *cluster.View, voters []cluster.NodeID, host string) bool {
	hostedCount := 0
	for _, id := range voters {
		if node, _ := view.FindNode(id); cluster.IsSameHost(node.Host, host) {
			hostedCount++
		}
	}
	return hostedCount > 1 && len(voters)-hostedCount < controller.GetMajority(len(voters))
}
