package node

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// maxHeaderLineCount bounds the memory of a request's header, which net/http limits only
// in bytes. A short field takes 20 times its length there, before any token is checked.
const maxHeaderLineCount = 200

var errTooManyHeaderLines = apierror.New(apierror.LimitExceeded, "the request's header has more than %d lines", maxHeaderLineCount)

// httpListener returns each connection as an httpConnection.
type httpListener struct {
	net.Listener
	// tlsConfig is nil in a cluster without credentials.
	tlsConfig *tls.Config
}

// httpConnection is a connection as the HTTP server sees it.
type httpConnection interface {
	// Unwrap returns the TLS connection, or else the socket.
	Unwrap() net.Conn
	setState(state http.ConnState)
	getLimiter() *headerLimiter
}

// Accept implements net.Listener.
func (l httpListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	if l.tlsConfig == nil {
		return &headerLimiter{Conn: socket}, nil
	}
	return &tlsHeaderLimiter{headerLimiter{Conn: tls.Server(socket, l.tlsConfig)}}, nil
}

// headerLimiter enforces maxHeaderLineCount, to within the 4 KiB of one read.
type headerLimiter struct {
	net.Conn
	isInHeader bool
	lineCount  int
	// isHandled is set from the start of a request's handler until the connection is idle.
	isHandled                    atomic.Bool
	hasInputEnded, resetsOnClose atomic.Bool
	getHistoryID                 func() string
}

func (c *headerLimiter) getLimiter() *headerLimiter { return c }

// Unwrap implements httpConnection.
func (c *headerLimiter) Unwrap() net.Conn { return c.Conn }

func (c *headerLimiter) setState(state http.ConnState) {
	if state != http.StateClosed { // a read may still be running
		c.isInHeader, c.lineCount = state == http.StateNew || state == http.StateIdle, 0
	}
	if state == http.StateIdle {
		c.isHandled.Store(false)
	}
}

// Read implements net.Conn. The lines of a read may belong to a body, unless the server then needs more of the header.
func (c *headerLimiter) Read(buffer []byte) (int, error) {
	if c.lineCount > maxHeaderLineCount {
		writeError := c.writeError(http.StatusRequestHeaderFieldsTooLarge, errTooManyHeaderLines)
		return 0, errors.Join(errTooManyHeaderLines, writeError, c.CloseWrite())
	}
	byteCount, err := c.Conn.Read(buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || err != nil && c.isInHeader {
		c.hasInputEnded.Store(true)
	}
	if c.isInHeader {
		c.lineCount += bytes.Count(buffer[:byteCount], []byte{'\n'})
	}
	return byteCount, err
}

// CloseWrite lets the server end a response before it drops an unread body.
func (c *headerLimiter) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func writeRefusal(connection io.Writer, statusCode int, reason string) {
	fmt.Fprintf(connection, "HTTP/1.0 %d %s\r\n\r\n%s\n", statusCode, http.StatusText(statusCode), reason)
}

type tlsHeaderLimiter struct{ headerLimiter }

// ConnectionState runs the handshake. The server calls it before its first read, which reports a failure.
func (c *tlsHeaderLimiter) ConnectionState() tls.ConnectionState {
	secured := c.Conn.(*tls.Conn)
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	if failure, isNotTLS := errors.AsType[tls.RecordHeaderError](secured.HandshakeContext(ctx)); isNotTLS && failure.Conn != nil {
		writeRefusal(failure.Conn, http.StatusBadRequest, "this port uses TLS, so the URL must begin with https://")
	}
	return secured.ConnectionState()
}
