package clusterfile

import (
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const maxNodesPerRole = 10_000

// Counts are the numbers of nodes in a new cluster.
type Counts struct {
	// LogServers form shards of three; the remainder become spares.
	LogServers, SpareLogServers   int
	Sequencers, SpareSequencers   int
	Aggregators, SpareAggregators int
	Resolvers, SpareResolvers     int
	Indexers, SpareIndexers       int
	Gateways                      int
	// Zones, unless it is 0, is the number of zones over which Plan spreads each role. Place replaces them.
	Zones int
}

// Plan returns a new cluster whose nodes have no host or address yet.
func Plan(counts Counts) (*File, error) {
	file := &File{FormatVersion: formatVersion, ClusterID: strings.ToLower(rand.Text()[:16])}
	for _, plan := range []struct {
		role                        cluster.Role
		count, spareCount, minCount int
	}{
		{cluster.Gateway, counts.Gateways, 0, 1},
		{cluster.Sequencer, counts.Sequencers, counts.SpareSequencers, 1},
		{cluster.Indexer, counts.Indexers, counts.SpareIndexers, 1},
		{cluster.Resolver, counts.Resolvers, counts.SpareResolvers, 0},
		{cluster.Aggregator, counts.Aggregators, counts.SpareAggregators, 0},
		{cluster.LogServer, counts.LogServers, counts.SpareLogServers, cluster.ReplicaCount},
	} {
		if plan.count < plan.minCount || plan.count > maxNodesPerRole || plan.spareCount < 0 || plan.spareCount > maxNodesPerRole {
			return nil, fmt.Errorf("role %s has %d nodes and %d spares, expected %d to %d nodes",
				plan.role, plan.count, plan.spareCount, plan.minCount, maxNodesPerRole)
		}
		if plan.count == 0 && plan.spareCount > 0 {
			return nil, fmt.Errorf("role %s has %d spares, but no node that they could replace", plan.role, plan.spareCount)
		}
		for index := range plan.count + plan.spareCount {
			node := Node{
				ID: cluster.NodeID(len(file.Nodes) + 1), Name: fmt.Sprintf("%s-%d", plan.role, index+1), Role: plan.role, Spare: index >= plan.count,
			}
			if plan.role == cluster.LogServer {
				if node.Spare = index >= plan.count-plan.count%cluster.ReplicaCount; !node.Spare {
					node.Shard = cluster.ShardID(index/cluster.ReplicaCount + 1)
				}
			}
			if counts.Zones > 0 {
				node.Zone = strconv.Itoa(index%counts.Zones + 1)
			}
			file.Nodes = append(file.Nodes, node)
		}
	}
	return file, nil
}

// Place gives each node a host and the next port on it. It spreads each group
// over zones, then hosts, and otherwise picks the host with the fewest nodes.
func (f *File) Place(hosts []Host, basePort int) error {
	groupSizes, hostCounts, zoneCounts := map[group]int{}, map[groupInDomain]int{}, map[groupInDomain]int{}
	for _, node := range f.Nodes {
		groupSizes[node.getGroup()]++
	}
	nodeCounts := make([]int, len(hosts))
	for nodeIndex := range f.Nodes {
		node := &f.Nodes[nodeIndex]
		group := node.getGroup()
		bestIndex, bestCost := -1, []int{math.MaxInt}
		for index, host := range hosts {
			onHost := hostCounts[groupInDomain{group, host.Name}]
			if onHost >= group.getHostLimit(groupSizes[group]) || host.Roles != nil && !slices.Contains(host.Roles, node.Role) {
				continue
			}
			if cost := []int{zoneCounts[groupInDomain{group, host.Zone}], onHost, nodeCounts[index]}; slices.Compare(cost, bestCost) < 0 {
				bestIndex, bestCost = index, cost
			}
		}
		if bestIndex < 0 {
			return fmt.Errorf("no host can take %s: too few hosts accept the role %s to spread %s", node.Name, node.Role, group)
		}
		host := hosts[bestIndex]
		node.Host, node.Zone = host.Name, host.Zone
		node.Address = net.JoinHostPort(host.Name, strconv.Itoa(basePort+nodeCounts[bestIndex]))
		nodeCounts[bestIndex]++
		hostCounts[groupInDomain{group, host.Name}]++
		zoneCounts[groupInDomain{group, host.Zone}]++
	}
	return nil
}

// CheckZones refuses a new cluster of three or more zones that could not lose one. With two zones that is normal, so it returns a warning.
func (f *File) CheckZones() (warning string, _ error) {
	view := f.GetView()
	descriptions := view.DescribeCriticalZones()
	switch zoneCount := view.CountZones(); {
	case len(descriptions) == 0 || zoneCount < 2:
		return "", nil
	case zoneCount < cluster.MinZoneCount:
		return fmt.Sprintf("%s; only a cluster with %d zones tolerates the loss of any one", descriptions[0], cluster.MinZoneCount), nil
	}
	return "", fmt.Errorf("%s; let hosts of more zones accept that role, and use an odd number of sequencers", descriptions[0])
}
