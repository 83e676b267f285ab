// Package pendingsave saves a change exactly once from a process that may be killed.
//
// The caller's journal makes a Record durable before the change is sent. After a kill, Resolve finds out whether the change exists.
package pendingsave

import (
	"context"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// Record identifies a change that may have been sent.
type Record struct {
	Agent    string `json:"agent"`
	Sequence uint64 `json:"sequence"`
	// RequestDigest and Epoch tell this change from one that another user of the agent's name put at Sequence.
	RequestDigest client.Hash `json:"request_digest"`
	Epoch         uint64      `json:"epoch"`
}

// Journal holds at most one Record. Both methods are atomic and durable.
type Journal interface {
	BeginSave(Record) error
	// FinishSave deletes the Record. The outcome is zero if the change can never appear.
	FinishSave(client.Outcome) error
}

// Send saves change, whose header has requestDigest. The Record stays in journal if the outcome is unknown.
func Send(
	ctx context.Context, store *client.Client, journal Journal, agentName string, change client.Change, requestDigest client.Hash,
) (*client.Receipt, error) {
	agent, err := store.OpenAgent(ctx, agentName)
	if err != nil {
		return nil, err
	}
	defer agent.Close(ctx)
	if err := journal.BeginSave(Record{agent.Name(), agent.NextSequence(), requestDigest, agent.Epoch()}); err != nil {
		return nil, err
	}
	receipt, err := saveretry.SaveChange(ctx, agent, change)
	if errors.Is(err, client.ErrUnavailable) || IsOutcomeExpired(err) {
		return nil, fmt.Errorf("%w; the change may still appear, and the next `cutlog save` or `cutlog sync` finds out", err)
	} else if err != nil {
		return nil, errors.Join(err, journal.FinishSave(client.Outcome{}))
	}
	return &receipt, journal.FinishSave(receipt.Outcome)
}

// IsOutcomeExpired reports whether err says that the sequence was used, and that `gc` has removed the facts about it.
// The Record then stays.
func IsOutcomeExpired(err error) bool {
	return errors.Is(err, client.ErrSequenceExpired) || errors.Is(err, client.ErrPositionExpired)
}

// ErrUnfenced says that the change is not stored yet, and that the client may not open its agent to rule it out. The Record stays.
var ErrUnfenced = errors.New("the interrupted writer cannot be fenced")

// Resolve finishes the save of pending. It returns nil if that change can never appear.
func Resolve(ctx context.Context, store *client.Client, journal Journal, pending *Record) (*client.Receipt, error) {
	receipt, err := findReceipt(ctx, store, pending)
	if err != nil {
		return nil, fmt.Errorf("find the outcome of the interrupted save (agent %s, sequence %d): %w", pending.Agent, pending.Sequence, err)
	}
	if receipt == nil {
		return nil, journal.FinishSave(client.Outcome{})
	}
	return receipt, journal.FinishSave(receipt.Outcome)
}

func isSequenceStored(ctx context.Context, store *client.Client, pending *Record) (bool, error) {
	// Opening the agent fences the interrupted writer, which makes the log's length final.
	agent, openErr := store.OpenAgent(ctx, pending.Agent)
	if openErr == nil {
		defer agent.Close(ctx)
		return agent.NextSequence() > pending.Sequence, nil
	} else if !errors.Is(openErr, client.ErrPermissionDenied) && !errors.Is(openErr, client.ErrAgentSuspended) {
		return false, openErr
	}
	// A query needs no write access.
	_, err := store.GetReceiptInEpoch(ctx, pending.Agent, pending.Epoch, pending.Sequence)
	switch {
	case errors.Is(err, client.ErrFenced):
		return false, nil
	case errors.Is(err, client.ErrNotFound):
		return false, fmt.Errorf("%w: %w", ErrUnfenced, openErr)
	}
	return err == nil, err
}

func findReceipt(ctx context.Context, store *client.Client, pending *Record) (*client.Receipt, error) {
	if isStored, err := isSequenceStored(ctx, store, pending); err != nil || !isStored {
		return nil, err
	}
	receipt, err := store.WaitForOutcome(ctx, pending.Agent, pending.Sequence)
	if err != nil {
		return nil, err
	}
	published, err := store.GetChange(ctx, receipt.Position)
	if err != nil || published.ComputeRequestDigest() != pending.RequestDigest || published.Epoch != pending.Epoch {
		return nil, err
	}
	return &receipt, nil
}
