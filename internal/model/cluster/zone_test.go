package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGroupsResolversAndAggregatorsSpanZones(t *testing.T) {
	zones := []string{"east", "East", "west", "north"}
	for seed := range uint64(300) {
		random, view := rand.New(rand.NewPCG(seed, 0)), new(View)
		addNode := func(role Role, zone string) {
			id := NodeID(len(view.Nodes) + 1)
			view.Nodes = append(view.Nodes, Node{ID: id, Role: role, Host: fmt.Sprint(id), Zone: zone})
		}
		// The groups of an earlier release ignore the zones.
		for range 1 + random.IntN(60) {
			addNode(Indexer, "")
		}
		view.Groups = view.ListGroups()
		for index := range view.Nodes {
			view.Nodes[index].Zone = zones[random.IntN(len(zones))]
		}
		for _, zone := range zones {
			addNode(Indexer, zone)
			addNode(Aggregator, zone)
		}
		view.Groups = view.PlanGroups(AllowLeaving)
		for step := 0; slices.ContainsFunc(view.Groups, Group.IsAcquiring); step++ {
			require.Less(t, step, 5000, "seed %d: %+v", seed, view.Groups)
			commitRandomGroup(view, random)
		}
		require.Equal(t, MinZoneCount, view.CountZones())
		require.Empty(t, view.DescribeCriticalZones(), "seed %d", seed)
		require.Len(t, view.ListZones(view.ListAggregators(ShardID(seed))), 2)
	}
}
