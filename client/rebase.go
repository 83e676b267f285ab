package client

import (
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/rebase"
	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// SaveWithRebase is Save, but merges a change that lost onto the current versions and saves the result as the next sequence,
// until an attempt applies or ctx ends. It returns the receipt of the last attempt, so read a file again before its next edit.
//
// That receipt is a conflict, without an error, if the change does not merge (RebaseChange names the cause), or
// if the agent has meanwhile submitted a later change. With an error, StatusConflict means that no attempt applies.
func (a *Agent) SaveWithRebase(ctx context.Context, c Change) (Receipt, error) {
	pacer := a.client.NewRetryPacer()
	receipt, err := a.Save(ctx, c)
	if err != nil {
		return receipt, err
	}
	return a.retryWithRebase(ctx, pacer, c, receipt)
}

// RetryWithRebase continues as SaveWithRebase does after its first attempt. receipt must be the outcome of c, as from Submit.
func (a *Agent) RetryWithRebase(ctx context.Context, c Change, receipt Receipt) (Receipt, error) {
	return a.retryWithRebase(ctx, a.client.NewRetryPacer(), c, receipt)
}

func (a *Agent) retryWithRebase(ctx context.Context, pacer *RetryPacer, c Change, receipt Receipt) (_ Receipt, err error) {
	// The next sequence of a fenced agent may be behind its last receipt. Its retry then fails with ErrFenced.
	for err == nil && receipt.Status == StatusConflict && a.NextSequence() <= receipt.Sequence+1 {
		lost := rebase.NewChange(receipt, c.buildRequest().Files)
		if lost.CheckReceipt() != nil {
			break
		}
		if err := pacer.WaitForTurn(ctx, receipt); err != nil {
			return receipt, err
		}
		c = Change{Message: c.Message, Files: slices.Clone(c.Files)}
		options := rebase.Options{At: protocol.LatestName, OmitsUnchanged: true}
		if _, err = rebase.Rebase(ctx, a.client.reader.WithSeenPosition(), lost, options, c.setOperation); err == nil {
			receipt, err = a.saveSuccessor(ctx, receipt, c)
		}
	}
	if errors.Is(err, ErrMergeConflict) || errors.Is(err, ErrSequenceReused) {
		return receipt, nil
	}
	return receipt, err
}

// saveSuccessor saves c directly after lost. If c never appears, the receipt is lost.
// The error is ErrSequenceReused only if another change of a has that sequence.
func (a *Agent) saveSuccessor(ctx context.Context, lost Receipt, c Change) (receipt Receipt, _ error) {
	sequence := lost.Sequence + 1
	pending, err := a.SubmitAt(ctx, sequence, c)
	isTakenHere := err != nil && a.NextSequence() > sequence
	if err == nil {
		receipt, err = pending.WaitForOutcome(ctx)
	}
	if errors.Is(err, ErrSequenceReused) && !isTakenHere {
		err = apierror.New(apierror.Fenced, "a later epoch of agent %s has saved sequence %d", lost.Agent, sequence)
	}
	if err != nil && !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrSequenceExpired) {
		return lost, err
	}
	receipt.Agent, receipt.Sequence = lost.Agent, sequence
	return receipt, err
}

func (c *Change) setOperation(index int, file save.File) error {
	c.Files[index] = Operation{file.Kind, file.Path, Base{file.BaseVersion, file.BaseSequence}, file.Content, file.Mode}
	return nil
}

// RebaseChange returns a change that lost, merged onto the head and ready to save, or ErrMergeConflict. It saves nothing.
// An agent that restarts continues an interrupted SaveWithRebase with it. Save the result only as sequence+1:
// any later change of the agent may be that result already.
func (c *Client) RebaseChange(ctx context.Context, agent string, sequence uint64) (Change, error) {
	published, err := c.reader.FindChange(ctx, agent, sequence)
	if err != nil {
		return Change{}, err
	}
	rebased := Change{Message: published.Message, Files: make([]Operation, len(published.Operations))}
	if _, err := rebase.Rebase(ctx, c.reader, rebase.NewStoredChange(published), rebase.Options{}, rebased.setOperation); err != nil {
		return Change{}, err
	}
	return rebased, nil
}
