package mcpserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

type saveChangeInput struct {
	Message string     `json:"message,omitempty"`
	Files   fileInputs `json:"files" jsonschema:"several edits of one file apply in order, and have the same base_version"`
	Rebase  bool       `json:"rebase,omitempty" jsonschema:"after a conflict, merge with other changes and save again, unless they overlap"`
}

func (t *tools) getAgent(ctx context.Context) (agent *client.Agent, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if agent = t.agent.Load(); agent == nil {
		agent, err = t.store.OpenAgent(ctx, t.agentName)
		t.agent.Store(agent)
	}
	return agent, err
}

func (t *tools) saveChange(ctx context.Context, input saveChangeInput) (any, error) {
	defer t.dropHistoricalContinuations()
	files, err := groupFiles(input.Files)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	operations, err := buildOperations(ctx, files, t.buildOperation)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	change := client.Change{Message: input.Message, Files: operations}
	ticket, _ := ctx.Value(saveTicketKey{}).(*saveTicket)
	if err := ticket.waitForPrevious(ctx); err != nil {
		return nil, fmt.Errorf("nothing was saved: waiting for an earlier save_change: %w", err)
	}
	agent, err := t.getAgent(ctx)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	agent.LoadDeltaBases(ctx, change)
	pending, err := agent.Submit(change)
	if !input.Rebase { // a later save would take the sequence of the next attempt
		ticket.release()
	}
	if err != nil {
		return nil, t.reportRefusal(agent, err)
	}
	t.unresolvedSaves.Delete(pending.Sequence()) // that save was fenced, and a query with its epoch still says so
	receipt, err := pending.WaitForOutcome(ctx)
	if err != nil && apierror.From(err).Code == apierror.Unavailable {
		return nil, t.reportUnknownOutcome(agent, pending.Sequence(), err, pending.WaitUntilDurable)
	} else if err != nil {
		return nil, t.reportRefusal(agent, err)
	}
	if input.Rebase && receipt.Status == client.StatusConflict {
		return t.retryWithRebase(ctx, agent, change, receipt)
	}
	return newReceiptPage(receipt, 0, maxPageBytes), nil
}

// reportUnknownOutcome records a save that timed out, and that the agent is still sending.
func (t *tools) reportUnknownOutcome(agent *client.Agent, sequence uint64, cause error, waitUntilDurable waitFunc) error {
	t.unresolvedSaves.Store(sequence, &unresolvedSave{waitUntilDurable, agent.Epoch()})
	return fmt.Errorf("the change may still apply; do not save it again, but call get_outcome with agent %q, epoch %d and sequence %d: %w",
		t.agentName, agent.Epoch(), sequence, cause)
}

// reportRefusal takes any final error of a save. It lets the next save open the agent again if that has stopped.
func (t *tools) reportRefusal(agent *client.Agent, refusal error) error {
	if errors.Is(refusal, client.ErrSequenceExpired) {
		return fmt.Errorf("the change's receipt has expired; do not save it again, but read its files to see whether it applied: %w", refusal)
	}
	// Submit fails with ErrUnavailable only if the agent has stopped.
	if errors.Is(refusal, client.ErrAgentSuspended) || errors.Is(refusal, client.ErrUnavailable) || transport.IsDenial(refusal) {
		t.agent.CompareAndSwap(agent, nil)
	}
	if !errors.Is(refusal, client.ErrFenced) {
		return fmt.Errorf("nothing was saved: %w", refusal)
	}
	t.agent.CompareAndSwap(agent, nil)
	return fmt.Errorf("nothing was saved, because another writer opened agent %s or its token changed; save the change again: %w",
		t.agentName, refusal)
}

// receiptPage is a receipt with one page of its conflicts.
type receiptPage struct {
	change.JSONReceipt
	ConflictCount uint64 `json:"conflict_count,omitempty"`
	NextOffset    uint64 `json:"next_offset,omitempty"`
	// Rebased and MergeConflict explain the result of a rebase.
	Rebased       string `json:"rebased,omitempty"`
	MergeConflict string `json:"merge_conflict,omitempty"`
}

func newReceiptPage(receipt client.Receipt, offset uint64, maxBytes int) receiptPage {
	page, conflictCount := receiptPage{JSONReceipt: change.NewJSONReceipt(receipt)}, uint64(len(receipt.Conflicts))
	page.Conflicts = takeItems(page.Conflicts[offset:], 0, maxBytes)
	if end := offset + uint64(len(page.Conflicts)); end < conflictCount {
		page.ConflictCount, page.NextOffset = conflictCount, end
	}
	return page
}

type waitFunc func(context.Context) (client.Receipt, error)

type unresolvedSave struct {
	waitUntilDurable waitFunc
	epoch            uint64
}

type getOutcomeInput struct {
	Agent    string `json:"agent,omitempty" jsonschema:"the default is this server's own agent"`
	Sequence uint64 `json:"sequence"`
	Epoch    uint64 `json:"epoch,omitempty" jsonschema:"needed for a save that timed out, because another change may have taken its sequence"`
	Offset   uint64 `json:"offset,omitempty" jsonschema:"the next_offset of a receipt, to continue its conflicts"`
}

func (t *tools) getOutcome(ctx context.Context, input getOutcomeInput) (any, error) {
	agent := cmp.Or(input.Agent, t.agentName)
	// This server is still sending a save that timed out, so its absence would not be final.
	value, _ := t.unresolvedSaves.Load(input.Sequence)
	own, isUnresolved := value.(*unresolvedSave)
	if isUnresolved = isUnresolved && agent == t.agentName && cmp.Or(input.Epoch, own.epoch) == own.epoch; isUnresolved {
		if _, err := own.waitUntilDurable(ctx); err != nil {
			return nil, err
		}
		input.Epoch = own.epoch // until the change is published, a forced removal can free its sequence
	}
	receipt, err := t.store.GetReceiptInEpoch(ctx, agent, input.Epoch, input.Sequence)
	if isUnresolved && receipt.Position != 0 {
		t.unresolvedSaves.CompareAndDelete(input.Sequence, own)
	}
	if err = cmp.Or(err, checkOffset("offset", input.Offset, len(receipt.Conflicts), "conflicts")); err != nil {
		return nil, err
	}
	return newReceiptPage(receipt, input.Offset, maxPageBytes), nil
}
