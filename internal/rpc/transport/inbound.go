package transport

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
)

// messagesPerTurn is enough for the responses of a turn to share their packets. Each payloadBytesPerMessage count as a further message.
const messagesPerTurn, payloadBytesPerMessage = 16, 4 << 10

// ErrMessageDropped is the error with which Endpoint.CheckAccess refuses one message, and keeps its stream open.
var ErrMessageDropped = errors.New("the two nodes do not know yet that they have the same history ID")

// serveNode sends only the responses to calls: each node sends its messages on the connections that it dialed.
func (e *Endpoint) serveNode(connection stream, source protocol.Address, upgrade *http.Request) error {
	for _, isBulk := range []bool{false, true} {
		if peer := e.findLink(linkKey{source, isBulk}); peer != nil {
			wakeup.Notify(peer.peerSeen)
		}
	}
	connection.progress.report = func() { e.dialer.inboundProgress.Store(source.GetNode(), time.Now()) }
	return e.serveInbound(connection, source, upgrade, newSendQueue(clientQueueLimit))
}

func (e *Endpoint) serveClient(connection stream, upgrade *http.Request) error {
	client := &link{queue: newSendQueue(clientQueueLimit)}
	e.mutex.Lock()
	key := linkKey{address: e.nextClientAddress}
	e.nextClientAddress++
	e.links[key] = client
	e.mutex.Unlock()

	connection.progress.report = func() { client.queue.push(new(protocol.ReceiveProgress), 0) }
	err := e.serveInbound(connection, key.address, upgrade, client.queue)

	e.mutex.Lock()
	delete(e.links, key)
	e.mutex.Unlock()
	e.handler.HandleDisconnect(key.address)
	return err
}

// inboundStream checks the messages of a stream that a peer opened, and separates its calls from the others.
type inboundStream struct {
	callSession
	endpoint  *Endpoint
	from      protocol.Address
	upgrade   *http.Request
	isTrusted bool
	// turnMessageCount counts the messages since the last waitForTurn. Calls have their own turns.
	turnMessageCount int
}

func (e *Endpoint) serveInbound(connection stream, from protocol.Address, upgrade *http.Request, queue *sendQueue) error {
	principal := auth.GetPrincipal(upgrade.Context())
	ctx, cancel := context.WithCancel(auth.WithPrincipal(e.ctx, principal))
	defer cancel()
	inbound := &inboundStream{
		callSession: callSession{
			server: e.Calls, logger: e.Logger, ctx: ctx, principal: principal, queue: queue, calls: map[uint64]*inboundCall{},
		},
		endpoint: e, from: from, upgrade: upgrade, isTrusted: e.CheckAccess == nil,
	}
	defer inbound.cancelAllCalls()
	err := runStream(ctx, connection, e.selectFramePolicy(from, principal), queue, inbound.deliverMessages)
	if errors.Is(err, errForbiddenFrame) {
		e.Logger.Warn("closing a stream after a forbidden message", "token_id", principal.TokenID, "error", err)
	}
	return err
}

func (e *Endpoint) selectFramePolicy(from protocol.Address, principal auth.Principal) framePolicy {
	switch {
	case from.GetNode() != 0:
		return framePolicy{budgets: e.nodeFrames}
	case principal.Access == auth.Node:
		return framePolicy{budgets: e.clientFrames}
	case principal.Access >= auth.Writer && e.StoresRecords:
		return framePolicy{recordFrameLimits, e.clientFrames, principal.TokenID}
	default:
		return framePolicy{smallFrameLimits, e.clientFrames, principal.TokenID}
	}
}

func (s *inboundStream) checkAccess(message protocol.Message) (err error) {
	if !s.isTrusted {
		s.isTrusted, err = s.endpoint.CheckAccess(s.upgrade, message)
	}
	return err
}

func (s *inboundStream) deliverMessages(messages []protocol.Message) error {
	others := messages[:0]
	for _, message := range messages {
		var err error
		switch message := message.(type) {
		case *protocol.CancelCall:
			s.cancelCall(message.Number)
		case *protocol.CallRequest:
			if err = s.checkAccess(message); err == nil {
				err = s.startCall(message)
			}
			if err != nil {
				err = s.refuseCall(message.Number, err)
			}
		default:
			if err = s.principal.CheckMessage(message); err != nil {
				err = fmt.Errorf("%w: %T: %w", errForbiddenFrame, message, err)
			} else if err = s.checkAccess(message); errors.Is(err, ErrMessageDropped) {
				continue
			}
			s.principal.ApplyScope(message)
			others = append(others, message)
			if sized, hasPayload := message.(protocol.Sized); hasPayload {
				s.turnMessageCount += sized.GetPayloadSize() / payloadBytesPerMessage
			}
		}
		if err != nil {
			return err
		}
	}
	if len(others) > 0 {
		s.endpoint.handler.HandleMessages(s.from, others)
	}
	if s.turnMessageCount += len(others); s.turnMessageCount >= messagesPerTurn && s.from.GetNode() == 0 {
		s.waitForTurn()
	}
	return nil
}

// waitForTurn lets one client continue for each pass through the runnable goroutines. The scheduler alone would give 10 ms to every
// client with a backlog, so that other clients, flushes and heartbeats would wait for seconds (journal/overload.md).
func (s *inboundStream) waitForTurn() {
	s.turnMessageCount = 0
	s.endpoint.clientTurn <- struct{}{}
	runtime.Gosched()
	<-s.endpoint.clientTurn
}
