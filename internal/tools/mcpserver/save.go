package mcpserver

import (
	"cmp"
	"context"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
)

type saveChangeInput struct {
	Message string      `json:"message,omitempty"`
	Files   []fileInput `json:"files"`
}

func (t *tools) getAgent(ctx context.Context) (agent *client.Agent, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.agent == nil {
		t.agent, err = t.store.OpenAgent(ctx, t.agentName)
	}
	return t.agent, err
}

func (t *tools) saveChange(ctx context.Context, input saveChangeInput) (any, error) {
	change := client.Change{Message: input.Message}
	for _, file := range input.Files {
		operation, err := t.buildOperation(ctx, file)
		if err != nil {
			return nil, fmt.Errorf("nothing was saved: path %q: %w", file.Path, err)
		}
		change.Files = append(change.Files, operation)
	}
	agent, err := t.getAgent(ctx)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	agent.LoadDeltaBases(ctx, change)
	pending, err := agent.Submit(change)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if err != nil && apierror.From(err).Code == apierror.Unavailable {
		t.unresolvedSaves.Store(pending.Sequence(), pending)
		return nil, fmt.Errorf("the change may still apply; do not save it again, but call get_outcome with sequence %d: %w",
			pending.Sequence(), err)
	}
	return receipt, err
}

type getOutcomeInput struct {
	Agent    string `json:"agent,omitempty" jsonschema:"the default is this server's own agent"`
	Sequence uint64 `json:"sequence"`
}

func (t *tools) getOutcome(ctx context.Context, input getOutcomeInput) (any, error) {
	agent := cmp.Or(input.Agent, t.agentName)
	// Another writer of the agent may have taken the sequence, and its receipt would pass for this server's.
	if pending, isUnresolved := t.unresolvedSaves.Load(input.Sequence); isUnresolved && agent == t.agentName {
		if _, err := pending.(*client.Pending).WaitUntilDurable(ctx); err != nil {
			return nil, err
		}
		t.unresolvedSaves.Delete(input.Sequence)
	}
	return t.store.GetReceipt(ctx, agent, input.Sequence)
}
