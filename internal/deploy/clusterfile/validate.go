package clusterfile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// validate returns the first mistake, and the index of its node or -1.
func (f *File) validate() (nodeIndex int, err error) {
	if f.FormatVersion != formatVersion {
		return -1, fmt.Errorf("format_version is %d; this release reads version %d", f.FormatVersion, formatVersion)
	}
	if f.ClusterID == "" {
		return -1, errors.New("cluster_id is missing")
	}
	for _, name := range f.TLSNames {
		if err := cluster.ValidateHost(name); err != nil {
			return -1, fmt.Errorf("tls_names: %w", err)
		}
	}
	owners := map[string]string{}
	for index := range f.Nodes {
		if err := f.validateNode(&f.Nodes[index], owners); err != nil {
			return index, fmt.Errorf("node %.100q: %w", f.Nodes[index].Name, err)
		}
	}
	groupSizes, hostCounts := map[group]int{}, map[groupInDomain]int{}
	for _, node := range f.Nodes {
		groupSizes[node.getGroup()]++
	}
	for index, node := range f.Nodes {
		group := node.getGroup()
		if node.Shard != 0 && groupSizes[group] != cluster.ReplicaCount {
			return index, fmt.Errorf("shard %d has %d log servers, expected %d", node.Shard, groupSizes[group], cluster.ReplicaCount)
		}
		key := groupInDomain{group, cluster.NormalizeHost(node.Host)}
		if hostCounts[key]++; hostCounts[key] > group.getHostLimit(groupSizes[group]) {
			return index, fmt.Errorf("node %q: host %s has too many of %s; its loss would take their majority", node.Name, node.Host, group)
		}
	}
	for _, role := range []cluster.Role{cluster.Sequencer, cluster.LogServer, cluster.Indexer, cluster.Gateway} {
		if !slices.ContainsFunc(f.Nodes, func(node Node) bool { return node.Role == role && !node.Spare }) {
			return -1, fmt.Errorf("no node has the role %s", role)
		}
	}
	return -1, nil
}

// validateNode records in owners the values that must be unique.
func (f *File) validateNode(node *Node, owners map[string]string) error {
	member := node.toMember()
	if err := member.Validate(); err != nil {
		return err
	}
	switch {
	case node.ID == 0:
		return errors.New("id is missing; IDs start at 1")
	case (node.Shard != 0) != (node.Role == cluster.LogServer && !node.Spare):
		return errors.New("a logserver needs either shard or spare = true, and other roles take no shard")
	case !f.TLS && !cluster.IsLoopbackAddress(node.Address):
		return fmt.Errorf("address %s is not loopback, which needs tls = true and credentials from `cutlog cluster init`", node.Address)
	}
	for _, value := range []string{fmt.Sprint("id ", node.ID), "name " + node.Name, "address " + cluster.NormalizeAddress(node.Address)} {
		if owner, taken := owners[value]; taken {
			return fmt.Errorf("%s is already used by node %q", value, owner)
		}
		owners[value] = node.Name
	}
	return nil
}

// group is a set of nodes that stand in for each other.
type group struct {
	role  cluster.Role
	shard cluster.ShardID
	spare bool
}

type groupInDomain struct {
	group  group
	domain string
}

func (n *Node) getGroup() group { return group{n.Role, n.Shard, n.Spare} }

func (g group) String() string {
	if g.shard != 0 {
		return fmt.Sprintf("the members of shard %d", g.shard)
	}
	return fmt.Sprintf("the %ss", g.role)
}

// getHostLimit returns how many of the group's nodes may share a host.
func (g group) getHostLimit(size int) int {
	if g.shard != 0 || g.role == cluster.Sequencer && !g.spare {
		return max((size-1)/2, 1)
	}
	return size
}
