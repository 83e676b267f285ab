package cluster

import (
	"fmt"
	"slices"
	"strings"
)

// MinZoneCount zones let a cluster tolerate the loss of any one.
const MinZoneCount = 3

// IsSameZone reports whether a and b name one zone. A node without a zone shares none.
func IsSameZone(a, b string) bool { return a != "" && strings.EqualFold(a, b) }

// ListZones returns the distinct zones of nodes.
func (v *View) ListZones(nodes []NodeID) (zones []string) {
	for _, id := range nodes {
		node, _ := v.FindNode(id)
		if node.Zone != "" && !slices.ContainsFunc(zones, func(zone string) bool { return IsSameZone(zone, node.Zone) }) {
			zones = append(zones, node.Zone)
		}
	}
	return zones
}

// CountZones counts the zones of the members, and those of the replaced nodes, which may return.
func (v *View) CountZones() int { return v.countZones(Roles...) }

func (v *View) countZones(roles ...Role) int {
	var ids []NodeID
	for index := range v.Nodes {
		if node := &v.Nodes[index]; node.Zone != "" && slices.Contains(roles, node.Role) && (!node.Removed || v.IsReplaced(node.ID)) {
			ids = append(ids, node.ID)
		}
	}
	return len(v.ListZones(ids))
}

// ListNodesInZone returns those of nodes that are in zone.
func (v *View) ListNodesInZone(nodes []NodeID, zone string) []NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id NodeID) bool {
		node, _ := v.FindNode(id)
		return !IsSameZone(node.Zone, zone)
	})
}

// ReplicaSet is a set of nodes that stand in for each other. It works while ToleratedCount of them have failed.
type ReplicaSet struct {
	// Name is a noun phrase, such as "shard 1".
	Name           string
	Role           Role
	Members        []NodeID
	ToleratedCount int
}

// ListReplicaSets returns the sets on which saves and reads depend. Draining nodes are no members.
func (v *View) ListReplicaSets() (sets []ReplicaSet) {
	addSet := func(name string, role Role, members []NodeID) {
		members = slices.DeleteFunc(slices.Clone(members), v.IsDraining)
		toleratedCount := len(members) - 1
		if role == Sequencer || role == LogServer {
			toleratedCount /= 2
		}
		sets = append(sets, ReplicaSet{name, role, members, toleratedCount})
	}
	addSet("the voters", Sequencer, v.ListVoters())
	for _, shard := range v.Shards {
		addSet(fmt.Sprint("shard ", shard.ID), LogServer, shard.Members[:])
	}
	addSet("the resolvers", Resolver, v.ListRegularResolvers())
	for _, group := range v.ListGroups() {
		if !group.Slots.IsEmpty() {
			addSet(fmt.Sprint("group ", group.ID), Indexer, group.Members)
		}
	}
	addSet("the gateways", Gateway, v.ListNodes(Gateway))
	return sets
}

// FindCriticalZone returns a zone whose loss would stop set. It ignores a set that does not even tolerate the loss of one host.
func (v *View) FindCriticalZone(set ReplicaSet) (string, bool) {
	if set.ToleratedCount > 0 && len(v.ListHosts(set.Members)) > 1 {
		for _, zone := range v.ListZones(set.Members) {
			if len(v.ListNodesInZone(set.Members, zone)) > set.ToleratedCount {
				return zone, true
			}
		}
	}
	return "", false
}

// FindCrowdedZone is FindCriticalZone, but also returns a zone with several members of a group that lacks another zone.
// That zone's clients read the group's slots across zones.
func (v *View) FindCrowdedZone(set ReplicaSet) (string, bool) {
	zones := v.ListZones(set.Members)
	if set.Role == Indexer && len(zones) < min(len(set.Members), v.countZones(Indexer)) {
		set.ToleratedCount = min(set.ToleratedCount, 1)
	}
	return v.FindCriticalZone(set)
}

// DescribeCriticalZones returns one text for each replica set that the loss of one zone would stop.
func (v *View) DescribeCriticalZones() (descriptions []string) {
	for _, set := range v.ListReplicaSets() {
		if zone, found := v.FindCriticalZone(set); found {
			descriptions = append(descriptions, fmt.Sprintf("the loss of zone %s would stop %s: it has %s",
				zone, set.Name, strings.Join(listNames(v, v.ListNodesInZone(set.Members, zone)), ", ")))
		}
	}
	return descriptions
}

// failureDomain is a zone in lower case, or else a host.
type failureDomain struct{ zone, host string }

// FailureDomains maps nodes to the largest units whose loss their role can tolerate: zones, or else hosts.
type FailureDomains struct {
	view      *View
	usesZones bool
}

// GetIndexerDomains returns zones if the cluster has MinZoneCount, and the remaining indexers are in several.
func (v *View) GetIndexerDomains() FailureDomains {
	remaining := slices.DeleteFunc(v.ListActiveNodes(Indexer), v.IsDraining)
	return FailureDomains{v, len(v.ListZones(remaining)) > 1 && v.CountZones() >= MinZoneCount}
}

func (d FailureDomains) getDomain(id NodeID) failureDomain {
	node, _ := d.view.FindNode(id)
	if d.usesZones && node.Zone != "" {
		return failureDomain{zone: strings.ToLower(node.Zone)}
	}
	return failureDomain{host: node.Host}
}

func (d FailureDomains) listDomains(nodes []NodeID) (domains []failureDomain) {
	for _, id := range nodes {
		if domain := d.getDomain(id); !slices.Contains(domains, domain) {
			domains = append(domains, domain)
		}
	}
	return domains
}

// AreRedundant reports whether one of nodes remains after the loss of any domain.
func (d FailureDomains) AreRedundant(nodes []NodeID) bool {
	return len(d.listDomains(nodes)) >= MinGroupHostCount
}
