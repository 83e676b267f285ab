package indexquery

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestFollowerMovesOnlyToAGatewayWithClearlyLessLoad(t *testing.T) {
	for _, testCase := range []struct {
		initialStreams, otherStreams protocol.FollowLoad
		isMoveExpected               bool
	}{{7, 5, true}, {6, 5, false}, {2, 0, false}} {
		var initialID, lastID atomic.Uint64
		nodes := []*calltest.Node{calltest.StartNode(t), calltest.StartNode(t)}
		for index, node := range nodes {
			id := uint64(index + 1)
			getLoad := func(context.Context, *protocol.Empty) (*protocol.FollowLoad, error) { //nolint:unparam // it is a handler
				if initialID.CompareAndSwap(0, id); initialID.Load() == id {
					return new(testCase.initialStreams * protocol.StreamLoad), nil
				}
				return new(testCase.otherStreams * protocol.StreamLoad), nil
			}
			transport.HandleCall(node.Calls, protocol.GetFollowLoad, auth.Reader, getLoad)
			transport.HandleCall(node.Calls, protocol.FollowHistoryCall, auth.Reader,
				func(ctx context.Context, request *protocol.FollowHistory) (*protocol.FollowPage, error) {
					lastID.Store(id)
					load, err := getLoad(ctx, nil)
					return &protocol.FollowPage{HistoryPage: protocol.HistoryPage{Next: request.From + 1}, Node: cluster.NodeID(id), Load: *load}, err
				})
		}
		for event, err := range NewClient(calltest.NewDialer(t, cluster.Gateway, nodes...)).Follow(t.Context(), 1, protocol.Filter{}) {
			if require.NoError(t, err); event.Progress == 50*pagesPerComparison {
				break
			}
		}
		require.Equal(t, testCase.isMoveExpected, lastID.Load() != initialID.Load(), "%+v", testCase)
	}
}
