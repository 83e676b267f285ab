package transport

import (
	"context"
	"log/slog"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A message with a larger payload goes on a node's bulk connection, so that
	// it does not delay small ones.
	bulkThreshold = 256 << 10

	nodeQueueLimit   = 64 << 20
	bulkQueueLimit   = 256 << 20
	clientQueueLimit = 16 << 20
	// largeFrameBudget bounds the memory of large frames that are being received.
	largeFrameBudget = 2 * maxFrameSize
)

// Handler receives an Endpoint's events, on many goroutines at once.
type Handler interface {
	// HandleMessages gets the messages of one read. The slice is reused. Byte
	// slices in the messages stay valid, but pin a buffer of up to 256 KiB.
	HandleMessages(from protocol.Address, messages []protocol.Message)
	// HandleDisconnect reports a broken connection or a failed dial, so messages
	// may be lost. For a client it is the last event with that address.
	HandleDisconnect(peer protocol.Address)
}

type linkKey struct {
	address protocol.Address
	bulk    bool
}

// Endpoint sends and receives messages. It implements protocol.Sender.
type Endpoint struct {
	// Logger may be replaced before the first use.
	Logger *slog.Logger

	dialer      *Dialer
	handler     Handler
	ctx         context.Context
	cancel      context.CancelFunc
	largeFrames *semaphore.Weighted

	mutex             sync.RWMutex
	links             map[linkKey]*link
	nextClientAddress protocol.Address
}

// link is the outbound queue of one connection.
type link struct {
	queue *sendQueue
	// peerSeen ends a dial backoff: the peer has just connected to this node.
	peerSeen chan struct{}
	// cancel closes a link to a node.
	cancel context.CancelFunc
}

// NewEndpoint returns an endpoint that dials nodes on first use.
func NewEndpoint(dialer *Dialer, handler Handler) *Endpoint {
	ctx, cancel := context.WithCancel(context.Background())
	return &Endpoint{
		Logger: slog.New(slog.DiscardHandler),
		dialer: dialer, handler: handler, ctx: ctx, cancel: cancel,
		largeFrames: semaphore.NewWeighted(largeFrameBudget),
		links:       map[linkKey]*link{}, nextClientAddress: protocol.FirstClientAddress,
	}
}

// Close closes every connection and drops the queued messages. Handler calls
// that have begun may finish after it returns.
func (e *Endpoint) Close() { e.cancel() }

// Send implements protocol.Sender.
func (e *Endpoint) Send(to protocol.Address, message protocol.Message) bool {
	payloadSize := 0
	if sized, ok := message.(protocol.Sized); ok {
		payloadSize = sized.GetPayloadSize()
	}
	isNode := to.GetNode() != 0
	key := linkKey{to, isNode && payloadSize > bulkThreshold}
	peer := e.findLink(key)
	if peer == nil && isNode {
		peer = e.startLink(key)
	}
	return peer != nil && peer.queue.push(message, payloadSize)
}

// Preconnect dials a node ahead of the first message to it.
func (e *Endpoint) Preconnect(to protocol.Address) {
	if key := (linkKey{address: to}); e.findLink(key) == nil {
		wakeup.Notify(e.startLink(key).queue.ready)
	}
}

// CloseConnection closes the connection that carries small messages to a node,
// and drops its queue. The handler is not told. The next Send dials again.
func (e *Endpoint) CloseConnection(node cluster.NodeID) {
	key := linkKey{address: protocol.AddressOf(node)}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if peer := e.links[key]; peer != nil {
		peer.cancel()
		delete(e.links, key)
	}
}

func (e *Endpoint) findLink(key linkKey) *link {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.links[key]
}

func (e *Endpoint) startLink(key linkKey) *link {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.links[key] == nil {
		limit := nodeQueueLimit
		if key.bulk {
			limit = bulkQueueLimit
		}
		ctx, cancel := context.WithCancel(e.ctx)
		e.links[key] = &link{queue: newSendQueue(limit), peerSeen: make(chan struct{}, 1), cancel: cancel}
		go e.maintainLink(ctx, key.address, e.links[key])
	}
	return e.links[key]
}
