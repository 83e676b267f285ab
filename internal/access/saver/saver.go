// Package saver runs the writer state machine on real connections, and adds what
// needs I/O or waiting: saves at an explicit sequence, and queries about changes.
// It serves both the Go client and the gateway.
package saver

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// minTickInterval lets one tick serve the timers of many logs.
	minTickInterval = 2 * time.Millisecond
	// closeTimeout bounds Close. A log that is not released only costs its next writer a recovery.
	closeTimeout = 2 * time.Second
)

var errClosed = transport.ErrClosed

// Config connects a Saver to a cluster.
type Config struct {
	Dialer *transport.Dialer
	// Encoder may be nil, which stores whole files.
	Encoder *content.Encoder
	// Gateway is the node that runs the saver, or 0.
	Gateway cluster.NodeID
	// HandlePanic, if set, is deferred around each step. A panic leaves the machine half stepped and
	// its mutex locked, so a process whose goroutines recover panics must exit instead.
	HandlePanic func()
}

// Saver writes any number of agents' logs over shared connections. It is safe
// for concurrent use. An idle Saver has no timer and no goroutine of its own.
type Saver struct {
	config    Config
	endpoint  *transport.Endpoint
	control   *control.Client
	index     *indexquery.Client
	logs      *logquery.Client
	startTime time.Time
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc

	lastStep atomic.Pointer[queuedStep]
	// agents maps each name to its newest opened *Agent, until that retires. It changes only under the mutex.
	agents sync.Map

	mutex   sync.Mutex
	machine *writer.Client
	timer   *time.Timer
	tickAt  time.Duration
	// failure is set once no agent can be opened any more.
	failure error
}

// New returns a Saver, which dials on first use.
func New(config Config) *Saver {
	s := &Saver{
		config: config, startTime: time.Now(), tickAt: writer.Never,
		control: control.NewClient(config.Dialer), index: indexquery.NewClient(config.Dialer), logs: logquery.NewClient(config.Dialer),
	}
	s.lifetime, s.cancel = context.WithCancel(context.Background())
	s.endpoint = transport.NewEndpoint(config.Dialer, s)
	machineConfig := writer.Config{
		Sender: s.endpoint, Views: config.Dialer.Views, Gateway: config.Gateway,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
	}
	// Gateways are few, and a takeover should not wait for a handshake.
	if config.Gateway == 0 {
		machineConfig.CloseConnection = s.endpoint.CloseConnection
	}
	s.machine = writer.NewClient(machineConfig)
	s.timer = time.AfterFunc(writer.Never, s.tick)
	return s
}

// Close gives the submitted changes a short time to become durable, releases
// the logs, and closes the connections. Calls in progress fail.
func (s *Saver) Close() {
	var agents []*Agent
	s.step(func(now time.Duration) {
		s.failure = errClosed
		for _, log := range s.machine.ListLogs() {
			agents = append(agents, log.Token.(*Agent))
			log.Token.(*Agent).releaseLog(now)
		}
	})
	ctx, cancel := context.WithTimeout(s.lifetime, closeTimeout)
	defer cancel()
	for _, agent := range agents {
		select {
		case <-agent.ended:
		case <-ctx.Done():
		}
	}
	s.abandonLogs(errClosed)
	s.cancel()
	s.timer.Stop()
	s.endpoint.Close()
}

// Abandon stops every writer without releasing its log. Close must follow.
func (s *Saver) Abandon() { s.abandonLogs(errClosed) }

// Done returns a channel that closes at the end of Close.
func (s *Saver) Done() <-chan struct{} { return s.lifetime.Done() }

func (s *Saver) abandonLogs(cause error) {
	s.step(func(time.Duration) {
		s.failure = cause
		for _, log := range s.machine.ListLogs() {
			log.Abandon()
		}
	})
}

// GetUsage returns the number of writers, and the changes that they track.
func (s *Saver) GetUsage() (writerCount int, usage writer.Window) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.CountLogs(), s.machine.GetUsage()
}

// HandleMessages implements transport.Handler.
func (s *Saver) HandleMessages(from protocol.Address, messages []protocol.Message) {
	s.step(func(now time.Duration) {
		for _, message := range messages {
			s.machine.Step(now, from, message)
		}
	})
}

// HandleDisconnect implements transport.Handler.
func (s *Saver) HandleDisconnect(peer protocol.Address) {
	if err := s.config.Dialer.CheckWrite(""); transport.IsDenial(err) {
		s.abandonLogs(err)
	}
	s.step(func(now time.Duration) { s.machine.Disconnect(now, peer) })
}

func (s *Saver) tick() {
	s.step(func(now time.Duration) {
		s.tickAt = writer.Never
		s.machine.Tick(now)
	})
}

func (s *Saver) updateAgent(event *writer.Event) {
	agent := event.Log.Token.(*Agent)
	switch event.Kind {
	case writer.Opened:
		agent.epoch, agent.generation = event.Log.GetEpoch(), event.Log.GetGeneration()
		if current := s.findNewestAgent(agent.name); current == nil || current.generation < agent.generation {
			s.agents.Store(agent.name, agent)
		}
		for _, replica := range event.Log.GetSegment().Replicas {
			s.endpoint.Preconnect(protocol.AddressOf(replica.Node))
		}
		close(agent.opened)
	case writer.Ended:
		agent.isClosed.Store(true)
		agent.endError = agent.newEndError()
		close(agent.ended)
	case writer.Retired:
		s.agents.CompareAndDelete(agent.name, agent)
	}
}

func (s *Saver) deliverReceipts(events []writer.Event) {
	var unresolved []*Pending
	for index := range events {
		switch event := &events[index]; event.Kind {
		case writer.Durable:
			event.Token.(*Pending).markDurable(event.Shard, event.Segment)
		case writer.Published:
			event.Token.(*Pending).deliver(event.Outcome)
		case writer.Unresolved:
			unresolved = append(unresolved, event.Token.(*Pending))
		}
	}
	if len(unresolved) > 0 {
		go s.resolvePending(unresolved)
	}
}
