package node

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"

	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/admission"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// While requests wait for a processor, or connections are refused,
// each permit computes backlogBurst handshakes, and then
// backlogRate a second. The burst fills bounded pools, and takes over the agents of a failed gateway. A client without a bound opens
// a connection for each waiting request, and serving those would take most of the processors (journal/overload.md).
const backlogBurst, backlogRate = 4096, 100

var errHandshakeDropped = errors.New("the connection ended while its handshake waited for a processor")

// handshakeQueue computes TLS handshakes on at most half of the processors, in turns between sources. Thousands of
// clients that start at once would otherwise delay consensus and saves by seconds.
type handshakeQueue struct {
	controller   *admission.Controller
	client       admission.Client
	isBacklogged func() bool
	backlogLimit *rate.Limiter
}

// limitHandshakes returns a server configuration for a limitedListener.
func limitHandshakes(config *tls.Config, isBacklogged func() bool) *tls.Config {
	// The listener bounds the number of tasks.
	limits := admission.Limits{PermitCount: max(runtime.GOMAXPROCS(0)/2, 1), RequestBytes: 1 << 30, Queue: load.Handshakes}
	queue := &handshakeQueue{
		controller: admission.NewController([protocol.ClassCount]admission.Limits{limits}), isBacklogged: isBacklogged,
		backlogLimit: rate.NewLimiter(rate.Limit(limits.PermitCount*backlogRate), limits.PermitCount*backlogBurst),
	}
	limited := config.Clone()
	limited.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return config, queue.acquirePermit(hello) }
	return limited
}

// getHandshakeFlow tells apart hosts, and on each host operators from other clients. Any client may claim to be an operator.
func getHandshakeFlow(hello *tls.ClientHelloInfo) uint64 {
	flow := xxhash.Sum64(hello.Conn.RemoteAddr().(*net.TCPAddr).IP)
	if slices.Contains(hello.SupportedProtos, transport.OperatorProtocol) {
		flow++
	}
	return flow
}

// acquirePermit takes a permit from a complete ClientHello to the next write, so a permit never waits for the peer.
func (q *handshakeQueue) acquirePermit(hello *tls.ClientHelloInfo) error {
	connection := hello.Conn.(*limitedConnection)
	ctx, cancel := context.WithCancel(hello.Context())
	defer cancel()
	connection.leaveHandshakeQueue.Store(new(func() { cancel() }))
	task := &admission.Task{Client: &q.client, Flow: getHandshakeFlow(hello), RequestBytes: 1}
	task.Deadline = time.Now().Add(2 * minIdleTime) // a handshake that is old enough to be evicted comes last
	if !q.controller.Acquire(ctx, task, readTimeout) {
		return errHandshakeDropped
	}
	connection.leaveHandshakeQueue.Store(new(func() { q.controller.Finish(task, 0) }))
	if connection.hasEnded() {
		connection.releaseHandshakePermit()
		return errHandshakeDropped
	}
	if connection.markActive(); connection.listener.isRefusing() || q.isBacklogged() {
		time.Sleep(q.backlogLimit.Reserve().Delay())
	}
	return nil
}

// hasEnded reports whether either side has closed c.
func (c *limitedConnection) hasEnded() (hasEnded bool) {
	socket, err := c.SyscallConn()
	return err != nil || socket.Control(func(descriptor uintptr) {
		byteCount, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
		hasEnded = byteCount == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
	}) != nil || hasEnded
}

func (c *limitedConnection) releaseHandshakePermit() {
	if leave := c.leaveHandshakeQueue.Swap(nil); leave != nil {
		(*leave)()
	}
}

// Write implements net.Conn.
func (c *limitedConnection) Write(data []byte) (int, error) {
	c.releaseHandshakePermit()
	return c.coalescer.WriteOrCollect(c.accepted, data)
}
