package node

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// helloConnection signals each write of a TLS client.
type helloConnection struct {
	net.Conn
	written chan struct{}
}

func (c helloConnection) Write(data []byte) (int, error) {
	defer func() { c.written <- struct{}{} }()
	return c.Conn.Write(data)
}

func TestHandshakesOfClosedConnectionsAreNotComputed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	template := httptest.NewTLSServer(nil)
	defer template.Close()
	var computedCount atomic.Int32
	started, release := make(chan struct{}), make(chan struct{})
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		if computedCount.Add(1) == 1 {
			close(started)
			<-release
		}
		return &template.TLS.Certificates[0], nil
	}}
	socket, err := transport.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	listener := newLimitedListener(socket, 1000, func() time.Duration { return 0 })
	server := &http.Server{ReadHeaderTimeout: time.Minute, ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
		connection.(*tlsHeaderLimiter).getHistoryID = func() string { return "" }
		return ctx
	}}
	go func() { _ = server.Serve(httpListener{listener, limitHandshakes(config, func() bool { return true })}) }()
	defer server.Close()

	clientConfig, results := template.Client().Transport.(*http.Transport).TLSClientConfig, make(chan error, 100)
	clientConfig.ServerName = "127.0.0.1"
	sendHello := func() net.Conn {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
		require.NoError(t, err)
		written := make(chan struct{}, 10)
		go func() {
			results <- tls.Client(helloConnection{connection, written}, clientConfig).HandshakeContext(t.Context())
		}()
		<-written
		return connection
	}
	defer sendHello().Close()
	<-started
	for range 50 {
		sendHello().Close()
		require.Error(t, <-results)
	}
	defer sendHello().Close()
	close(release)
	require.NoError(t, <-results)
	require.NoError(t, <-results)
	require.Eventually(t, func() bool { return listener.countConnections() == 2 }, time.Minute, time.Millisecond)
	require.EqualValues(t, 2, computedCount.Load())
}

func TestConnectionsOfOneAgentHaveOneCaller(t *testing.T) {
	p := &process{Environment: Environment{Logger: slog.New(slog.DiscardHandler)}}
	newRequest := func(address string) *http.Request {
		request := httptest.NewRequestWithContext(p.newHTTPServer().ConnContext(t.Context(), new(headerLimiter)), http.MethodGet, "/", nil)
		request.RemoteAddr = address
		return request
	}
	first, second, reader := newRequest("host:1"), newRequest("host:2"), newRequest("host:3")
	SetCaller(first, "agent")
	SetCaller(second, "agent")
	require.Equal(t, []string{"agent", "agent", "host:3"}, []string{GetCaller(first), GetCaller(second), GetCaller(reader)})

	for _, request := range []*http.Request{first, reader} {
		request.Header.Set("Cutlog-Client-Id", "client")
		require.Equal(t, "client", GetCaller(request))
	}
}

// loopbackConnection has only a remote address.
type loopbackConnection struct {
	net.Conn
	port int
}

func (c loopbackConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv6loopback, Port: c.port}
}

func TestOperatorHandshakeDoesNotShareTheQueueOfItsHost(t *testing.T) {
	getFlow := func(port int, protocols ...string) uint64 {
		return getHandshakeFlow(&tls.ClientHelloInfo{Conn: loopbackConnection{port: port}, SupportedProtos: protocols})
	}
	require.Equal(t, getFlow(1), getFlow(2, "http/1.1"))
	require.NotEqual(t, getFlow(1), getFlow(1, "http/1.1", transport.OperatorProtocol))
}
