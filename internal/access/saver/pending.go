package saver

import (
	"context"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Observer gets a change's durable receipt and then its outcome, or an error,
// which is the last call. It must not block.
type Observer = func(change.Receipt, error)

// Pending is a submitted change.
type Pending struct {
	agent    *Agent
	sequence uint64
	digest   change.Hash
	// explicit is set if the caller chose the sequence.
	explicit bool
	// untracked is set for an existing change that no local writer watches.
	untracked  bool
	candidates []*content.Candidate
	observer   Observer

	// mutex also orders the observer's calls, which come from several connections.
	mutex   sync.Mutex
	outcome change.Outcome
	err     error
	// A waiter creates its channel; most changes never have one for each stage.
	durable, published chan struct{}
}

// Sequence returns the change's sequence.
func (p *Pending) Sequence() uint64 { return p.sequence }

func (p *Pending) newReceipt(outcome change.Outcome) change.Receipt {
	return change.Receipt{Agent: p.agent.name, Sequence: p.sequence, Outcome: outcome}
}

func (p *Pending) getOutcome() change.Outcome {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.outcome
}

func (p *Pending) markDurable(shard cluster.ShardID, segment protocol.SegmentID) {
	for _, candidate := range p.candidates {
		candidate.MarkDurable(shard, segment, p.sequence)
	}
	p.candidates = nil
	p.deliver(change.Outcome{Status: change.StatusDurable})
}

func wakeWaiters(channel chan struct{}) {
	if channel != nil {
		close(channel)
	}
}

func (p *Pending) notifyObserver() {
	if p.observer != nil {
		p.observer(p.newReceipt(p.outcome), p.err)
	}
}

// deliver advances the change to outcome. Calls may come in any order.
func (p *Pending) deliver(outcome change.Outcome) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err == nil && p.outcome.Status == 0 {
		p.outcome.Status = change.StatusDurable
		wakeWaiters(p.durable)
		p.notifyObserver()
	}
	if p.err == nil && p.outcome.Status == change.StatusDurable && outcome.Status > change.StatusDurable {
		p.outcome = outcome
		wakeWaiters(p.published)
		p.notifyObserver()
	}
}

func (p *Pending) fail(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.err != nil || p.outcome.Status > change.StatusDurable {
		return
	}
	p.err = err
	if p.outcome.Status == 0 {
		wakeWaiters(p.durable)
	}
	wakeWaiters(p.published)
	p.notifyObserver()
}

// WaitUntilDurable waits until the change is acknowledged.
func (p *Pending) WaitUntilDurable(ctx context.Context) (change.Receipt, error) {
	return p.waitForStatus(ctx, change.StatusDurable, &p.durable)
}

// WaitForOutcome waits until the change is published. With an error, the receipt
// has StatusDurable if the change is known to be durable, and no status otherwise.
func (p *Pending) WaitForOutcome(ctx context.Context) (change.Receipt, error) {
	if p.untracked {
		return p.agent.saver.WaitUntilPublished(ctx, p.newReceipt(p.getOutcome()))
	}
	return p.waitForStatus(ctx, change.StatusApplied, &p.published)
}

func (p *Pending) waitForStatus(ctx context.Context, minimum change.Status, channel *chan struct{}) (change.Receipt, error) {
	p.mutex.Lock()
	if p.outcome.Status < minimum && p.err == nil {
		if *channel == nil {
			*channel = make(chan struct{})
		}
		reached := *channel
		p.mutex.Unlock()
		select {
		case <-reached:
		case <-ctx.Done():
		}
		p.mutex.Lock()
	}
	receipt, err := p.newReceipt(p.outcome), p.err
	p.mutex.Unlock()
	switch {
	case receipt.Status >= minimum:
		return receipt, nil
	case err != nil:
		return receipt, err
	case receipt.Status == change.StatusDurable:
		return receipt, newUnpublishedError(ctx, receipt)
	default:
		return receipt, newTimeoutError(ctx, "agent %s: change %d may or may not become durable: %s", receipt.Agent, p.sequence, p.agent.describeDelay())
	}
}

func newUnpublishedError(ctx context.Context, receipt change.Receipt) error {
	return newTimeoutError(ctx, "agent %s: change %d is durable, but has no outcome yet", receipt.Agent, receipt.Sequence)
}
