package transport

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

var errQueueFull = apierror.New(apierror.Overloaded, "the connection's send queue is full")

// errHistoryIDReceived ends a stream whose handshake named no history or an earlier one, because the peer accepts no data on it.
var errHistoryIDReceived = apierror.New(apierror.Unavailable, "the handshake must be repeated with the history ID")

// link is the sending side of one connection. A link to a node outlives its connections.
type link struct {
	queue *sendQueue
	// peerSeen ends a dial backoff: the peer has just connected to this node.
	peerSeen chan struct{}
	// cancel closes a link to a node.
	cancel context.CancelFunc
	// carriesMessages means that the endpoint's handler uses the link, and not only calls.
	carriesMessages atomic.Bool

	// published and callCount are copies for getState, which a call uses about eight times. Thousands of calls
	// that took the mutex for that would queue on it, and the responses behind them (journal/saturated-client.md).
	published atomic.Pointer[linkState]
	callCount atomic.Int64

	// mutex is released by unlock.
	mutex sync.Mutex
	linkState
	calls      map[uint64]*attempt
	lastNumber uint64
	isClosed   bool
	// disconnect ends the current connection or dial, which goes through tunnelHost unless that is empty.
	disconnect context.CancelCauseFunc
}

// linkState is what the hedging policy knows about a node.
type linkState struct {
	isConnected bool
	// isDown means that the last connection or dial failed.
	isDown     bool
	tunnelHost string
	receivedAt time.Time
	// receivingAt is when more bytes of an incomplete frame last arrived, which made receivedByteCount.
	receivingAt       time.Time
	receivedByteCount int
	// recoveredAt is when the node last served a call that had failed before.
	recoveredAt time.Time
	// pingedAt is the time of the last ping on this connection.
	pingedAt time.Time
	// isSuspect means that another node overtook this one, which has been silent since that call began.
	isSuspect bool
	// slowUntil is the time until which the node is tried last.
	slowUntil time.Time
	// lateCount is the number of the last calls, up to maxLateCount, that were all slow or overtaken.
	lateCount int
	// latency is that of the last point read, which ended at latencyAt, without its handler's wait for events.
	latency   time.Duration
	latencyAt time.Time
	// groupLoad is that of the last response, which arrived at groupLoadAt, or nil if that had none.
	groupLoad   *[]protocol.MemberLoad
	groupLoadAt time.Time
}

// getLatency returns the node's last latency, halved for each halfLife of its age, so that a node that was slow is tried again.
func (s *linkState) getLatency(now time.Time, halfLife time.Duration) time.Duration {
	return time.Duration(float64(s.latency) * math.Exp2(-float64(now.Sub(s.latencyAt))/float64(halfLife)))
}

// getState returns the zero state for a nil link.
func (l *link) getState() linkState {
	if l != nil {
		if state := l.published.Load(); state != nil {
			return *state
		}
	}
	return linkState{}
}

// countCalls returns the number of calls in flight, which is 0 for a nil link.
func (l *link) countCalls() int {
	if l == nil {
		return 0
	}
	return int(l.callCount.Load())
}

// unlock publishes the changes that were made under the mutex.
func (l *link) unlock() {
	if l.callCount.Store(int64(len(l.calls))); l.linkState != l.getState() {
		l.published.Store(new(l.linkState))
	}
	l.mutex.Unlock()
}

func (l *link) updateState(update func()) {
	l.mutex.Lock()
	defer l.unlock()
	update()
}

// recordSample is updateState for a measurement of one call. If many others will follow, it is dropped rather than wait for the mutex.
func (l *link) recordSample(update func()) {
	const minFollowingCount = 16
	if l.countCalls() < minFollowingCount {
		l.updateState(update)
	} else if l.mutex.TryLock() {
		defer l.unlock()
		update()
	}
}

// startAttempt returns false if the link is closed. Otherwise started is completed exactly once, unless it is cancelled.
func (l *link) startAttempt(started *attempt, request protocol.CallRequest) bool {
	l.mutex.Lock()
	defer l.unlock()
	if l.isClosed {
		return false
	}
	l.lastNumber++
	request.Number, started.number, started.link = l.lastNumber, l.lastNumber, l
	if started.wasConnected = l.isConnected; l.queue.push(&request, len(request.Body)) {
		l.calls[request.Number] = started
	} else {
		started.complete(nil, errQueueFull)
	}
	return true
}

func (l *link) cancelAttempt(cancelled *attempt) {
	l.mutex.Lock()
	defer l.unlock()
	if l.calls[cancelled.number] != nil {
		delete(l.calls, cancelled.number)
		l.queue.push(&protocol.CancelCall{Number: cancelled.number}, 0)
	}
}

// takeResponses completes the attempts that messages respond to, and returns the other messages.
func (l *link) takeResponses(messages []protocol.Message) []protocol.Message {
	l.mutex.Lock()
	defer l.unlock()
	l.receivedAt, l.isSuspect = time.Now(), false
	others := messages[:0]
	for _, message := range messages {
		if isKeepalive(message) {
			continue
		}
		if progress, isProgress := message.(*protocol.CallProgress); isProgress {
			if pending := l.calls[progress.Number]; pending != nil {
				pending.progressTime.Store(new(l.receivedAt))
			}
		} else if response, isResponse := message.(*protocol.CallResponse); !isResponse {
			others = append(others, message)
		} else if pending := l.calls[response.Number]; pending != nil {
			delete(l.calls, response.Number)
			l.recordGroupLoad(response)
			pending.complete(response, nil)
		}
	}
	return others
}

// recordFailure drops the queue and fails the calls in one step, so that no call waits for a request that was dropped.
func (l *link) recordFailure(err error) {
	l.mutex.Lock()
	defer l.unlock()
	l.isConnected, l.isDown, l.tunnelHost, l.pingedAt = false, true, "", time.Time{}
	l.queue.takeAll()
	for _, pending := range l.calls {
		pending.complete(nil, err)
	}
	clear(l.calls)
}

// maintainLink connects to a node whenever messages wait for it.
func (e *Endpoint) maintainLink(ctx context.Context, key linkKey, peer *link) {
	defer peer.recordFailure(ErrClosed)
	defer peer.updateState(func() { peer.isClosed = true })
	defer e.startIdleTimer(key, peer).Stop()
	delays := retry.NewNetworkBackoff()
	for failureCount := 0; ; failureCount++ {
		select {
		case <-peer.queue.ready:
		case <-ctx.Done():
			return
		}
		connectedAt, err := e.runConnection(ctx, key.address, peer)
		if ctx.Err() != nil {
			return
		}
		if connectedAt.IsZero() {
			e.dialer.RefreshView()
		} else if time.Since(connectedAt) > stableConnectionAge {
			failureCount = 0
			delays.Reset()
		}
		// Logging at powers of two shows a lasting cause without flooding the log.
		if failureCount&(failureCount-1) == 0 && (failureCount == 0 || failureCount >= 16) {
			e.Logger.Info("no connection to a node", "peer_id", uint64(key.address), "attempts", failureCount+1, "error", err)
		}
		peer.recordFailure(fmt.Errorf("connection to node %d: %w", key.address, err))
		if peer.carriesMessages.Load() {
			e.handler.HandleDisconnect(key.address)
		}
		select {
		case <-time.After(delays.NextBackOff()):
		case <-peer.peerSeen:
		case <-ctx.Done():
		}
	}
}

// runConnection dials a node and serves the connection until it fails. connectedAt is zero if the dial failed.
func (e *Endpoint) runConnection(ctx context.Context, address protocol.Address, peer *link) (connectedAt time.Time, err error) {
	ctx, disconnect := context.WithCancelCause(ctx)
	defer disconnect(nil)
	request, err := e.dialer.newStreamRequest(ctx, address.GetNode())
	if err != nil {
		return connectedAt, err
	}
	peer.updateState(func() {
		if peer.disconnect = disconnect; isTunnelled(request) {
			peer.tunnelHost = request.URL.Host
		}
	})
	if isTunnelled(request) && len(e.dialer.gateways) > 1 {
		go e.monitorTunnel(ctx, peer, request.URL.Host)
	}
	if historyID := request.Header.Get(HistoryHeader); historyID == "" || e.dialer.self != 0 {
		go func() {
			e.dialer.Views.WaitForOtherHistoryID(ctx, historyID)
			disconnect(errHistoryIDReceived)
		}()
	}
	connection, err := e.dialer.dialStream(request)
	if err != nil {
		return connectedAt, cmp.Or(context.Cause(ctx), convertHistoryMismatch(err))
	}
	e.dialer.clearTemporaryDenial()
	connectedAt = time.Now()
	peer.updateState(func() { peer.isConnected, peer.isDown, peer.isSuspect = true, false, false })
	connection.progress.report = func() {
		now := time.Now()
		peer.updateState(func() {
			peer.receivingAt, peer.receivedAt, peer.receivedByteCount = now, now, connection.progress.byteCount
		})
	}
	return connectedAt, runStream(ctx, connection, framePolicy{budgets: e.nodeFrames}, peer.queue, func(messages []protocol.Message) error {
		if messages = peer.takeResponses(messages); len(messages) > 0 && e.handler != nil {
			e.handler.HandleMessages(address, messages)
		}
		return nil
	})
}

func (e *Endpoint) startIdleTimer(key linkKey, peer *link) (timer *time.Timer) {
	var checkedNumber uint64
	peer.mutex.Lock()
	defer peer.unlock()
	timer = time.AfterFunc(idleInterval, func() {
		e.closeLinkIf(key, func(current *link) bool {
			if current != peer || peer.isClosed || peer.carriesMessages.Load() {
				return false
			}
			isIdle := peer.lastNumber == checkedNumber
			checkedNumber = peer.lastNumber
			timer.Reset(idleInterval)
			return isIdle
		})
	})
	return timer
}
