package resolverquery

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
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

func TestFollowPrefersTheHistoryResolverUnlessItLags(t *testing.T) {
	for _, lag := range []uint64{0, 1 << 20} {
		nodes := []*calltest.Node{calltest.StartNode(t), calltest.StartNode(t), calltest.StartNode(t), calltest.StartNode(t)}
		for index, node := range nodes {
			transport.HandleCall(node.Calls, protocol.FollowBlocksCall, auth.Node,
				func(_ context.Context, request *protocol.FollowBlocks) (*protocol.BlockPage, error) {
					page := &protocol.BlockPage{}
					if page.Through.Position, page.Head.Position = request.After+1, request.After+1; index < 3 {
						page.Head.Position += lag
					}
					return page, nil
				})
		}
		const pageCount = 40 * pagesPerSample
		dialer := calltest.NewDialer(t, cluster.Resolver, nodes...)
		// Unlike a node's dialer, this one prefers the nodes to which it is connected.
		for _, id := range dialer.Views.Get().ListResolvers() {
			_, err := transport.CallNode(t.Context(), dialer, id, protocol.FollowBlocksCall, &protocol.FollowBlocks{})
			require.NoError(t, err)
		}
		client, historyPageCount := NewClient(dialer, nil), 0
		for after := range uint64(pageCount) {
			if client.chooseResolver(after) == 4 {
				historyPageCount++
			}
			_, err := client.FollowBlocks(t.Context(), &protocol.FollowBlocks{After: after})
			require.NoError(t, err)
		}
		require.Equal(t, lag == 0, historyPageCount > pageCount/2, "%d of %d pages with a lag of %d", historyPageCount, pageCount, lag)
	}
}

func TestReadAgentsAcceptsOneLogForEachOperationOfAChange(t *testing.T) {
	node := calltest.StartNode(t)
	transport.HandleCall(node.Calls, protocol.ReadAgentsCall, auth.Node,
		func(_ context.Context, request *protocol.ReadAgents) (*protocol.Agents, error) {
			agents := &protocol.Agents{}
			for _, log := range request.Logs {
				agents.Names = append(agents.Names, fmt.Sprint(log))
			}
			return agents, nil
		})
	var logs []protocol.LogID
	var expected []string
	for index := range protocol.LogID(change.MaxOperations) {
		logs, expected = append(logs, 1<<30+index), append(expected, fmt.Sprint(1<<30+index))
	}
	names, err := NewClient(calltest.NewDialer(t, cluster.Resolver, node), nil).ReadAgents(t.Context(), 1, logs)
	require.NoError(t, err)
	require.Equal(t, expected, names)
}
