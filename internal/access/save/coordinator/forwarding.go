package coordinator

import (
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const maxDelayedForwards = 100_000

// forward is the condition of a save that another gateway runs. That may rightly take long, as it does while
// ordering is down. So its duration never causes a takeover; an owner that fails a liveness check does.
type forward struct {
	call  *Call
	owner protocol.LogOwner
	// isRepeat is set if the same writer may still get an earlier copy of the save.
	isRepeat bool
	// query is nil if the connection has refused the save.
	query *protocol.QueryForward
}

// origin is where the results of a forwarded save go.
type origin struct {
	address protocol.Address
	nonce   uint64
}

func (c *Call) forwardSave(now time.Duration, owner protocol.LogOwner) {
	m := c.machine
	f := &forward{call: c, owner: owner, isRepeat: owner.Generation <= c.generation}
	c.startWait(f, &m.getPeer(owner.Gateway).forwards)
	message := &protocol.ForwardSave{
		Nonce: c.wait.nonce, Agent: c.Agent, Epoch: c.Epoch, Generation: owner.Generation, Record: c.Record, Digest: c.Digest,
		NewChangeError: c.NewChangeError, WaitsForOutcome: c.WaitsForOutcome,
		TimeoutMilliseconds: uint32(max(min(forwardLease, c.deadline-now).Milliseconds(), 1)),
	}
	message.Record.Sequence = c.Sequence
	if !m.send(owner.Gateway, message) {
		c.setTimer(now + writer.MinRetryInterval)
		return
	}
	m.statistics.ForwardedCount++
	c.generation = max(c.generation, owner.Generation)
	f.query = &protocol.QueryForward{Nonce: message.Nonce, RecordSize: uint32(message.GetPayloadSize())}
	c.setTimer(now + writer.MaxRetryInterval)
}

func (f *forward) handleResult(result *protocol.SaveResult) {
	switch c, err := f.call, result.Error; {
	case err == nil && result.Outcome.Status == 0:
		c.wake()
	case err == nil:
		c.deliver(Event{Outcome: result.Outcome, Segment: result.Segment})
	case err.Code == apierror.Unavailable:
		// An owner without a gateway is taken over.
		c.machine.cacheOwner(c.Agent, protocol.LogOwner{Epoch: f.owner.Epoch, Generation: f.owner.Generation})
		c.wake()
	case f.isRepeat && (err.Code == apierror.SequenceGap || err.Code == apierror.Overloaded):
		// These refusals hold only for the moment, and the earlier copy may still be accepted.
		c.finish(apierror.New(apierror.Unavailable, "%s; an earlier attempt has no response", err.Message))
	default:
		c.finish(err)
	}
}

func (f *forward) handleTimeout(now time.Duration) {
	if f.query == nil {
		f.call.wake()
		return
	}
	f.call.machine.send(f.owner.Gateway, f.query)
	f.call.setTimer(now + writer.MaxRetryInterval)
}

func (*forward) describeDelay() string { return "waiting for the gateway that owns the log" }

func (m *Machine) handleForwardSave(now time.Duration, from protocol.Address, message *protocol.ForwardSave) {
	// A save that waits may end in SequenceGap or Overloaded, which a duplicate of its message must not overturn.
	if m.delayedForwards.Contains(message.Nonce) {
		return
	}
	c := &Call{
		Kind: forwardedSave, Agent: message.Agent, Epoch: message.Epoch, Sequence: message.Record.Sequence, Record: message.Record,
		Digest: message.Digest, NewChangeError: message.NewChangeError, WaitsForOutcome: message.WaitsForOutcome,
		Timeout: time.Duration(message.TimeoutMilliseconds) * time.Millisecond,
		origin:  &origin{from, message.Nonce}, generation: message.Generation,
	}
	m.forwardedSaves[message.Nonce] = c
	if m.Start(now, c); c.wait != nil {
		m.delayedForwards.Add(message.Nonce, struct{}{})
	}
}

func (m *Machine) handleQueryForward(now time.Duration, from protocol.Address, query *protocol.QueryForward) {
	c := m.forwardedSaves[query.Nonce]
	if c == nil {
		m.config.Sender.Send(from, &protocol.SaveResult{Nonce: query.Nonce})
		return
	}
	if c.deadline, c.origin.address = now+forwardLease, from; c.status != 0 {
		c.sendResult(&Event{Outcome: durableOutcome})
	}
}

func (c *Call) sendResult(event *Event) {
	result := &protocol.SaveResult{Nonce: c.origin.nonce, Outcome: event.Outcome, Segment: event.Segment}
	if event.Err != nil {
		result.Error = apierror.From(event.Err)
	}
	c.machine.config.Sender.Send(c.origin.address, result)
}
