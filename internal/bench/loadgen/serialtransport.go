package loadgen

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"

	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

var requestBufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// serialTransport is the http.RoundTripper of an agent that has its own connection and one request
// at a time. http.Transport passes each request through two further goroutines, which takes CPU
// from a cluster on the same machine (journal/save-path.md). It is not safe for concurrent use.
type serialTransport struct {
	dialServer transport.DialFunc
	tlsConfig  *tls.Config // nil over plain HTTP
	host       string
	connection net.Conn
	reader     *bufio.Reader
}

// RoundTrip returns a response whose body is already in memory.
func (t *serialTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if t.connection == nil || t.host != request.URL.Host {
		if err := t.dial(request.Context(), request.URL); err != nil {
			return nil, err
		}
	}
	connection := t.connection
	stopWatching := context.AfterFunc(request.Context(), func() { connection.Close() })
	response, err := t.exchangeMessages(request)
	if !stopWatching() || err != nil || response.Close {
		t.close()
	}
	return response, err
}

func (t *serialTransport) dial(ctx context.Context, target *url.URL) error {
	t.close()
	address := net.JoinHostPort(target.Hostname(), cmp.Or(target.Port(), target.Scheme))
	connection, err := t.dialServer(ctx, "tcp", address)
	if err != nil {
		return err
	}
	if t.tlsConfig != nil {
		config := t.tlsConfig.Clone()
		config.ServerName = target.Hostname()
		connection = tls.Client(connection, config)
	}
	t.host, t.connection, t.reader = target.Host, connection, bufio.NewReader(connection)
	return nil
}

func (t *serialTransport) exchangeMessages(request *http.Request) (*http.Response, error) {
	if err := t.writeRequest(request); err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(t.reader, request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}

func (t *serialTransport) writeRequest(request *http.Request) error {
	buffer := requestBufferPool.Get().(*bytes.Buffer)
	defer requestBufferPool.Put(buffer)
	buffer.Reset()
	if err := request.Write(buffer); err != nil {
		return err
	}
	_, err := buffer.WriteTo(t.connection)
	return err
}

func (t *serialTransport) close() {
	if t.connection != nil {
		t.connection.Close()
		t.connection = nil
	}
}
