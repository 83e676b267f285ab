package transport_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func respondWithName(name string) tagHandler {
	return func(context.Context, *protocol.ControlRequest) (*protocol.Tag, error) {
		return &protocol.Tag{Name: name}, nil
	}
}

// startGateway returns the URL of a gateway whose tunnels all lead to target.
func startGateway(t *testing.T, view *cluster.View, target *calltest.Node) string {
	routes := http.NewServeMux()
	routes.Handle(transport.TunnelPattern, target)
	routes.HandleFunc(transport.TunnelPattern+"healthz", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc(transport.ViewPath, func(writer http.ResponseWriter, request *http.Request) {
		if transport.CheckRequestVersion(writer, request, 0) == nil {
			_ = json.NewEncoder(writer).Encode(view)
		}
	})
	gateway := httptest.NewServer(routes)
	t.Cleanup(gateway.Close)
	return gateway.URL
}

func getResponderName(t *testing.T, dialer *transport.Dialer, role cluster.Role) string {
	tag, _, err := transport.Call(newContext(t), dialer, transport.TargetRole(role), pointCall, &protocol.ControlRequest{})
	require.NoError(t, err)
	return tag.Name
}

func TestClientTunnelsToNodesThatItCannotReach(t *testing.T) {
	t.Parallel()
	logServer := startNode(t, respondWithName("direct"))
	sequencer := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer sequencer.Close()
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{
		{ID: 1, Role: cluster.LogServer, Address: logServer.Address},
		{ID: 2, Role: cluster.Sequencer, Address: sequencer.Listener.Addr().String()},
	}}
	gateway := startGateway(t, view, startNode(t, respondWithName("tunnelled")))
	dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{gateway}})
	require.NoError(t, err)
	defer dialer.Close()
	require.Equal(t, "tunnelled", getResponderName(t, dialer, cluster.Sequencer))
	require.Equal(t, "direct", getResponderName(t, dialer, cluster.LogServer))
	logServer.Kill()
	require.Equal(t, "tunnelled", getResponderName(t, dialer, cluster.LogServer))
}

func TestTunnelLeavesAPausedGateway(t *testing.T) {
	if testing.Short() {
		t.Skip("waits 30 s for a connection to time out")
	}
	t.Parallel()
	indexer := startNode(t, respondWithName("indexer"))
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Indexer, Address: indexer.Address}}}
	silent := startNode(t, waitForCancellation)
	transport.HandleCall(silent.Calls, protocol.GetView, auth.Reader,
		func(ctx context.Context, _ *protocol.ViewRequest) (*protocol.NewerView, error) {
			return nil, transport.Suspend(ctx, func() { <-ctx.Done() })
		})
	var pausedHost atomic.Value // the gateway that gets the first tunnel
	gateway := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isTunnel := strings.HasSuffix(request.URL.Path, transport.StreamPath)
		switch {
		case isTunnel && pausedHost.CompareAndSwap(nil, request.Host):
			silent.ServeHTTP(writer, request)
		case pausedHost.Load() == request.Host:
			<-request.Context().Done()
		case isTunnel:
			indexer.ServeHTTP(writer, request)
		case transport.CheckRequestVersion(writer, request, 0) == nil:
			_ = json.NewEncoder(writer).Encode(view)
		}
	})
	first, second := httptest.NewServer(gateway), httptest.NewServer(gateway)
	defer first.Close()
	defer second.Close()
	dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{first.URL, second.URL}, Tunnel: true})
	require.NoError(t, err)
	defer dialer.Close()
	require.Equal(t, "indexer", getResponderName(t, dialer, cluster.Indexer))
}

// startDiscardingProxy returns its URL, and a function after which the existing connections discard
// the bytes of the given directions. The proxy's kernel still acknowledges those bytes.
func startDiscardingProxy(t *testing.T, targetURL string, discardsRequests, discardsResponses bool) (string, func()) {
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var generation atomic.Int32
	copyBytes := func(destination, source net.Conn, openedIn int32, discards bool) {
		defer source.Close()
		buffer := make([]byte, 4096)
		for {
			byteCount, err := source.Read(buffer)
			if err != nil {
				return
			}
			if !discards || generation.Load() == openedIn {
				_, _ = destination.Write(buffer[:byteCount])
			}
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if target, err := net.Dial("tcp", strings.TrimPrefix(targetURL, "http://")); err == nil {
				go copyBytes(target, accepted, generation.Load(), discardsRequests)
				go copyBytes(accepted, target, generation.Load(), discardsResponses)
			}
		}
	}()
	return "http://" + listener.Addr().String(), func() { generation.Add(1) }
}

func TestTunnelReplacesAConnectionThatAProxyBlackholes(t *testing.T) {
	t.Parallel()
	for _, direction := range []string{"requests", "responses", "both"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			indexer := startNode(t, respondWithName("indexer"))
			nodes := []cluster.Node{{ID: 1, Role: cluster.Indexer, Address: indexer.Address}}
			gateway := startGateway(t, &cluster.View{ClusterID: "test", Version: 1, Nodes: nodes}, indexer)
			proxy, startDiscarding := startDiscardingProxy(t, gateway, direction != "responses", direction != "requests")
			dialer, err := transport.Connect(newContext(t), transport.ClientConfig{Servers: []string{proxy}, Tunnel: true})
			require.NoError(t, err)
			defer dialer.Close()
			require.Equal(t, "indexer", getResponderName(t, dialer, cluster.Indexer))
			startDiscarding()
			require.Equal(t, "indexer", getResponderName(t, dialer, cluster.Indexer))
		})
	}
}
