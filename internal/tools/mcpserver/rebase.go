package mcpserver

import (
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	attemptPollInterval = 100 * time.Millisecond
	rebasedNotice       = "the files now have other changes too; read them again before you use this position as base_version"
)

// retryWithRebase returns the receipt of the last attempt, after lost, which is the outcome of the first.
func (t *tools) retryWithRebase(ctx context.Context, agent *client.Agent, change client.Change, lost client.Receipt) (any, error) {
	receipt, err := agent.RetryWithRebase(ctx, change, lost)
	if err != nil && receipt.Status == client.StatusConflict || errors.Is(err, client.ErrSequenceExpired) {
		return nil, t.reportRefusal(agent, err)
	} else if err != nil {
		return nil, t.reportUnknownAttempt(agent, receipt.Sequence, err)
	}
	page := newReceiptPage(receipt, 0, maxPageBytes-maxErrorBytes)
	if receipt.Status == client.StatusApplied {
		page.Rebased = rebasedNotice
	} else if _, cause := t.store.RebaseChange(ctx, receipt.Agent, receipt.Sequence); errors.Is(cause, client.ErrMergeConflict) {
		page.MergeConflict = shortenError(cause).Error()
	}
	return page, nil
}

// reportUnknownAttempt is reportUnknownOutcome for an attempt of a rebase, which has no client.Pending.
func (t *tools) reportUnknownAttempt(agent *client.Agent, sequence uint64, cause error) error {
	return t.reportUnknownOutcome(agent, sequence, cause, func(ctx context.Context) (client.Receipt, error) {
		for {
			receipt, err := t.store.GetReceiptInEpoch(ctx, t.agentName, agent.Epoch(), sequence)
			if !errors.Is(err, client.ErrNotFound) {
				return receipt, err
			}
			if !retry.Sleep(ctx, attemptPollInterval) {
				return receipt, apierror.New(apierror.Unavailable, "sequence %d is still being sent", sequence)
			}
		}
	})
}
