package transport

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strconv"
	"syscall"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// StreamPath is the route of Endpoint.ServeStream.
const StreamPath = "/internal/stream"

const (
	// StreamProtocol names the version of the frames and messages.
	StreamProtocol = "cutlog/2"
	// delayAcknowledgements is renewed at each write, and after this many reads.
	delayRenewalReads = 16
)

// stream is an upgraded connection.
type stream struct {
	net.Conn
	socket syscall.RawConn
	// received holds the bytes that were read past the HTTP handshake.
	received []byte
	// hasKeepalives is set for a tunnel. readTimer is nil without it.
	hasKeepalives bool
	readTimer     *time.Timer
	progress      *progressTracker
}

func newStream(connection net.Conn, reader *bufio.Reader, upgrade *http.Request) (stream, error) {
	received := make([]byte, reader.Buffered())
	if _, err := io.ReadFull(reader, received); err != nil {
		return stream{}, err
	}
	socket, err := getSocket(connection).(syscall.Conn).SyscallConn()
	if err != nil {
		return stream{}, err
	}
	hasKeepalives := upgrade.Header.Get(keepaliveHeader) != ""
	if hasKeepalives { // they detect a dead peer, and the next hop may be a proxy that forwards slowly
		AllowSlowReader(connection, ChunkTimeout)
	}
	upgraded := stream{Conn: connection, socket: socket, received: received, hasKeepalives: hasKeepalives, progress: new(progressTracker)}
	return upgraded, connection.SetDeadline(time.Time{})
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
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {StreamProtocol}}
	d.setSourceHeaders(header)
	return d.newNodeRequest(ctx, node, Request{Method: http.MethodGet, Path: StreamPath, Header: header})
}

func (d *Dialer) dialStream(request *http.Request) (stream, error) {
	upgraded, err := d.dialAnyPort(request, getURLAddress(request.URL))
	if err != nil {
		d.recordFailure(request, err)
	}
	return upgraded, err
}

func (d *Dialer) dialAddress(request *http.Request, address string) (stream, error) {
	ctx := request.Context()
	connection, err := d.proxies.dialContext(ctx, "tcp", address)
	if err != nil {
		return stream{}, err
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	upgraded, err := d.upgradeConnection(connection, request)
	if err != nil {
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
	if isTunnelled(request) {
		request.Header.Set(keepaliveHeader, "true")
	}
	if err := request.Write(connection); err != nil {
		return stream{}, err
	}
	reader := bufio.NewReader(connection)
	response, err := http.ReadResponse(reader, request)
	if err != nil {
		return stream{}, err
	}
	if d.adoptProxyPrincipal(response); response.StatusCode != http.StatusSwitchingProtocols {
		d.recordOutboundRefusal(request, response)
		err := d.readFailure(response)
		if response.StatusCode == http.StatusBadRequest { // how a node of version 1 refuses StreamProtocol
			err = cmp.Or(checkResponseVersion(response), err)
		}
		if response.Header.Get(TargetHeader) != "" {
			err = misdirectedError{err}
		}
		return stream{}, err
	}
	return newStream(connection, reader, request)
}

// ServeStream upgrades an authenticated request and serves it until it breaks.
func (e *Endpoint) ServeStream(writer http.ResponseWriter, request *http.Request) error {
	if upgrade := request.Header.Get("Upgrade"); upgrade == "" {
		return apierror.New(apierror.InvalidArgument, "a proxy in front of the gateway has removed the Upgrade header of a stream; "+
			"make it forward Upgrade and Connection over HTTP/1.1, as for WebSockets, or forward TCP")
	} else if upgrade != StreamProtocol {
		return apierror.New(apierror.InvalidArgument, "Upgrade is %.32q, expected %q", upgrade, StreamProtocol)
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
		err = e.dialer.checkSource(request, cluster.NodeID(source))
		if e.dialer.recordInboundResult(writer.Header(), request, cluster.NodeID(source), err); err != nil {
			return err
		}
	}
	connection, buffered, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return err
	}
	if wrapper, isWrapped := connection.(interface{ Unwrap() net.Conn }); isWrapped {
		connection = wrapper.Unwrap()
	}
	defer getSocket(connection).Close()
	_, err = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "+StreamProtocol+"\r\n\r\n")
	var upgraded stream
	if err == nil {
		upgraded, err = newStream(connection, buffered.Reader, request)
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

// runStream sends and receives until either direction, or deliver, fails.
func runStream(ctx context.Context, connection stream, policy framePolicy, queue *sendQueue, deliver deliverFunc) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, connection.abort)
	if connection.hasKeepalives {
		connection.startKeepalives(ctx, queue, cancel)
	}
	queue.attach(connection, cancel)
	cancel(receiveMessages(ctx, connection, policy, deliver))
	queue.detach()
	return context.Cause(ctx)
}

// deliverFunc gets the messages of one read.
type deliverFunc func([]protocol.Message) error

func receiveMessages(ctx context.Context, connection stream, policy framePolicy, deliver deliverFunc) error {
	var reserved frameReservation
	defer reserved.release()
	reader := frameReader{source: connection, unread: connection.received, limits: policy.limits}
	reader.receiveLarge = func(start []byte, frameSize int) ([]byte, error) {
		return reserved.receiveFrame(ctx, connection, policy, start, frameSize)
	}
	for readCount := 0; ; readCount++ {
		if readCount%delayRenewalReads == 0 {
			delayAcknowledgements(connection.socket)
		}
		messages, err := reader.readBatch()
		if err != nil {
			return err
		}
		if err := deliver(messages); err != nil {
			return err
		}
		reserved.release()
		connection.progress.readCount, connection.progress.byteCount = 0, 0
	}
}
