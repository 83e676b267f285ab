package loadgen

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"

	"github.com/civet-labs/cutlog/internal/platform/tcpstats"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

var requestBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// blockingTransport is the http.RoundTripper of a process that has its own connections. As in the Python client, the caller's
// goroutine does all I/O. http.Transport passes each request through two further goroutines (journal/agent-machine-cpu.md).
type blockingTransport struct {
	dialServer transport.DialFunc
	tlsConfig  *tls.Config // nil over plain HTTP
	// permits has an element for each connection in use.
	permits chan struct{}

	mutex    sync.Mutex
	idle     []*blockingConnection
	isClosed bool
}

type blockingConnection struct {
	// socket is below TLS, so that closing it never blocks.
	socket, stream net.Conn
	reader         *bufio.Reader
	host           string
}

// RoundTrip holds a connection until the response's body is closed.
func (t *blockingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	select {
	case t.permits <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	connection, err := t.acquireConnection(ctx, request.URL)
	if err != nil {
		<-t.permits
		return nil, err
	}
	if trace := httptrace.ContextClientTrace(ctx); trace != nil {
		trace.GotConn(httptrace.GotConnInfo{})
	}
	stopWatching := context.AfterFunc(ctx, func() { connection.socket.Close() })
	response, err := connection.exchangeMessages(request)
	release := func(isReusable bool) {
		t.releaseConnection(connection, stopWatching() && isReusable && !response.Close)
	}
	if err != nil {
		if release(false); ctx.Err() == nil {
			t.closeIdleConnections() // nothing has read them, so the same failure may have ended them
		}
		return nil, err
	}
	response.Body = &blockingBody{body: response.Body, release: release}
	return response, nil
}

func (t *blockingTransport) takeIdleConnection() (connection *blockingConnection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if last := len(t.idle) - 1; last >= 0 {
		connection, t.idle = t.idle[last], t.idle[:last]
	}
	return connection
}

func (t *blockingTransport) acquireConnection(ctx context.Context, target *url.URL) (*blockingConnection, error) {
	for idle := t.takeIdleConnection(); idle != nil; idle = t.takeIdleConnection() {
		if idle.host == target.Host {
			return idle, nil
		}
		idle.socket.Close()
	}
	socket, err := t.dialServer(ctx, "tcp", net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme)))
	if err != nil {
		return nil, err
	}
	if local, isUnix := socket.(*net.UnixConn); isUnix {
		socket = &tcpstats.UnixConnection{UnixConn: local}
	}
	stream := socket
	if t.tlsConfig != nil {
		config := t.tlsConfig.Clone()
		config.ServerName = target.Hostname()
		stream = tls.Client(socket, config)
	}
	return &blockingConnection{socket, stream, bufio.NewReader(stream), target.Host}, nil
}

func (t *blockingTransport) releaseConnection(connection *blockingConnection, isReusable bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isReusable && !t.isClosed {
		t.idle = append(t.idle, connection)
	} else {
		connection.socket.Close()
	}
	<-t.permits
}

func (t *blockingTransport) closeIdleConnections() {
	for idle := t.takeIdleConnection(); idle != nil; idle = t.takeIdleConnection() {
		idle.socket.Close()
	}
}

// close lets the requests in progress finish.
func (t *blockingTransport) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.mutex.Unlock()
	t.closeIdleConnections()
}

func (c *blockingConnection) exchangeMessages(request *http.Request) (*http.Response, error) {
	buffer := requestBufferPool.Get().(*bytes.Buffer)
	buffer.Reset()
	if err := request.Write(buffer); err != nil {
		return nil, err
	}
	_, writeError := buffer.WriteTo(c.stream)
	requestBufferPool.Put(buffer)
	response, err := http.ReadResponse(c.reader, request) // a server may refuse a request before its end
	if err != nil {
		return nil, cmp.Or(writeError, err)
	}
	response.Close = response.Close || writeError != nil
	return response, nil
}

// blockingBody does not read the rest of a response in Close, because a follow has no end. Close must be called once.
type blockingBody struct {
	body       io.Reader
	isComplete bool
	release    func(isReusable bool)
}

func (b *blockingBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.body.Read(buffer)
	b.isComplete = errors.Is(err, io.EOF)
	return byteCount, err
}

func (b *blockingBody) Close() error {
	b.release(b.isComplete)
	return nil
}
