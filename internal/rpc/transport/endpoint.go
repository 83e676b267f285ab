package transport

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"time"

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
	// The exported fields may be set before the first use. ServeStream needs Calls.
	Logger *slog.Logger
	Calls  *CallServer
	// CheckAccess, if set, sees each message of an inbound stream until it reports that the stream is trusted.
	// An error refuses a call, and closes the stream after any other message, unless it is ErrMessageDropped.
	CheckAccess func(upgrade *http.Request, message protocol.Message) (isTrusted bool, err error)
	// StoresRecords lets a token that may write send frames above 256 KiB.
	StoresRecords bool

	dialer  *Dialer
	handler Handler
	ctx     context.Context
	cancel  context.CancelFunc
	// The budgets are separate, so that clients cannot delay the messages of nodes.
	nodeFrames, clientFrames *frameBudgets
	// clientTurn is a lock that is granted in order.
	clientTurn chan struct{}

	mutex             sync.RWMutex
	links             map[linkKey]*link
	nextClientAddress protocol.Address
}

// NewEndpoint returns an endpoint that dials nodes on first use. Until it is closed, the dialer's calls share its connections.
func NewEndpoint(dialer *Dialer, handler Handler) *Endpoint {
	e := newEndpoint(dialer, handler)
	dialer.endpoint.Store(e)
	return e
}

func newEndpoint(dialer *Dialer, handler Handler) *Endpoint {
	ctx, cancel := context.WithCancel(dialer.lifetime)
	return &Endpoint{
		Logger: slog.New(slog.DiscardHandler),
		dialer: dialer, handler: handler, ctx: ctx, cancel: cancel,
		nodeFrames: newFrameBudgets(nodeChunkSize), clientFrames: newFrameBudgets(clientChunkSize), clientTurn: make(chan struct{}, 1),
		links: map[linkKey]*link{}, nextClientAddress: protocol.FirstClientAddress,
	}
}

// Close closes every connection and drops the queued messages. Handler calls
// that have begun may finish after it returns.
func (e *Endpoint) Close() {
	e.dialer.endpoint.CompareAndSwap(e, nil)
	e.cancel()
}

// Send implements protocol.Sender.
func (e *Endpoint) Send(to protocol.Address, message protocol.Message) bool {
	return e.SendWithin(to, message, 0)
}

// SendWithin is Send for a message that may wait for up to delay, so that it shares a packet with later ones.
func (e *Endpoint) SendWithin(to protocol.Address, message protocol.Message, delay time.Duration) bool {
	payloadSize := 0
	if sized, ok := message.(protocol.Sized); ok {
		payloadSize = sized.GetPayloadSize()
	}
	if to.GetNode() != 0 {
		trailing, isTrailing := message.(protocol.Trailing)
		isBulk := payloadSize > bulkThreshold || isTrailing && trailing.GetPrecedingSize() > bulkThreshold
		return e.openMessageLink(linkKey{to, isBulk}).queue.pushDelayed(message, payloadSize, delay)
	}
	client := e.findLink(linkKey{address: to})
	return client != nil && client.queue.pushDelayed(message, payloadSize, delay)
}

// Preconnect dials a node ahead of the first message to it.
func (e *Endpoint) Preconnect(to protocol.Address) {
	if key := (linkKey{address: to}); e.findLink(key) == nil {
		wakeup.Notify(e.openMessageLink(key).queue.ready)
	}
}

// CloseConnection closes the connection that carries small messages to a node, and drops
// its queue, unless a call is using it. The handler is not told. The next Send dials again.
func (e *Endpoint) CloseConnection(node cluster.NodeID) {
	e.closeLinkIf(linkKey{address: protocol.AddressOf(node)}, func(peer *link) bool {
		peer.carriesMessages.Store(false)
		return true
	})
}

// closeLinkIf calls shouldClose under the link's mutex. It never closes a link with a call in flight.
func (e *Endpoint) closeLinkIf(key linkKey, shouldClose func(*link) bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if peer := e.links[key]; peer != nil {
		peer.updateState(func() {
			if shouldClose(peer) && len(peer.calls) == 0 {
				peer.isClosed = true
				peer.cancel()
				delete(e.links, key)
			}
		})
	}
}

func (e *Endpoint) findLink(key linkKey) *link {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return e.links[key]
}

func (e *Endpoint) listLinks() map[linkKey]*link {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	return maps.Clone(e.links)
}

func (e *Endpoint) openMessageLink(key linkKey) *link {
	peer := e.openLink(key)
	if !peer.carriesMessages.Load() {
		peer.carriesMessages.Store(true)
	}
	return peer
}

// openLink returns the link to a node, which it starts if there is none.
func (e *Endpoint) openLink(key linkKey) *link {
	if peer := e.findLink(key); peer != nil {
		return peer
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.links[key] == nil {
		limit := nodeQueueLimit
		if key.bulk {
			limit = bulkQueueLimit
		}
		ctx, cancel := context.WithCancel(e.ctx)
		e.links[key] = &link{queue: newSendQueue(limit), peerSeen: make(chan struct{}, 1), cancel: cancel, calls: map[uint64]*attempt{}}
		go e.maintainLink(ctx, key, e.links[key])
	}
	return e.links[key]
}
