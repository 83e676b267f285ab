package saver

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// Agent is one writer of an agent's log. It is safe for concurrent use.
type Agent struct {
	saver *Saver
	name  string
	// epoch and generation are set before opened closes, and endError before ended does.
	epoch, generation uint64
	endError          error
	opened, ended     chan struct{}
	// isClosed lets FindAgent skip the mutex.
	isClosed atomic.Bool

	// The saver's mutex guards the remaining fields.
	log *writer.Log
	// successors wakes the saves that wait for a sequence to become the next one.
	successors map[uint64]chan struct{}
}

// Open starts a new epoch of an agent. It returns once the previous writer's
// changes are final: durable below NextSequence, and impossible from it on.
func (s *Saver) Open(ctx context.Context, name string) (*Agent, error) {
	for round := 0; ; round++ {
		agent, err := s.startAgent(ctx, name, func(now time.Duration) *writer.Log { return s.machine.Open(now, name) })
		if !errors.Is(err, apierror.Fenced) {
			return agent, err
		}
		// A concurrent open acquired the log before this one had a segment. The
		// random delay lets that one finish, so that the two cannot livelock.
		select {
		case <-time.After(rand.N(2 * transport.GetBackoff(round))):
		case <-ctx.Done():
			return nil, newTimeoutError(ctx, "open agent %s: concurrent opens contend for the log", name)
		}
	}
}

// OpenAfter is Open, but the error is Fenced if the agent has an epoch above previousEpoch,
// or gets another before the open completes. So a delayed call cannot fence its own retry.
func (s *Saver) OpenAfter(ctx context.Context, name string, previousEpoch uint64) (*Agent, error) {
	agent, err := s.startAgent(ctx, name, func(now time.Duration) *writer.Log { return s.machine.OpenAfter(now, name, previousEpoch) })
	if errors.Is(err, apierror.Fenced) {
		err = apierror.New(apierror.Fenced, "agent %s has an epoch above previous_epoch %d", name, previousEpoch)
	}
	return agent, err
}

// TakeOver replaces the writer of the given generation and keeps its epoch. The
// error is Fenced if either is not current.
func (s *Saver) TakeOver(ctx context.Context, name string, epoch, generation uint64) (*Agent, error) {
	return s.startAgent(ctx, name, func(now time.Duration) *writer.Log { return s.machine.TakeOver(now, name, epoch, generation) })
}

func (s *Saver) startAgent(ctx context.Context, name string, startLog func(now time.Duration) *writer.Log) (*Agent, error) {
	err := change.ValidateAgentName(name)
	if err != nil {
		return nil, err
	}
	if err = s.config.Dialer.CheckWrite(name); err != nil {
		return nil, err
	}
	agent := &Agent{saver: s, name: name, opened: make(chan struct{}), ended: make(chan struct{})}
	s.step(func(now time.Duration) {
		if err = s.failure; err == nil {
			agent.log = startLog(now)
			agent.log.Token = agent
		}
	})
	if err != nil {
		return nil, err
	}
	select {
	case <-agent.opened:
		return agent, nil
	case <-agent.ended:
		return nil, agent.endError
	case <-ctx.Done():
		err := newTimeoutError(ctx, "open agent %s: %s", name, agent.describeDelay())
		agent.Release()
		return nil, err
	}
}

// FindAgent returns the newest writer of an agent if it accepts changes, or nil.
func (s *Saver) FindAgent(name string) *Agent {
	if agent := s.findNewestAgent(name); agent != nil && !agent.isClosed.Load() {
		return agent
	}
	return nil
}

func (s *Saver) findNewestAgent(name string) *Agent {
	value, _ := s.agents.Load(name)
	agent, _ := value.(*Agent)
	return agent
}

// Name returns the agent's name.
func (a *Agent) Name() string { return a.name }

// Epoch returns the writer's epoch.
func (a *Agent) Epoch() uint64 { return a.epoch }

// NextSequence returns the sequence of the next new change.
func (a *Agent) NextSequence() (sequence uint64) {
	a.saver.step(func(time.Duration) { sequence = a.log.GetNextSequence() })
	return sequence
}

func (a *Agent) describeDelay() (description string) {
	a.saver.step(func(time.Duration) { description = a.log.DescribeDelay() })
	return description
}

// newEndError returns the error of a new change after the log stopped accepting
// them. The caller holds the mutex.
func (a *Agent) newEndError() error {
	switch a.log.GetEndReason() {
	case writer.Fenced:
		return apierror.New(apierror.Fenced, "agent %s: epoch %d is fenced by a later open", a.name, a.log.GetEpoch())
	case writer.Superseded:
		return apierror.New(apierror.Fenced, "agent %s: a gateway took over epoch %d", a.name, a.log.GetEpoch())
	}
	if a.saver.failure != nil {
		return a.saver.failure
	}
	return apierror.New(apierror.Fenced, "agent %s: the writer of epoch %d is closed", a.name, a.log.GetEpoch())
}

// Submit appends a change at the next sequence. observer may be nil.
func (a *Agent) Submit(request *Request, observer Observer) (*Pending, error) {
	if err := a.saver.config.Dialer.CheckWrite(a.name); err != nil {
		return nil, err
	}
	encoded, err := request.encode(a.saver.config.Encoder, a.epoch, math.MaxUint64)
	if err != nil {
		return nil, err
	}
	if err := request.validateForGit(); err != nil {
		return nil, err
	}
	pending := &Pending{agent: a, digest: encoded.digest, candidates: encoded.candidates, observer: observer}
	a.saver.step(func(now time.Duration) {
		if next := a.log.GetNextSequence(); encoded.lastBaseSequence >= next && a.log.IsWritable() {
			err = apierror.New(apierror.InvalidArgument, "base_sequence %d is not earlier than sequence %d", encoded.lastBaseSequence, next)
		} else {
			err = a.appendRecord(now, &encoded, pending)
		}
	})
	if err != nil {
		return nil, err
	}
	return pending, nil
}

// appendRecord needs the mutex.
func (a *Agent) appendRecord(now time.Duration, encoded *encodedChange, pending *Pending) (err error) {
	if !a.log.IsWritable() {
		return a.newEndError()
	}
	if pending.sequence, err = a.log.Append(now, encoded.record, pending); err == nil {
		a.wakeSuccessor(pending.sequence + 1)
	}
	return err
}

// Release refuses new changes and, once the submitted ones are durable, closes
// the segment. It does not wait.
func (a *Agent) Release() { a.saver.step(a.releaseLog) }

// releaseLog needs the mutex.
func (a *Agent) releaseLog(now time.Duration) {
	a.isClosed.Store(true)
	a.log.Release(now)
}

// Close is Release, and waits for it.
func (a *Agent) Close(ctx context.Context) error {
	a.Release()
	select {
	case <-a.ended:
		return nil
	case <-ctx.Done():
		return newTimeoutError(ctx, "close agent %s: %s", a.name, a.describeDelay())
	}
}
