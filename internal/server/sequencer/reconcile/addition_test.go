package reconcile

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// makeFullView returns a view at the limit of nodes. All are removed indexers, and the last may rejoin.
func makeFullView(getName func(cluster.NodeID) string) (*cluster.View, []cluster.Node) {
	view := &cluster.View{Replacements: []cluster.Replacement{{Node: maxNodeCount}}}
	for id := cluster.NodeID(1); id <= maxNodeCount; id++ {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Name: getName(id), Role: cluster.Indexer, Removed: true})
	}
	return view, []cluster.Node{view.Nodes[maxNodeCount-1]}
}

func TestRejoinAtTheLimitForgetsTheOldestFormerID(t *testing.T) {
	view, replaced := makeFullView(func(id cluster.NodeID) string { return fmt.Sprint("indexer-", min(id, 2)) })
	view.StoppedNodes = []cluster.NodeID{2, 3}
	generation := view.ComputeIndexerGeneration()
	require.NoError(t, RejoinNodes(view, replaced))
	require.Len(t, view.Nodes, maxNodeCount)
	require.EqualValues(t, 1, view.Nodes[0].ID, "it has not rejoined, so its disk may hold data")
	require.EqualValues(t, 3, view.Nodes[1].ID)
	require.EqualValues(t, maxNodeCount+1, view.Nodes[maxNodeCount-1].ID)
	require.Equal(t, []cluster.NodeID{3, maxNodeCount}, view.StoppedNodes)
	require.Equal(t, generation, view.ComputeIndexerGeneration())
}

func TestRemovedNodesThatMayHoldDataAreNotForgotten(t *testing.T) {
	view, replaced := makeFullView(func(id cluster.NodeID) string { return fmt.Sprint("indexer-", id) })
	require.ErrorIs(t, RejoinNodes(view, replaced), apierror.LimitExceeded)
	view.Nodes[5].Spare = true
	require.NoError(t, RejoinNodes(view, replaced))
}
