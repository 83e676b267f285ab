package cluster

import (
	"testing"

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
