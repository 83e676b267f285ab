package saver

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// This file holds the rules for a sequence that may exist already. An error
// other than Unavailable says that the change will never appear, so each one
// depends on a fact that cannot change, never on the writer's memory alone.

const (
	// gapTimeout is how long a save waits for its pipelined predecessors.
	gapTimeout = time.Second
	// After ownershipCheckDelay, a gap more likely means that another gateway has written the predecessors.
	ownershipCheckDelay = 10 * time.Millisecond
	// resolveTimeout bounds the lookup of a fenced writer's unacknowledged changes.
	resolveTimeout = 5 * time.Minute
)

// SubmitAt appends a change at sequence, or finds the same change there.
func (a *Agent) SubmitAt(ctx context.Context, sequence uint64, request *Request) (*Pending, error) {
	if err := validateSequence(sequence); err != nil {
		return nil, err
	}
	encoded, err := request.encode(a.saver.config.Encoder, a.epoch, sequence)
	if err != nil {
		return nil, err
	}
	// A change that an earlier release stored is below the next sequence, and its retry gets its receipt.
	if err := request.validateForGit(); err != nil && sequence >= a.NextSequence() {
		return nil, err
	}
	pending := &Pending{agent: a, digest: encoded.digest, candidates: encoded.candidates, explicit: true}
	var gap gapState
	for {
		var existing *Pending
		var successor chan struct{}
		var endError error
		var next uint64
		a.saver.step(func(now time.Duration) {
			next = a.log.GetNextSequence()
			existing, _ = a.log.FindToken(sequence).(*Pending)
			switch {
			case !a.log.IsWritable():
				endError = a.newEndError()
			case sequence == next:
				err = a.appendRecord(now, &encoded, pending)
			case sequence > next && !gap.confirmed:
				successor = a.getSuccessorChannel(sequence)
			}
		})
		switch {
		case existing != nil && existing.digest == encoded.digest:
			return existing, nil
		case existing != nil:
			// The sequence is not taken until the other change is durable.
			if _, err = existing.WaitUntilDurable(ctx); err == nil {
				return nil, newReusedError(a.name, sequence)
			} else if errors.Is(err, apierror.Unavailable) {
				return nil, err
			}
		case endError != nil || sequence < next:
			return a.findExisting(ctx, sequence, encoded.digest, endError)
		case sequence == next && errors.Is(err, apierror.Overloaded) && !gap.confirmed:
			// The attempt is bounded because the window may drain while the sequencers are down.
			attemptContext, cancel := context.WithTimeout(ctx, gapTimeout)
			err = a.confirmOwnership(attemptContext, sequence, &gap)
			cancel()
			if err != nil && ctx.Err() != nil {
				return nil, err
			}
		case sequence == next && err != nil:
			return nil, err
		case sequence == next:
			return pending, nil
		case gap.confirmed:
			return nil, newGapError(a.name, sequence, next)
		default:
			if err = a.waitForPredecessors(ctx, sequence, successor, &gap); err != nil {
				return nil, err
			}
		}
	}
}

// gapState is the progress of one save that is ahead of the next sequence, or of the window.
type gapState struct {
	deadline  time.Time
	confirmed bool
}

// getSuccessorChannel needs the mutex.
func (a *Agent) getSuccessorChannel(sequence uint64) chan struct{} {
	if a.successors == nil {
		a.successors = map[uint64]chan struct{}{}
	}
	if a.successors[sequence] == nil {
		a.successors[sequence] = make(chan struct{})
	}
	return a.successors[sequence]
}

// wakeSuccessor needs the mutex.
func (a *Agent) wakeSuccessor(sequence uint64) {
	wakeWaiters(a.successors[sequence])
	delete(a.successors, sequence)
}

// waitForPredecessors returns nil when the caller should check the log again.
func (a *Agent) waitForPredecessors(ctx context.Context, sequence uint64, successor chan struct{}, gap *gapState) error {
	if gap.deadline.IsZero() {
		timeout := gapTimeout
		if deadline, bounded := ctx.Deadline(); bounded {
			timeout = min(timeout, time.Until(deadline)/2)
		}
		gap.deadline = time.Now().Add(timeout)
	}
	// If the log has another owner, this ends the writer. An error only leaves the wait to its deadline.
	defer time.AfterFunc(ownershipCheckDelay, func() { _ = a.observeOwner(ctx) }).Stop()
	select {
	case <-successor:
		return nil
	case <-a.ended:
	case <-ctx.Done():
	case <-time.After(time.Until(gap.deadline)):
	}
	a.saver.step(func(time.Duration) { a.wakeSuccessor(sequence) })
	return a.confirmOwnership(ctx, sequence, gap)
}

// confirmOwnership precedes SequenceGap and Overloaded. A writer that was replaced
// without knowing it would give them for sequences that its successor has saved.
func (a *Agent) confirmOwnership(ctx context.Context, sequence uint64, gap *gapState) error {
	if err := a.observeOwner(ctx); err != nil {
		return apierror.New(apierror.Unavailable, "agent %s: this writer cannot append sequence %d yet, and its ownership is unconfirmed: %s",
			a.name, sequence, apierror.From(err).Message)
	}
	gap.confirmed = true
	return nil
}

func (a *Agent) observeOwner(ctx context.Context) error {
	owner, err := a.saver.control.GetOwner(ctx, a.name)
	if err == nil {
		a.saver.step(func(time.Duration) { a.log.ObserveOwner(owner.Epoch, owner.Generation) })
	}
	return err
}

// findExisting looks up a sequence that this writer cannot append. endError is
// nil if the sequence is known to be durable.
func (a *Agent) findExisting(ctx context.Context, sequence uint64, digest change.Hash, endError error) (*Pending, error) {
	if endError != nil && !errors.Is(endError, apierror.Fenced) {
		return nil, endError
	}
	found, err := a.saver.findDuplicate(ctx, a.name, a.epoch, sequence, digest)
	if errors.Is(err, apierror.NotFound) && endError != nil {
		return nil, endError
	}
	if err != nil {
		return nil, err
	}
	return &Pending{agent: a, sequence: sequence, untracked: true, outcome: found.Outcome}, nil
}

// FindDuplicate returns the current receipt of sequence if that holds request,
// and SequenceReused if it holds another change. NotFound means that no writer
// other than the log's present owner can still make the sequence appear.
func (s *Saver) FindDuplicate(ctx context.Context, agent string, epoch, sequence uint64, request *Request) (change.Receipt, error) {
	digest, err := request.computeDigest(sequence)
	if err != nil {
		return change.Receipt{}, err
	}
	found, err := s.findDuplicate(ctx, agent, epoch, sequence, digest)
	return found.Receipt, err
}

func (s *Saver) findDuplicate(ctx context.Context, agent string, epoch, sequence uint64, digest change.Hash) (DurableChange, error) {
	found, err := s.findChange(ctx, lookup{agent: agent, sequence: sequence, forRetry: true})
	if err == nil && found.Digest != digest {
		return DurableChange{}, newReusedError(agent, sequence)
	}
	if err == nil && found.Epoch > epoch {
		return DurableChange{}, apierror.New(apierror.Fenced, "agent %s: epoch %d is fenced, and epoch %d saved sequence %d",
			agent, epoch, found.Epoch, sequence)
	}
	return found, err
}

// resolvePending finds out what became of changes that their writer stopped tracking.
func (s *Saver) resolvePending(unresolved []*Pending) {
	ctx, cancel := context.WithTimeout(s.lifetime, resolveTimeout)
	defer cancel()
	var durable []*Pending
	for _, pending := range unresolved {
		if outcome, err := s.resolveOutcome(ctx, pending); err != nil {
			pending.fail(err)
		} else {
			pending.deliver(outcome)
			durable = append(durable, pending)
		}
	}
	for _, pending := range durable {
		if receipt, err := s.WaitUntilPublished(ctx, pending.newReceipt(pending.getOutcome())); err != nil {
			pending.fail(err)
		} else {
			pending.deliver(receipt.Outcome)
		}
	}
}

func (s *Saver) resolveOutcome(ctx context.Context, pending *Pending) (change.Outcome, error) {
	agent := pending.agent
	s.mutex.Lock()
	reason, lastSegment, cause := agent.log.GetEndReason(), agent.log.GetSegmentID(), s.failure
	s.mutex.Unlock()
	if reason == writer.Fenced || reason == writer.Superseded {
		found, err := s.findDuplicate(ctx, agent.name, agent.epoch, pending.sequence, pending.digest)
		// Only an explicit sequence makes a later writer's equal change the same change.
		isOfLaterWriter := errors.Is(err, apierror.SequenceReused) || err == nil && (found.segment == 0 || found.segment > lastSegment)
		switch {
		case errors.Is(err, apierror.NotFound), errors.Is(err, apierror.Fenced), isOfLaterWriter && !pending.explicit:
			return change.Outcome{}, agent.endError
		case err == nil, errors.Is(err, apierror.SequenceReused):
			return found.Outcome, err
		}
		cause = err
	}
	return change.Outcome{}, apierror.New(apierror.Unavailable, "agent %s: the outcome of change %d is unknown: %s",
		agent.name, pending.sequence, apierror.From(cause).Message)
}
