package transport_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestClientTunnelsToAGroupOfIndexersThatItCannotReach(t *testing.T) {
	t.Parallel()
	indexer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer indexer.Close()
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.LogServer, Address: startNode(t, respondWithName("direct")).Address},
		{ID: 2, Role: cluster.Indexer, Address: indexer.Listener.Addr().String()},
	}}
	gateway := startGateway(t, view, startNode(t, respondWithName("tunnelled")))
	dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{gateway}})
	require.NoError(t, err)
	defer dialer.Close()
	require.Equal(t, "tunnelled", getResponderName(t, dialer, cluster.Indexer))
}

func TestClientRefreshesItsViewThroughABulkConnection(t *testing.T) {
	t.Parallel()
	resolver, removed := startNode(t, respondWithName("resolver")), startNode(t, respondWithName("removed"))
	removed.Kill()
	view := &cluster.View{ClusterID: "test", HistoryID: "history", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.Resolver, Address: resolver.Address}, {ID: 2, Role: cluster.Indexer, Address: removed.Address},
	}}
	newer := view.Clone()
	newer.Version, newer.Nodes[1].Removed = 2, true
	newer.Nodes = append(newer.Nodes, cluster.Node{ID: 3, Role: cluster.Indexer, Address: startNode(t, respondWithName("added")).Address})
	transport.HandleCall(resolver.Calls, protocol.GetView, auth.Reader,
		func(context.Context, *protocol.ViewRequest) (*protocol.NewerView, error) {
			return &protocol.NewerView{View: newer}, nil
		})
	dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{startGateway(t, view, removed)}})
	require.NoError(t, err)
	defer dialer.Close()
	bulkCall := pointCall
	bulkCall.GetProfile = func(*protocol.ControlRequest) protocol.Profile { return protocol.Profile{Class: protocol.BulkClass} }
	waitUntil(t, func() bool {
		_, _, err := transport.Call(t.Context(), dialer, transport.TargetRole(cluster.Resolver), bulkCall, &protocol.ControlRequest{})
		dialer.RefreshView()
		return err == nil && dialer.Views.Get().Version == newer.Version
	})
}

func TestClientTakesNoAddressFromAnIsolatedNode(t *testing.T) {
	t.Parallel()
	isolated, stopped := startNode(t, respondWithName("isolated")), startNode(t, respondWithName("stopped"))
	stopped.Kill()
	view := &cluster.View{ClusterID: "test", HistoryID: "history", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.Indexer, Address: isolated.Address}, {ID: 2, Role: cluster.Resolver, Address: stopped.Address},
	}}
	outdated := view.Clone()
	outdated.Nodes[1].Address = isolated.Address
	gateway := startGateway(t, view, stopped)
	var dialer atomic.Pointer[transport.Dialer]
	var reportCount atomic.Int32
	var isAddressTaken atomic.Bool
	transport.HandleCall(isolated.Calls, protocol.GetView, auth.Reader,
		func(_ context.Context, request *protocol.ViewRequest) (*protocol.NewerView, error) {
			isAddressTaken.CompareAndSwap(false, dialer.Load().Views.Get().Nodes[1].Address != stopped.Address)
			reportCount.Add(int32(len(request.UnreachableNodes)))
			return &protocol.NewerView{View: outdated, IsIsolated: true}, nil
		})
	connected, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{gateway}})
	require.NoError(t, err)
	defer connected.Close()
	dialer.Store(connected)
	waitUntil(t, func() bool {
		_, _ = transport.CallNode(t.Context(), connected, 2, pointCall, &protocol.ControlRequest{}) // its failure starts a refresh
		connected.RefreshView()
		return reportCount.Load() >= 3 || isAddressTaken.Load()
	})
	require.False(t, isAddressTaken.Load())
}

// startSlowProxy returns the address of a proxy that forwards 1 KiB of responses every 10 ms.
func startSlowProxy(t *testing.T, targetAddress string) string {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forwardResponses := func(client, target net.Conn) {
		defer client.Close()
		for err := error(nil); err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = io.CopyN(client, target, 1<<10)
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if target, err := net.Dial("tcp", targetAddress); err == nil {
				go func() { _, _ = io.Copy(target, accepted) }()
				go forwardResponses(accepted, target)
			}
		}
	}()
	return listener.Addr().String()
}

func TestSlowResponseReportsProgress(t *testing.T) {
	t.Parallel()
	node := startNode(t, respondWithName(strings.Repeat("x", 200<<10)))
	node.Address = startSlowProxy(t, node.Address)
	var reportCount atomic.Int32
	ctx := transport.WithProgressHandler(newContext(t), func() { reportCount.Add(1) })
	_, _, err := transport.Call(ctx, calltest.NewDialer(t, cluster.Indexer, node), anyIndexer, pointCall, &protocol.ControlRequest{})
	require.NoError(t, err)
	require.NotZero(t, reportCount.Load())
}
