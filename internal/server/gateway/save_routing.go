package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/access/saver"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// routingTimeout bounds each step that needs the sequencers, so that a save
	// still reaches a live owner while they are down.
	routingTimeout = 300 * time.Millisecond
	// takeoverTimeout covers the recovery of a segment that holds a large change.
	takeoverTimeout = 30 * time.Second
	// Only one in recencyInterval saves marks its writer as used, because that takes a lock that all saves share.
	recencyInterval = 16
)

// errNotOwner says that a gateway has no writer for a save, or does not answer.
// No other answer to a save has its code.
var errNotOwner = apierror.New(apierror.NotFound, "this gateway has no writer for the agent's epoch")

// takeover is one attempt, shared by all the requests of an agent.
type takeover struct {
	done chan struct{}
	err  error
}

func (s *saveService) routeSave(ctx context.Context, call *saveCall) (change.Receipt, error) {
	s.liveness.monitorPeers()
	receipt, err := s.attemptSave(ctx, call)
	// These refusals hold only for the moment, and a delayed copy may still be accepted.
	if call.mayBeInFlight && (errors.Is(err, apierror.SequenceGap) || errors.Is(err, apierror.Overloaded)) {
		err = apierror.New(apierror.Unavailable, "%s; an earlier attempt has no answer", apierror.From(err).Message)
	}
	return receipt, err
}

// attemptSave finds or becomes the log's writer. Every attempt names the same
// sequence, so repeating one, on whichever gateway, is safe.
func (s *saveService) attemptSave(ctx context.Context, call *saveCall) (change.Receipt, error) {
	for round := 0; ; round++ {
		receipt, err := s.saveLocally(ctx, call)
		if !errors.Is(err, apierror.NotFound) {
			return receipt, err
		}
		if receipt, err = s.saveThroughOwner(ctx, call); receipt.Status != 0 || err != nil && !errors.Is(err, apierror.Unavailable) {
			return receipt, err
		}
		if err == nil && round < 2 {
			continue
		}
		select {
		case <-time.After(transport.GetBackoff(round)):
		case <-s.saver.Done():
			return receipt, apierror.New(apierror.Unavailable, "the gateway is stopping")
		case <-ctx.Done():
			if err == nil {
				err = errors.New("other gateways contend for the log")
			}
			return receipt, apierror.New(apierror.Unavailable, "agent %s: the state of change %d is unknown: %s", call.agent, call.sequence, apierror.From(err).Message)
		}
	}
}

func (s *saveService) findWriter(ctx context.Context, name string) *saver.Agent {
	if agent := s.saver.FindAgent(name); agent != nil {
		return agent
	}
	s.mutex.Lock()
	attempt := s.takeovers[name]
	s.mutex.Unlock()
	if attempt != nil {
		_ = attempt.wait(ctx) // a failure leaves no writer, which the caller handles
	}
	return s.saver.FindAgent(name)
}

// saveLocally returns errNotOwner unless a local writer can decide the save.
func (s *saveService) saveLocally(ctx context.Context, call *saveCall) (receipt change.Receipt, err error) {
	agent := s.findWriter(ctx, call.agent)
	switch {
	case agent == nil || agent.Epoch() < call.epoch:
		return receipt, errNotOwner
	case agent.Epoch() > call.epoch:
		return s.answerOtherEpoch(ctx, call, agent.Epoch())
	}
	if call.sequence%recencyInterval == 0 {
		s.writers.Get(call.agent)
	}
	s.reader.LoadDeltaBases(ctx, call.request.Files, reader.DefaultBaseTimeout)
	pending, err := agent.SubmitAt(ctx, call.sequence, &call.request)
	if err == nil {
		receipt, err = call.waitForReceipt(ctx, pending)
	}
	if errors.Is(err, apierror.Fenced) {
		// The writer ended, but the epoch may continue on another gateway.
		return change.Receipt{}, errNotOwner
	}
	return receipt, err
}

// waitForReceipt returns the durable receipt if the outcome does not arrive in time.
func (c *saveCall) waitForReceipt(ctx context.Context, pending *saver.Pending) (change.Receipt, error) {
	if !c.waitsForOutcome || c.body.budget != nil {
		if receipt, err := pending.WaitUntilDurable(ctx); err != nil || !c.waitsForOutcome {
			return receipt, err
		}
		c.releaseContent()
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if receipt.Status != 0 {
		err = nil
	}
	return receipt, err
}

// answerOtherEpoch serves a save whose epoch is not current: it can only be a retry.
func (s *saveService) answerOtherEpoch(ctx context.Context, call *saveCall, currentEpoch uint64) (change.Receipt, error) {
	receipt, err := s.saver.FindDuplicate(ctx, call.agent, call.epoch, call.sequence, &call.request)
	if errors.Is(err, apierror.NotFound) {
		return receipt, apierror.New(apierror.Fenced, "agent %s: got epoch %d, but the current epoch is %d", call.agent, call.epoch, currentEpoch)
	}
	if err != nil {
		return receipt, err
	}
	return s.completeReceipt(ctx, call.changeTarget, receipt), nil
}

// saveThroughOwner forwards the save, or else starts a takeover. With neither a
// receipt nor an error, the owner has changed and the caller tries again.
func (s *saveService) saveThroughOwner(ctx context.Context, call *saveCall) (change.Receipt, error) {
	owner, err := s.findOwner(ctx, call)
	switch {
	case err != nil:
		return s.saveWithoutSequencers(ctx, call, err)
	case owner.Epoch == 0:
		return change.Receipt{}, apierror.New(apierror.Fenced, "agent %s has no epoch %d: it was never opened", call.agent, call.epoch)
	case owner.Epoch != call.epoch:
		return s.answerOtherEpoch(ctx, call, owner.Epoch)
	case owner.Gateway != 0 && owner.Gateway != s.self:
		if receipt, err := s.forwardSave(ctx, owner.Gateway, call); !errors.Is(err, apierror.NotFound) {
			return receipt, err
		}
	}
	s.owners.Remove(call.agent)
	return change.Receipt{}, s.startTakeover(call.agent, owner).wait(ctx)
}

// findOwner returns a cached owner only if it has the save's epoch, so a mismatch is never stale.
func (s *saveService) findOwner(ctx context.Context, call *saveCall) (control.LogOwner, error) {
	if owner, cached := s.owners.Peek(call.agent); cached && owner.Epoch == call.epoch {
		return owner, nil
	}
	ctx, cancel := context.WithTimeout(ctx, routingTimeout)
	defer cancel()
	owner, err := s.control.GetOwner(ctx, call.agent)
	if err == nil && owner.Epoch != 0 {
		s.owners.Add(call.agent, owner)
	}
	return owner, err
}

// saveWithoutSequencers offers the save to every other gateway, and then looks
// for it among the published changes. It returns cause if neither decides it.
func (s *saveService) saveWithoutSequencers(ctx context.Context, call *saveCall, cause error) (change.Receipt, error) {
	for _, gateway := range s.dialer.Views.Get().ListNodes(cluster.Gateway) {
		if gateway == s.self {
			continue
		}
		receipt, err := s.forwardSave(ctx, gateway, call)
		if err == nil {
			// No owner has generation 0, so this entry cannot cause a takeover.
			s.owners.Add(call.agent, control.LogOwner{Gateway: gateway, Epoch: call.epoch})
		}
		if !errors.Is(err, apierror.NotFound) {
			return receipt, err
		}
	}
	lookupContext, cancel := context.WithTimeout(ctx, routingTimeout)
	defer cancel()
	receipt, err := s.saver.FindDuplicate(lookupContext, call.agent, call.epoch, call.sequence, &call.request)
	switch {
	case err == nil:
		return s.completeReceipt(ctx, call.changeTarget, receipt), nil
	case errors.Is(err, apierror.SequenceReused):
		return receipt, err
	}
	return receipt, apierror.New(apierror.Unavailable, "no sequencer named the log's owner: %s", apierror.From(cause).Message)
}

// startTakeover returns the agent's running takeover, or starts one. It outlives
// the request, because abandoning it could leave the log without a writer.
func (s *saveService) startTakeover(name string, owner control.LogOwner) *takeover {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.takeovers[name] != nil {
		return s.takeovers[name]
	}
	attempt := &takeover{done: make(chan struct{})}
	if agent := s.saver.FindAgent(name); agent != nil && agent.Epoch() >= owner.Epoch {
		close(attempt.done)
		return attempt
	}
	s.takeovers[name] = attempt
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), takeoverTimeout)
		defer cancel()
		// Fenced only means that owner was stale.
		if _, err := s.trackWriter(s.saver.TakeOver(ctx, name, owner.Epoch, owner.Generation)); err == nil {
			s.metrics.takeovers.Inc()
		} else if !errors.Is(err, apierror.Fenced) {
			attempt.err = err
		}
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.takeovers, name)
		close(attempt.done)
	}()
	return attempt
}

func (t *takeover) wait(ctx context.Context) error {
	select {
	case <-t.done:
		return t.err
	case <-time.After(routingTimeout):
	case <-ctx.Done():
	}
	return apierror.New(apierror.Unavailable, "the takeover of the log waits for the sequencers or the log servers")
}
