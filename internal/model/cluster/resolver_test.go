package cluster

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLastOfFourResolversIsEveryIndexersLastChoice(t *testing.T) {
	view := new(View)
	for id := NodeID(1); id <= 4; id++ {
		require.Zero(t, view.GetHistoryResolver())
		view.Nodes = append(view.Nodes, Node{ID: id, Role: Resolver})
	}
	require.EqualValues(t, 4, view.GetHistoryResolver())
	indexerCounts := map[NodeID]int{}
	for indexer := NodeID(10); indexer < 40; indexer++ {
		order := view.OrderResolvers(indexer)
		require.ElementsMatch(t, view.ListResolvers(), order)
		require.EqualValues(t, 4, order[3])
		indexerCounts[order[0]]++
	}
	require.Equal(t, map[NodeID]int{1: 10, 2: 10, 3: 10}, indexerCounts)
}

func TestMembersOfAGroupPreferDifferentResolvers(t *testing.T) {
	const resolverCount, indexerCount = 5, 60
	view := new(View)
	for id := NodeID(1); id <= resolverCount+indexerCount; id++ {
		view.Nodes = append(view.Nodes, Node{ID: id, Role: Indexer, Host: strconv.Itoa(int(id))})
		if id <= resolverCount {
			view.Nodes[id-1].Role = Resolver
		}
	}
	view.Groups = view.ListGroups()
	indexerCounts := map[NodeID]int{}
	for _, group := range view.Groups {
		sources := map[NodeID]bool{}
		for _, member := range group.Members {
			source := view.OrderResolvers(member)[0]
			sources[source] = true
			indexerCounts[source]++
		}
		assert.Len(t, sources, largeGroupSize, "members %v", group.Members)
	}
	require.Equal(t, map[NodeID]int{1: 15, 2: 15, 3: 15, 4: 15}, indexerCounts)
}
