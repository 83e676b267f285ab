package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// StreamPath is the route of Endpoint.ServeStream.
const StreamPath = "/internal/stream"

const (
	// streamProtocol names the version of the frames and messages.
	streamProtocol = "cutlog/2"
	// largeFrameTimeout keeps a stalled sender from holding largeFrameBudget.
	largeFrameTimeout = 2 * time.Minute
	// delayAcknowledgements is renewed after this many reads.
	delayRenewalReads = 16
)

// stream is an upgraded connection.
type stream struct {
	net.Conn
	// received holds the bytes that were read past the HTTP handshake.
	received []byte
}

func newStream(connection net.Conn, reader *bufio.Reader) (stream, error) {
	received := make([]byte, reader.Buffered())
	if _, err := io.ReadFull(reader, received); err != nil {
		return stream{}, err
	}
	return stream{connection, received}, connection.SetDeadline(time.Time{})
}

// getSocket returns the TCP connection below connection, which may use TLS.
func getSocket(connection net.Conn) net.Conn {
	if secured, ok := connection.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return connection
}

// abort closes the socket without a TLS alert, whose write could block.
func (s stream) abort() { getSocket(s.Conn).Close() }

func (d *Dialer) newStreamRequest(ctx context.Context, node cluster.NodeID) (*http.Request, error) {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}
	if d.self != 0 {
		header.Set(sourceHeader, strconv.FormatUint(uint64(d.self), 10))
	}
	return d.newNodeRequest(ctx, node, Request{Method: http.MethodGet, Path: StreamPath, Header: header})
}

func (d *Dialer) dialStream(request *http.Request) (stream, error) {
	ctx, port := request.Context(), request.URL.Port()
	if port == "" {
		port = request.URL.Scheme
	}
	connection, err := tcpDialer.DialContext(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), port))
	if err != nil {
		d.recordFailure(request, err)
		return stream{}, err
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	upgraded, err := d.upgradeConnection(connection, request)
	if err != nil {
		d.recordFailure(request, err)
		connection.Close()
	}
	return upgraded, err
}

func (d *Dialer) upgradeConnection(connection net.Conn, request *http.Request) (stream, error) {
	if d.tlsConfig != nil {
		config := d.tlsConfig.Clone()
		config.ServerName = request.URL.Hostname()
		connection = tls.Client(&dialedSocket{Conn: connection}, config)
	}
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return stream{}, err
	}
	if err := request.Write(connection); err != nil {
		return stream{}, err
	}
	reader := bufio.NewReader(connection)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return stream{}, err
	}
	if response.StatusCode != http.StatusSwitchingProtocols {
		err := d.readFailure(response)
		if response.StatusCode == http.StatusBadRequest { // how a node of version 1 refuses streamProtocol
			err = cmp.Or(checkResponseVersion(response), err)
		}
		return stream{}, err
	}
	return newStream(connection, reader)
}

// ServeStream upgrades an authenticated request and serves it until it breaks.
func (e *Endpoint) ServeStream(writer http.ResponseWriter, request *http.Request) error {
	if upgrade := request.Header.Get("Upgrade"); upgrade != streamProtocol {
		return apierror.New(apierror.InvalidArgument, "Upgrade is %.32q, expected %q", upgrade, streamProtocol)
	}
	principal := auth.GetPrincipal(request.Context())
	var source uint64
	if text := request.Header.Get(sourceHeader); text != "" {
		err := principal.Check(auth.Node)
		if err != nil {
			return err
		}
		if source, err = strconv.ParseUint(text, 10, 32); err != nil {
			return apierror.New(apierror.InvalidArgument, "%s is %.32q, expected a node ID", sourceHeader, text)
		}
	}
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+streamProtocol+"\r\n\r\n")
	var upgraded stream
	if err == nil {
		upgraded, err = newStream(connection, buffered.Reader)
	}
	if err == nil && source != 0 {
		err = e.serveNode(upgraded, protocol.Address(source), request)
	} else if err == nil {
		err = e.serveClient(upgraded, request)
	}
	e.Logger.Debug("inbound stream ended", "remote", request.RemoteAddr, "error", err)
	return nil
}

// IsNodeStream reports whether request opens a stream from another node.
func IsNodeStream(request *http.Request) bool {
	return request.URL.Path == StreamPath && request.Header.Get(sourceHeader) != ""
}

// runStream sends and receives until either direction, or deliver, fails. access is that of the peer.
func (e *Endpoint) runStream(ctx context.Context, connection stream, access auth.Access, queue *sendQueue, deliver deliverFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, connection.abort)
	queue.attach(connection, cancel)
	cancel(e.receiveMessages(ctx, connection, access, deliver))
	queue.detach()
	return context.Cause(ctx)
}

// deliverFunc gets the messages of one read.
type deliverFunc func([]protocol.Message) error

func (e *Endpoint) receiveMessages(ctx context.Context, connection stream, access auth.Access, deliver deliverFunc) error {
	var reservedSize int64
	defer func() { e.largeFrames.Release(reservedSize) }()
	reader := frameReader{source: connection, unread: connection.received, reserve: func(frameSize int) error {
		if access < auth.Writer {
			return fmt.Errorf("frame length is %d bytes, the limit for a reader is %d", frameSize, maxBufferSize)
		}
		if err := e.largeFrames.Acquire(ctx, int64(frameSize)); err != nil {
			return err
		}
		reservedSize = int64(frameSize)
		return connection.SetReadDeadline(time.Now().Add(largeFrameTimeout))
	}}
	for readCount := 0; ; readCount++ {
		if readCount%delayRenewalReads == 0 {
			delayAcknowledgements(getSocket(connection.Conn))
		}
		messages, err := reader.readBatch()
		if err != nil {
			return err
		}
		if err := deliver(messages); err != nil {
			return err
		}
		if reservedSize > 0 {
			e.largeFrames.Release(reservedSize)
			reservedSize = 0
			if err := connection.SetReadDeadline(time.Time{}); err != nil {
				return err
			}
		}
	}
}
