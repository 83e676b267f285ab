package transport_test

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// lineRecorder is the output of a logger. It drops the lines that exceed its capacity.
type lineRecorder chan string

func (r lineRecorder) Write(line []byte) (int, error) {
	select {
	case r <- string(line):
	default:
	}
	return len(line), nil
}

type discardingHandler struct{}

func (discardingHandler) HandleMessages(protocol.Address, []protocol.Message) {}
func (discardingHandler) HandleDisconnect(protocol.Address)                   {}

// The client makes no call to node 1, so no view refresh moves that stream.
func TestMessageStreamLeavesAPausedGateway(t *testing.T) {
	t.Parallel()
	for name, completesHandshake := range map[string]bool{"in the handshake": false, "after the handshake": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := startNode(t, respondWithName("node"))
			view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Indexer, Address: node.Address}}}
			var pausedHost atomic.Value // the gateway that gets the first tunnel
			gateway := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				isTunnel := strings.HasSuffix(request.URL.Path, transport.StreamPath)
				isFirstTunnel := isTunnel && pausedHost.CompareAndSwap(nil, request.Host)
				switch {
				case isFirstTunnel && completesHandshake:
					if connection, _, err := http.NewResponseController(writer).Hijack(); err == nil {
						defer connection.Close()
						_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
						_, _ = io.Copy(io.Discard, connection)
					}
				case pausedHost.Load() == request.Host:
					<-request.Context().Done()
				case isTunnel:
					node.ServeHTTP(writer, request)
				case transport.CheckRequestVersion(writer, request, 0) == nil:
					_ = json.NewEncoder(writer).Encode(view)
				}
			})
			first, second := httptest.NewServer(gateway), httptest.NewServer(gateway)
			defer first.Close()
			defer second.Close()
			ctx := newContext(t)
			dialer, err := transport.Connect(ctx, transport.ClientConfig{Servers: []string{first.URL, second.URL}, Tunnel: true})
			require.NoError(t, err)
			defer dialer.Close()
			endpoint, lines := transport.NewEndpoint(dialer, discardingHandler{}), make(lineRecorder, 1)
			endpoint.Logger = slog.New(slog.NewTextHandler(lines, nil))
			endpoint.Preconnect(protocol.AddressOf(1))
			select {
			case line := <-lines:
				require.Contains(t, line, "the gateway of the tunnel does not respond", "the stream must not wait for a timeout")
			case <-ctx.Done():
				require.Fail(t, "the stream is still open")
			}
			require.NotEqual(t, pausedHost.Load(), dialer.GetGatewayAddress())
			require.Equal(t, "node", getResponderName(t, dialer, cluster.Indexer))
		})
	}
}

// After an outage of the client's own link, any gateway may be the first to respond.
func TestMessageStreamStaysOnAGatewayThatLosesOneRace(t *testing.T) {
	t.Parallel()
	view := &cluster.View{ClusterID: "test", Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Indexer, Address: "127.0.0.1:1"}}}
	var tunnelHost atomic.Value
	var viewRequestCount atomic.Int32
	gateway := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case strings.HasSuffix(request.URL.Path, transport.StreamPath):
			tunnelHost.CompareAndSwap(nil, request.Host)
			<-request.Context().Done()
		case tunnelHost.Load() == request.Host && viewRequestCount.Add(1) == 1:
			<-request.Context().Done()
		case tunnelHost.Load() != nil && viewRequestCount.Load() > 1 && tunnelHost.Load() != request.Host:
			<-request.Context().Done() // a slow machine must not decide the later races
		case transport.CheckRequestVersion(writer, request, 0) == nil:
			_ = json.NewEncoder(writer).Encode(view)
		}
	})
	first, second := httptest.NewServer(gateway), httptest.NewServer(gateway)
	defer first.Close()
	defer second.Close()
	ctx := newContext(t)
	dialer, err := transport.Connect(ctx, transport.ClientConfig{Servers: []string{first.URL, second.URL}, Tunnel: true})
	require.NoError(t, err)
	defer dialer.Close()
	endpoint, lines := transport.NewEndpoint(dialer, discardingHandler{}), make(lineRecorder, 1)
	endpoint.Logger = slog.New(slog.NewTextHandler(lines, nil))
	endpoint.Preconnect(protocol.AddressOf(1))
	select {
	case line := <-lines:
		require.NotContains(t, line, "the gateway of the tunnel does not respond", "only the handshake's own timeout may end it")
	case <-ctx.Done():
		require.Fail(t, "the stream is still open")
	}
}
