package resolverquery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestReadsStartWithTheHistoryResolverAndTheFeedSource(t *testing.T) {
	node := calltest.StartNode(t)
	dialer := calltest.NewDialer(t, cluster.Resolver, node, node, node, node, node)
	client, view := NewClient(dialer, func() cluster.NodeID { return 3 }), dialer.Views.Get()
	require.Equal(t, []cluster.NodeID{5, 3, 1, 2, 4}, client.getTarget(false).ListNodes(view))
	require.Equal(t, []cluster.NodeID{3, 5, 1, 2, 4}, client.getTarget(true).ListNodes(view))
	require.Equal(t, []cluster.NodeID{5, 1, 2, 3, 4}, NewClient(dialer, nil).getTarget(true).ListNodes(view))
}
