package transport

import (
	"bufio"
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
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// StreamPath is the route of Endpoint.ServeStream.
const StreamPath = "/internal/stream"

const (
	// streamProtocol names the version of the frames and messages.
	streamProtocol = "cutlog/1"
	// largeFrameTimeout keeps a stalled sender from holding largeFrameBudget.
	largeFrameTimeout = 2 * time.Minute
	// A connection that lasted this long resets the dial backoff.
	stableConnectionAge = time.Second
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

func (d *Dialer) dialStream(ctx context.Context, node cluster.NodeID) (stream, error) {
	header := http.Header{"Connection": {"Upgrade"}, "Upgrade": {streamProtocol}}
	if d.self != 0 {
		header.Set(sourceHeader, strconv.FormatUint(uint64(d.self), 10))
	}
	request, err := d.newNodeRequest(ctx, node, Request{Method: http.MethodGet, Path: StreamPath, Header: header})
	if err != nil {
		return stream{}, err
	}
	port := request.URL.Port()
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
		connection = tls.Client(connection, config)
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
		return stream{}, d.readFailure(response)
	}
	return newStream(connection, reader)
}

// maintainLink connects to a node whenever messages wait for it.
func (e *Endpoint) maintainLink(ctx context.Context, address protocol.Address, peer *link) {
	for failureCount := 0; ; failureCount++ {
		select {
		case <-peer.queue.ready:
		case <-ctx.Done():
			return
		}
		connection, err := e.dialer.dialStream(ctx, address.GetNode())
		if err == nil {
			connectedAt := time.Now()
			err = e.runStream(ctx, connection, address, auth.Principal{Access: auth.Node}, peer.queue)
			if time.Since(connectedAt) > stableConnectionAge {
				failureCount = 0
			}
		} else {
			e.dialer.RefreshView()
		}
		if ctx.Err() != nil {
			return
		}
		// Logging at powers of two shows a lasting cause without flooding the log.
		if failureCount&(failureCount-1) == 0 && (failureCount == 0 || failureCount >= 16) {
			e.Logger.Info("no connection to a node", "peer_id", uint64(address), "attempts", failureCount+1, "error", err)
		}
		peer.queue.takeAll()
		e.handler.HandleDisconnect(address)
		select {
		case <-time.After(GetBackoff(failureCount)):
		case <-peer.peerSeen:
		case <-ctx.Done():
		}
	}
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
		err = e.serveNode(upgraded, protocol.Address(source), principal)
	} else if err == nil {
		err = e.serveClient(upgraded, principal)
	}
	e.Logger.Debug("inbound stream ended", "remote", request.RemoteAddr, "error", err)
	return nil
}

// IsNodeStream reports whether request opens a stream from another node.
func IsNodeStream(request *http.Request) bool {
	return request.URL.Path == StreamPath && request.Header.Get(sourceHeader) != ""
}

// serveNode only receives: each node sends on the connections that it dialed.
func (e *Endpoint) serveNode(connection stream, source protocol.Address, principal auth.Principal) error {
	if peer := e.findLink(linkKey{address: source}); peer != nil {
		wakeup.Notify(peer.peerSeen)
	}
	defer context.AfterFunc(e.ctx, connection.abort)()
	return e.receiveMessages(e.ctx, connection, source, principal)
}

func (e *Endpoint) serveClient(connection stream, principal auth.Principal) error {
	client := &link{queue: newSendQueue(clientQueueLimit)}
	e.mutex.Lock()
	key := linkKey{address: e.nextClientAddress}
	e.nextClientAddress++
	e.links[key] = client
	e.mutex.Unlock()

	err := e.runStream(e.ctx, connection, key.address, principal, client.queue)

	e.mutex.Lock()
	delete(e.links, key)
	e.mutex.Unlock()
	e.handler.HandleDisconnect(key.address)
	return err
}

// runStream sends and receives until either direction fails.
func (e *Endpoint) runStream(ctx context.Context, connection stream, peer protocol.Address, principal auth.Principal, queue *sendQueue) error {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, connection.abort)
	queue.attach(connection, cancel)
	cancel(e.receiveMessages(ctx, connection, peer, principal))
	queue.detach()
	return context.Cause(ctx)
}

func (e *Endpoint) receiveMessages(ctx context.Context, connection stream, from protocol.Address, principal auth.Principal) error {
	var reservedSize int64
	defer func() { e.largeFrames.Release(reservedSize) }()
	reader := frameReader{source: connection, unread: connection.received, reserve: func(frameSize int) error {
		if principal.Access < auth.Writer {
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
		for _, message := range messages {
			if err := principal.CheckMessage(message); err != nil {
				e.Logger.Warn("closing a stream after a forbidden message", "type", fmt.Sprintf("%T", message), "error", err)
				return err
			}
		}
		e.handler.HandleMessages(from, messages)
		if reservedSize > 0 {
			e.largeFrames.Release(reservedSize)
			reservedSize = 0
			if err := connection.SetReadDeadline(time.Time{}); err != nil {
				return err
			}
		}
	}
}
