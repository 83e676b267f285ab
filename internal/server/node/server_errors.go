package node

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"regexp"
	"strconv"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// parserErrorPattern matches the one write with which net/http refuses a request that it cannot parse. It offers no hook for that.
var parserErrorPattern = regexp.MustCompile(
	`^HTTP/1\.1 (\d{3}) (.*)\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n`)

// Write implements net.Conn. It gives the parser's errors the form of the API's.
func (c *headerLimiter) Write(data []byte) (int, error) {
	if !c.isHandled.Load() {
		if match := parserErrorPattern.FindSubmatch(data); match != nil {
			statusCode, _ := strconv.Atoi(string(match[1])) // it has three digits
			return len(data), c.writeParserError(statusCode, string(match[2]))
		}
	}
	return c.Conn.Write(data)
}

func (c *headerLimiter) writeParserError(statusCode int, reason string) error {
	switch {
	case c.hasInputEnded.Load():
		return c.writeError(http.StatusServiceUnavailable, NewTruncatedRequestError(io.ErrUnexpectedEOF))
	case statusCode == http.StatusRequestHeaderFieldsTooLarge:
		return c.writeError(statusCode, apierror.New(apierror.LimitExceeded, "the request's header has more than %d bytes", maxHeaderBytes))
	}
	return c.writeError(statusCode, apierror.New(apierror.InvalidArgument,
		"the request's line or header is malformed (%s); in a URL, send %% as %%25 and a space as %%20", reason))
}

// writeError responds to a request that reached no handler.
func (c *headerLimiter) writeError(statusCode int, cause error) error {
	body := apierror.EncodeBody(cause)
	response := http.Response{
		StatusCode: statusCode, ProtoMajor: 1, ProtoMinor: 1, Close: true, Header: http.Header{"Content-Type": {"application/json"}},
		Body: io.NopCloser(bytes.NewReader(body)), ContentLength: int64(len(body)),
	}
	response.Header.Set(transport.HistoryHeader, c.getHistoryID())
	var encoded bytes.Buffer
	encodingError := response.Write(&encoded)
	_, err := encoded.WriteTo(c.Conn)
	return errors.Join(encodingError, err)
}

// setResetOnClose makes any close, also the kernel's after a crash, a reset.
// In HTTP/1.0 an orderly close ends the body, so a truncated one would look complete.
func (c *headerLimiter) setResetOnClose(request *http.Request, resetsOnClose bool) {
	lingerSeconds := -1
	if c.resetsOnClose.Store(resetsOnClose); resetsOnClose {
		lingerSeconds = 0
	}
	_ = getConnection(request).SetLinger(lingerSeconds) // fails only if the connection is closed
}

// Close implements net.Conn.
func (c *tlsHeaderLimiter) Close() error {
	if c.resetsOnClose.Load() {
		return c.Conn.(*tls.Conn).NetConn().Close() // a close_notify alert would also end the body
	}
	return c.Conn.Close()
}
