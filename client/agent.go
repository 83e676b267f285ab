package client

import (
	"context"

	"github.com/civet-labs/cutlog/internal/access/save"
)

// Agent appends changes to one agent's log. It is safe for concurrent use;
// changes are published in the order of their sequences.
//
// A conflict is a receipt, not an error. An error with the code Unavailable,
// which includes an ended context, means that the change may still appear.
// SequenceExpired means that its sequence was saved, and then collected: by this change, unless
// another writer has opened the agent. Any other code means that it never appears.
type Agent struct {
	client *Client
	agent  *save.Agent
}

// OpenAgent starts a new epoch of the named agent and fences its previous writer.
func (c *Client) OpenAgent(ctx context.Context, name string) (*Agent, error) {
	agent, err := c.saver.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	return &Agent{client: c, agent: agent}, nil
}

// Name returns the agent's name.
func (a *Agent) Name() string { return a.agent.Name() }

// Epoch returns the epoch that OpenAgent started.
func (a *Agent) Epoch() uint64 { return a.agent.Epoch() }

// NextSequence returns the sequence that the next new change gets. After
// OpenAgent, every earlier sequence is durable and no later one can appear.
func (a *Agent) NextSequence() uint64 { return a.agent.NextSequence() }

// Save appends a change and waits for its outcome. If the change got a
// sequence, the receipt holds it even when there is an error.
func (a *Agent) Save(ctx context.Context, c Change) (Receipt, error) {
	pending, err := a.agent.Submit(a.buildRequestWithBases(ctx, c), nil)
	if err != nil {
		return Receipt{}, err
	}
	return pending.WaitForOutcome(ctx)
}

// buildRequestWithBases is for the calls that may wait for the network.
func (a *Agent) buildRequestWithBases(ctx context.Context, c Change) *save.Request {
	request := c.buildRequest()
	a.client.reader.LoadDeltaBases(ctx, request.Files, a.client.deltaBaseTimeout)
	return request
}

// LoadDeltaBases fetches the large files that c replaces and that the client has not cached, for at most about
// Config.DeltaBaseTimeout, so that Submit and SubmitObserved can send only the edits. The other saves do this themselves.
func (a *Agent) LoadDeltaBases(ctx context.Context, c Change) { a.buildRequestWithBases(ctx, c) }

// Submit appends a change without waiting for the network. The client sends and
// resends it until it is durable. An error, such as Overloaded when too many
// changes are in flight, consumes no sequence.
func (a *Agent) Submit(c Change) (*Pending, error) {
	pending, err := a.agent.Submit(c.buildRequest(), nil)
	return (*Pending)(pending), err
}

// Observer receives the receipts of a change: one with StatusDurable, then one
// with the outcome. A call with an error is the last one. It runs on a
// connection's goroutine, possibly before the submitting call has returned and
// concurrently with the observers of other changes, and must not block.
type Observer = func(receipt Receipt, err error)

// SubmitObserved is Submit for callers that do not spend a goroutine on each
// change. If it returns an error, observer is never called.
func (a *Agent) SubmitObserved(c Change, observer Observer) (sequence uint64, err error) {
	pending, err := a.agent.Submit(c.buildRequest(), observer)
	if err != nil {
		return 0, err
	}
	return pending.Sequence(), nil
}

// SubmitAt is Submit at an explicit sequence, for exactly-once saves across a
// crash of the caller. If the sequence exists with the same files and message,
// the result is that change, unless a later epoch saved it: then the error is Fenced.
// With other files the error is SequenceReused. A sequence beyond NextSequence
// waits briefly for its predecessors, and then fails with SequenceGap.
func (a *Agent) SubmitAt(ctx context.Context, sequence uint64, c Change) (*Pending, error) {
	pending, err := a.agent.SubmitAt(ctx, sequence, a.buildRequestWithBases(ctx, c))
	return (*Pending)(pending), err
}

// SaveAt is SubmitAt followed by WaitForOutcome.
func (a *Agent) SaveAt(ctx context.Context, sequence uint64, c Change) (Receipt, error) {
	pending, err := a.SubmitAt(ctx, sequence, c)
	if err != nil {
		return Receipt{}, err
	}
	return pending.WaitForOutcome(ctx)
}

// Close waits until the submitted changes are durable, and then releases the
// log, so that the next OpenAgent needs no recovery. Their outcomes still arrive.
// If one of them fails instead, Close returns its error.
func (a *Agent) Close(ctx context.Context) error { return a.agent.Close(ctx) }

// Pending is a submitted change.
type Pending save.Pending

// Sequence returns the change's sequence.
func (p *Pending) Sequence() uint64 { return (*save.Pending)(p).Sequence() }

// WaitUntilDurable waits until the change is flushed on a majority of its
// replicas. The receipt holds the outcome if that is known already.
func (p *Pending) WaitUntilDurable(ctx context.Context) (Receipt, error) {
	return (*save.Pending)(p).WaitUntilDurable(ctx)
}

// WaitForOutcome waits until the change is published.
func (p *Pending) WaitForOutcome(ctx context.Context) (Receipt, error) {
	return (*save.Pending)(p).WaitForOutcome(ctx)
}

// GetReceipt returns the current receipt of any agent's change. NotFound means
// that the change is not durable; that is final only after a later OpenAgent
// has a NextSequence at or below sequence. StatusDurable means that no client
// had the outcome when the call began.
func (c *Client) GetReceipt(ctx context.Context, agent string, sequence uint64) (Receipt, error) {
	return c.GetReceiptInEpoch(ctx, agent, 0, sequence)
}

// GetReceiptInEpoch is GetReceipt for a save with an unknown outcome, whose sequence another writer may have taken.
// Fenced means that epoch has not saved the sequence, and never will. Epoch 0 matches any.
func (c *Client) GetReceiptInEpoch(ctx context.Context, agent string, epoch, sequence uint64) (Receipt, error) {
	return c.saver.GetReceipt(ctx, save.Target{Agent: agent, Sequence: sequence, QueriedEpoch: epoch})
}

// WaitForOutcome is GetReceipt, but waits until a durable change is published.
// If ctx ends first, the error is Unavailable, and the receipt has StatusDurable if GetReceipt would have returned that.
func (c *Client) WaitForOutcome(ctx context.Context, agent string, sequence uint64) (Receipt, error) {
	return c.WaitForOutcomeInEpoch(ctx, agent, 0, sequence)
}

// WaitForOutcomeInEpoch is WaitForOutcome with the epoch of GetReceiptInEpoch.
func (c *Client) WaitForOutcomeInEpoch(ctx context.Context, agent string, epoch, sequence uint64) (Receipt, error) {
	return c.saver.GetReceipt(ctx, save.Target{Agent: agent, Sequence: sequence, QueriedEpoch: epoch, WaitsForOutcome: true})
}
