package transport_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestCallersShareOneFallbackAndOnlyAfterAFailure(t *testing.T) {
	call := protocol.Call[protocol.Empty, protocol.Empty]{ID: 255, GetProfile: func(*protocol.Empty) protocol.Profile {
		return protocol.Profile{Class: protocol.BulkClass, IsLongPoll: true, UnhedgedWait: time.Hour}
	}}
	nodes := make([]*calltest.Node, 4)
	for index := range nodes {
		nodes[index] = calltest.StartNode(t)
		transport.HandleCall(nodes[index].Calls, call, auth.Reader, func(ctx context.Context, request *protocol.Empty) (*protocol.Empty, error) {
			if assert.False(t, transport.HasAlternative(ctx)); index == 0 {
				time.Sleep(protocol.FollowWait)
			}
			return request, nil
		})
	}
	target := transport.Target{
		ListNodes:     func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{1} },
		ListFallbacks: func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{2, 3, 4} },
	}
	for index, expected := range []cluster.NodeID{1, 2} {
		for range 4 {
			_, actual, err := transport.Call(t.Context(), calltest.NewDialer(t, cluster.Indexer, nodes...), target, call, &protocol.Empty{})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		nodes[index].Kill()
	}
}

func TestSilentNodeIsAnOutageButLateNodeIsNot(t *testing.T) {
	call := protocol.Call[protocol.Empty, protocol.Empty]{ID: 255, GetProfile: func(*protocol.Empty) protocol.Profile {
		return protocol.Profile{Class: protocol.BulkClass}
	}}
	late, fallback := calltest.StartNode(t), calltest.StartNode(t)
	for node, delay := range map[*calltest.Node]time.Duration{late: 600 * time.Millisecond, fallback: 0} {
		transport.HandleCall(node.Calls, call, auth.Reader, func(_ context.Context, request *protocol.Empty) (*protocol.Empty, error) {
			time.Sleep(delay)
			return request, nil
		})
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	target := transport.Target{
		ListNodes:     func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{1} },
		ListFallbacks: func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{2} },
	}
	for first, expected := range map[*calltest.Node]cluster.NodeID{late: 1, {Address: listener.Addr().String()}: 2} {
		var hasOutage atomic.Bool
		ctx := transport.WithOutageHandler(t.Context(), func() { hasOutage.Store(true) })
		_, actual, err := transport.Call(ctx, calltest.NewDialer(t, cluster.Indexer, first, fallback), target, call, &protocol.Empty{})
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, first != late, hasOutage.Load())
	}
}
