package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachGroupHasAnIndexerInEachOfThreeZones(t *testing.T) {
	view := new(View)
	for index := range 60 {
		view.Nodes = append(view.Nodes, Node{ID: NodeID(index + 1), Role: Indexer, Host: fmt.Sprint(index), Zone: fmt.Sprint(index % 3)})
		groups := view.ListGroups()
		require.Len(t, groups, max(len(view.Nodes)/3, 1))
		for _, group := range groups {
			require.Len(t, view.ListZones(group.Members), min(len(view.Nodes), 3), "%d indexers", len(view.Nodes))
		}
	}
}

func TestGroupThatLacksAZoneHasACrowdedOne(t *testing.T) {
	view := new(View)
	for index, zone := range []string{"a", "b", "b", "c"} {
		view.Nodes = append(view.Nodes, Node{ID: NodeID(index + 1), Role: Indexer, Host: fmt.Sprint(index), Zone: zone})
	}
	findZone := func(members ...NodeID) string {
		zone, _ := view.FindCrowdedZone(ReplicaSet{Role: Indexer, Members: members, ToleratedCount: len(members) - 1})
		return zone
	}
	require.Equal(t, "b", findZone(1, 2, 3))
	require.Empty(t, findZone(1, 2))
	require.Empty(t, findZone(1, 2, 3, 4))
}
