// Package save runs the coordinator's state machine on real connections, and encodes
// changes for it. It serves both the Go client and the gateway.
package save

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// minTickInterval lets one tick serve the timers of many logs.
	minTickInterval = 2 * time.Millisecond
	// closeTimeout bounds Close. A log that is not released only costs its next writer a recovery.
	closeTimeout = 2 * time.Second
)

// Config connects a Saver to a cluster.
type Config struct {
	Dialer *transport.Dialer
	// Cache holds the bases of deltas. Without it, whole files are stored.
	Cache content.Cache

	// IsProxy is passed to coordinator.Config.
	IsProxy bool

	// The remaining fields are for a gateway.

	// Gateway is the node that runs the saver.
	Gateway cluster.NodeID
	// Responder reaches the clients whose messages the node passes to HandleMessages.
	Responder    protocol.Sender
	Connectivity coordinator.Connectivity
	// MaxCachedAgents is passed to coordinator.Config.
	MaxCachedAgents int
	// HandlePanic, if set, is deferred around each step. A panic leaves the machine half stepped and
	// its mutex locked, so a process whose goroutines recover panics must exit instead.
	HandlePanic func()
}

// Saver writes any number of agents' logs over shared connections. It is safe
// for concurrent use. It has no goroutine of its own.
type Saver struct {
	config    Config
	endpoint  *transport.Endpoint
	startTime time.Time
	lastStep  atomic.Pointer[queuedStep]

	mutex   sync.Mutex
	machine *coordinator.Machine
	sender  batchSender
	timer   *time.Timer
	tickAt  time.Duration
	// fencedLogs has the *writer.Log of each running fenceLog.
	fencedLogs sync.Map
}

// gatewaySender sends responses on the connections that their requests came from.
type gatewaySender struct{ nodes, clients protocol.Sender }

func (s gatewaySender) Send(to protocol.Address, message protocol.Message) bool {
	if to.GetNode() == 0 {
		return s.clients.Send(to, message)
	}
	return s.nodes.Send(to, message)
}

// New returns a Saver, which dials on first use.
func New(config Config) *Saver {
	s := &Saver{config: config, startTime: time.Now(), tickAt: writer.Never}
	s.endpoint = transport.NewEndpoint(config.Dialer, s)
	s.sender = batchSender{endpoint: s.endpoint, hints: map[protocol.Address]batchHint{}}
	writerConfig := writer.Config{
		Sender: &s.sender, Views: config.Dialer.Views, Gateway: config.Gateway,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	// Gateways keep their connections: they are few, and a takeover should not wait for a handshake.
	if config.Gateway == 0 {
		writerConfig.CloseConnection, writerConfig.UsesRelays = s.endpoint.CloseConnection, true
	} else {
		writerConfig.Sender = gatewaySender{&s.sender, config.Responder}
	}
	s.machine = coordinator.New(coordinator.Config{
		Config: writerConfig, IsProxy: config.IsProxy, Connectivity: config.Connectivity, MaxCachedAgents: config.MaxCachedAgents,
	})
	s.timer = time.AfterFunc(writer.Never, s.tick)
	return s
}

// Close gives the submitted changes a short time to become durable, releases the logs, and closes
// the connections. Calls in progress fail. The error says how many of those changes did not become durable.
func (s *Saver) Close() error {
	var unacknowledged []*coordinator.Call
	var releases []*Pending
	s.step(func(now time.Duration) {
		var writers []*coordinator.Writer
		writers, unacknowledged = s.machine.Stop(transport.ErrClosed)
		for _, w := range writers {
			release := s.newPending(coordinator.Call{Kind: coordinator.Release, Writer: w})
			s.machine.Start(now, &release.call)
			releases = append(releases, release)
		}
	})
	// Abandoning the machine ends each of the waits.
	timeout := time.AfterFunc(closeTimeout, s.Abandon)
	err := waitUntilAllDurable(unacknowledged)
	for _, release := range releases {
		release.waitForStage(nil, stageAccepted)
	}
	timeout.Stop()
	s.Abandon()
	s.timer.Stop()
	s.endpoint.Close()
	return err
}

// waitUntilAllDurable returns Unavailable if any of the saves that failed may still appear.
func waitUntilAllDurable(saves []*coordinator.Call) error {
	var cause *apierror.Error
	failedCount := 0
	for _, call := range saves {
		if _, err := getPending(call).WaitUntilDurable(context.Background()); err != nil {
			if failedCount++; cause == nil || cause.Code != apierror.Unavailable {
				cause = apierror.From(err)
			}
		}
	}
	if cause == nil {
		return nil
	}
	return apierror.New(cause.Code, "%d submitted changes were not acknowledged before the close: %s", failedCount, cause.Message)
}

// Abandon stops every writer without releasing its log. Close must follow.
func (s *Saver) Abandon() { s.step(func(time.Duration) { s.machine.Abandon(transport.ErrClosed) }) }

// GetStatistics returns the machine's load.
func (s *Saver) GetStatistics() coordinator.Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetStatistics()
}

// HandleMessages implements transport.Handler.
func (s *Saver) HandleMessages(from protocol.Address, messages []protocol.Message) {
	s.step(func(now time.Duration) {
		for _, message := range messages {
			s.sender.observeMessage(from, message)
			if refusal, isRefusal := message.(*protocol.RefuseAppend); isRefusal && refusal.Reason == protocol.RefusedInvalid {
				s.fenceIfForbidden(refusal.Segment)
			}
			s.machine.Step(now, from, message)
		}
	})
}

// HandleDisconnect implements transport.Handler.
func (s *Saver) HandleDisconnect(peer protocol.Address) {
	err := s.config.Dialer.CheckDenial()
	s.step(func(now time.Duration) {
		if s.machine.HandleDisconnect(now, peer); s.config.Dialer.IsTemporaryDenial(err) {
			s.machine.Interrupt(now, err)
		} else if transport.IsDenial(err) {
			s.machine.Abandon(err)
		}
	})
}

func (s *Saver) tick() {
	s.step(func(now time.Duration) {
		s.tickAt = writer.Never
		s.machine.Tick(now)
	})
}
