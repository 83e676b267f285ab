package save

import (
	"context"
	"fmt"
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Agent is one writer of an agent's log. It is safe for concurrent use.
type Agent struct {
	saver *Saver
	name  string
	epoch uint64
	// writerName includes the epoch, because the next writer may reuse a sequence that never became durable.
	writerName string
	// The saver's mutex guards writer.
	writer *coordinator.Writer
}

// Open starts a new epoch of an agent. It returns once the previous writer's
// changes are final: durable below NextSequence, and impossible from it on.
func (s *Saver) Open(ctx context.Context, name string) (*Agent, error) {
	return s.openAgent(ctx, coordinator.Call{Kind: coordinator.Open, Agent: name})
}

// OpenAfter is Open, but the error is Fenced if the agent has an epoch above previousEpoch,
// or gets another before the open completes. So a delayed call cannot fence its own retry.
func (s *Saver) OpenAfter(ctx context.Context, name string, previousEpoch uint64) (*Agent, error) {
	return s.openAgent(ctx, coordinator.Call{Kind: coordinator.OpenAfter, Agent: name, Epoch: previousEpoch})
}

func (s *Saver) openAgent(ctx context.Context, call coordinator.Call) (*Agent, error) {
	if err := change.ValidateAgentName(call.Agent); err != nil {
		return nil, err
	}
	if err := s.config.Dialer.CheckWrite(call.Agent); err != nil {
		return nil, err
	}
	opened := s.newPending(call)
	if _, err := opened.runCall(ctx, stageAccepted); err != nil {
		return nil, err
	}
	agent := &Agent{saver: s, name: call.Agent, epoch: opened.call.Epoch, writer: opened.call.Writer}
	agent.writerName = fmt.Sprint(agent.name, " ", agent.epoch)
	s.step(func(time.Duration) {
		for _, replica := range agent.writer.Log.GetSegment().Replicas {
			s.endpoint.Preconnect(protocol.AddressOf(replica.Node))
		}
	})
	return agent, nil
}

// Name returns the agent's name.
func (a *Agent) Name() string { return a.name }

// Epoch returns the writer's epoch.
func (a *Agent) Epoch() uint64 { return a.epoch }

// NextSequence returns the sequence of the next new change.
func (a *Agent) NextSequence() (sequence uint64) {
	a.saver.step(func(time.Duration) { sequence = a.writer.Log.GetNextSequence() })
	return sequence
}

func (a *Agent) newPending(kind coordinator.Kind, sequence uint64) *Pending {
	pending := a.saver.newPending(coordinator.Call{
		Kind: kind, Writer: a.writer, Agent: a.name, Epoch: a.epoch, Sequence: sequence, WaitsForOutcome: true,
	})
	pending.writerName = a.writerName
	return pending
}

// Submit appends a change at the next sequence. observer may be nil.
func (a *Agent) Submit(request *Request, observer Observer) (*Pending, error) {
	err := a.saver.config.Dialer.CheckWrite(a.name)
	if err != nil {
		return nil, err
	}
	pending := a.newPending(0, math.MaxUint64)
	if err = pending.encodeRequest(request, protocol.Scope{}); err != nil {
		return nil, err
	}
	if refusal := pending.call.NewChangeError; refusal != nil {
		return nil, refusal
	}
	pending.observer = observer
	lastBaseSequence := request.findLastBaseSequence()
	a.saver.step(func(now time.Duration) {
		if next := a.writer.Log.GetNextSequence(); lastBaseSequence >= next && a.writer.Log.IsWritable() {
			err = apierror.New(apierror.InvalidArgument, "base_sequence %d is not earlier than sequence %d", lastBaseSequence, next)
		} else {
			err = a.writer.Append(now, &pending.call)
		}
	})
	if err != nil {
		return nil, err
	}
	// No later record of this writer becomes durable unless this one does, so it is a base at once.
	pending.markOwnRecord()
	request.releaseBases(a.saver.config.Cache)
	return pending, nil
}

// SubmitAt appends a change at sequence, or finds the same change there.
func (a *Agent) SubmitAt(ctx context.Context, sequence uint64, request *Request) (*Pending, error) {
	if err := validateSequence(sequence); err != nil {
		return nil, err
	}
	if err := a.saver.config.Dialer.CheckWrite(a.name); err != nil {
		return nil, err
	}
	pending := a.newPending(coordinator.SaveAt, sequence)
	if err := pending.encodeRequest(request, protocol.Scope{}); err != nil {
		return nil, err
	}
	if _, err := pending.runCall(ctx, stageAccepted); err != nil {
		return nil, err
	}
	request.releaseBases(a.saver.config.Cache)
	return pending, nil
}

// Close refuses new changes, waits until the submitted ones are durable, and closes the segment.
// If one of those has failed, before or during the call, Close returns its error.
func (a *Agent) Close(ctx context.Context) error {
	var last *coordinator.Call
	release := a.newPending(coordinator.Release, 0)
	a.saver.step(func(now time.Duration) {
		last = a.writer.FindUnacknowledged()
		a.saver.machine.Start(now, &release.call)
	})
	_, err := release.waitOrCancel(ctx, stageAccepted)
	if err == nil && last != nil {
		_, err = getPending(last).waitForResult(ctx, stageDurable)
	}
	return err
}
