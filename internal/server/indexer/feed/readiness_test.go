package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestIndexerReportsThePositionOfAnEmbeddedResolverThatIsBehindItsFeed(t *testing.T) {
	view := &cluster.View{
		Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Indexer}}, Groups: []cluster.Group{{ID: 1, Members: []cluster.NodeID{1}}},
	}
	status := Status{Position: 100, HasSource: true, HasAssignment: true, HasStartPosition: true}
	for _, embedded := range []cluster.Health{{Ready: true, Position: 7}, {Detail: "catching up", Position: 7}} {
		require.Equal(t, embedded, status.BuildHealth(view, 1, embedded))
	}
	view = &cluster.View{Version: 2, Nodes: []cluster.Node{view.Nodes[0], {ID: 2, Role: cluster.Resolver}}, Groups: view.Groups}
	require.Equal(t, cluster.Health{Ready: true, Position: 100}, status.BuildHealth(view, 1, cluster.Health{}))
}
