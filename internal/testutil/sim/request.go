package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/access/save/coordinator"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

const maxCallerTimeout = 2 * time.Second

var errTimeout = errors.New("the request timed out")

// request is one call to a coordinator, and its response.
type request struct {
	call coordinator.Call
	// number is unique. A save's header carries it as its time, which no digest covers, so the history shows whose record was stored.
	number uint64
	// epoch is the one that was sent.
	epoch uint64
	// save is nil unless the request is one.
	save *save
	// durableSequence is the agent's highest sequence that was known to be durable when the request began.
	durableSequence uint64
	// decidedSequence is the highest whose outcome a response had carried by then.
	decidedSequence uint64

	outcome    change.Outcome
	err        *apierror.Error
	isFinished bool
	// onResponse is nil once the caller has stopped waiting.
	onResponse func(*request)
	// previous is the attempt that this request repeats, or nil.
	previous *request
	// gateway is nil for the request of a Go client.
	gateway *process
}

func (r *request) String() string {
	return fmt.Sprintf("request %d (kind %d, %s, epoch %d, sequence %d)", r.number, r.call.Kind, r.call.Agent, r.epoch, r.call.Sequence)
}

func (s *simulation) newRequest(call coordinator.Call, onResponse func(*request)) *request {
	s.requestCount++
	r := &request{call: call, number: s.requestCount, epoch: call.Epoch, onResponse: onResponse}
	r.call.Attachment = r
	return r
}

// attachSave encodes the change anew, as each attempt of a real caller does.
func (r *request) attachSave(attached *save) {
	header := attached.header
	header.Epoch, header.UnixMilliseconds = r.epoch, r.number
	r.save, r.call.Digest = attached, header.ComputeRequestDigest()
	r.call.Record.Header, r.call.Record.Body = codec.Append(nil, &header), attached.record.Body
	r.call.Record.Checksum = r.call.Record.ComputeChecksum()
}

// isImplicit reports whether the request is a save at whichever sequence is next.
func (r *request) isImplicit() bool {
	return r.save != nil && r.call.Kind != coordinator.SaveAt && r.call.Kind != coordinator.Route
}

// getCode returns Unavailable for a request without a response, and "" for one that succeeded.
func (r *request) getCode() apierror.Code {
	switch {
	case r.outcome.Status != 0, r.isFinished && r.err == nil:
		return ""
	case r.err != nil:
		return r.err.Code
	}
	return apierror.Unavailable
}

// startCall runs in an event of p.
func (r *request) startCall(p *process) {
	m := p.machine.(*coordinatorMachine)
	history := p.simulation.getAgentHistory(r.call.Agent)
	r.durableSequence, r.decidedSequence = history.durableSequence, history.decidedSequence
	p.simulation.log("%s starts %s", p.name, r)
	if !r.isImplicit() {
		m.Start(p.getClock(), &r.call)
	} else if err := r.call.Writer.Append(p.getClock(), &r.call); err != nil {
		r.handleEvent(p, &coordinator.Event{Err: err})
	}
	if r.call.Timeout > 0 {
		p.scheduleLocal(r.call.Timeout, func() { m.Cancel(p.getClock(), &r.call, errTimeout) })
	}
}

// sendToGateway models HTTP: the request may arrive after its caller has given up, but at most once.
func (r *request) sendToGateway(gateway *process) {
	s := gateway.simulation
	r.gateway = gateway
	delay := s.drawDuration(minMessageDelay, maxMessageDelay)
	if s.drawChance(s.network.lateRate) {
		delay = s.drawDuration(maxMessageDelay, maxLateDelay)
	}
	r.call.Timeout = s.drawDuration(250*time.Millisecond, 8*time.Second)
	s.schedule(delay, func() { gateway.execute(func() { r.startCall(gateway) }) })
	timeout := s.drawDuration(100*time.Millisecond, maxCallerTimeout)
	if s.isHealed && r.hasMissedGap() { // a gap is rightly reported only after a wait that exceeds most timeouts
		timeout = maxCallerTimeout
	}
	s.schedule(timeout, r.notifyCaller)
}

// hasMissedGap reports whether an earlier attempt got SequenceGap after its caller's timeout.
func (r *request) hasMissedGap() bool {
	return r.previous != nil && (r.previous.getCode() == apierror.SequenceGap || r.previous.hasMissedGap())
}

func (r *request) notifyCaller() {
	if onResponse := r.onResponse; onResponse != nil {
		r.onResponse = nil
		onResponse(r)
	}
}

func (r *request) handleEvent(p *process, event *coordinator.Event) {
	s := p.simulation
	s.log("%s responds to %s: %+v, error %v", p.name, r, event.Outcome, event.Err)
	if r.isFinished {
		s.fail("%s got an event after its last", r)
	}
	switch status := event.Outcome.Status; {
	case event.Err != nil:
		r.err, r.isFinished = apierror.From(event.Err), true
	case status != 0:
		r.outcome, r.isFinished = event.Outcome, status != change.StatusDurable || !r.call.WaitsForOutcome
	case r.call.Kind == coordinator.SaveAt:
		return
	default:
		r.isFinished = true
	}
	if event.Segment != 0 {
		s.observer.observeAcknowledgement(r.save, event.Segment)
	}
	if s.getAgentHistory(r.call.Agent).observeResponse(r); r.isFinished {
		s.schedule(s.drawDuration(minMessageDelay, maxMessageDelay), r.notifyCaller)
	}
}
