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
)

// maxHeaderLineCount bounds the memory of a request's header, which net/http limits only
// in bytes. A short field takes 20 times its length there, before any token is checked.
const maxHeaderLineCount = 200

var errTooManyHeaderLines = fmt.Errorf("the request's header has more than %d lines", maxHeaderLineCount)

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
}

// Unwrap implements httpConnection.
func (c *headerLimiter) Unwrap() net.Conn { return c.Conn }

func (c *headerLimiter) setState(state http.ConnState) {
	if state != http.StateClosed { // a read may still be running
		c.isInHeader, c.lineCount = state == http.StateNew || state == http.StateIdle, 0
	}
}

// Read implements net.Conn. The lines of a read may belong to a body, unless the server then needs more of the header.
func (c *headerLimiter) Read(buffer []byte) (int, error) {
	if c.lineCount > maxHeaderLineCount {
		return 0, c.refuseConnection(http.StatusRequestHeaderFieldsTooLarge, errTooManyHeaderLines)
	}
	byteCount, err := c.Conn.Read(buffer)
	if c.isInHeader {
		c.lineCount += bytes.Count(buffer[:byteCount], []byte{'\n'})
	}
	return byteCount, err
}

// CloseWrite lets the server end a response before it drops an unread body.
func (c *headerLimiter) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *headerLimiter) refuseConnection(statusCode int, cause error) error {
	writeRefusal(c.Conn, statusCode, cause.Error())
	return errors.Join(cause, c.CloseWrite())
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
