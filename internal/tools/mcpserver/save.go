package mcpserver

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
)

type fileInput struct {
	Op            string  `json:"op" jsonschema:"put (the whole content), edit (replace old_text with new_text), delete, or assert (the file must be unchanged)"`
	Path          string  `json:"path"`
	BaseVersion   uint64  `json:"base_version" jsonschema:"the version that read_file returned, or 0 if the file must not exist"`
	Content       *string `json:"content,omitempty" jsonschema:"for put"`
	ContentBase64 *string `json:"content_base64,omitempty" jsonschema:"for a put of binary content"`
	OldText       string  `json:"old_text,omitempty" jsonschema:"for edit; it must occur exactly once"`
	NewText       *string `json:"new_text,omitempty" jsonschema:"for edit"`
	Mode          string  `json:"mode,omitempty" jsonschema:"file, executable or symlink; the default keeps the current mode"`
}

type saveChangeInput struct {
	Message string      `json:"message,omitempty"`
	Files   []fileInput `json:"files"`
}

func (t *tools) getContent(ctx context.Context, file fileInput) ([]byte, error) {
	switch {
	case file.Op == "put" && file.Content != nil && file.ContentBase64 == nil:
		return []byte(*file.Content), nil
	case file.Op == "put" && file.Content == nil && file.ContentBase64 != nil:
		return base64.StdEncoding.DecodeString(*file.ContentBase64)
	case file.Op == "edit" && file.OldText != "" && file.NewText != nil:
		base, err := t.store.NewSnapshot(file.BaseVersion).ReadFile(ctx, file.Path)
		if err != nil {
			return nil, err
		}
		if count := bytes.Count(base.Content, []byte(file.OldText)); count != 1 {
			return nil, fmt.Errorf("old_text occurs %d times in version %d, expected once", count, file.BaseVersion)
		}
		return bytes.Replace(base.Content, []byte(file.OldText), []byte(*file.NewText), 1), nil
	}
	return nil, errors.New("expected op put with content or content_base64, op edit with old_text and new_text, op delete, or op assert")
}

func (t *tools) buildOperation(ctx context.Context, file fileInput) (client.Operation, error) {
	base := client.BaseVersion(file.BaseVersion)
	switch file.Op {
	case "delete":
		return client.Delete(file.Path, base), nil
	case "assert":
		return client.Assert(file.Path, base), nil
	}
	var mode client.Mode
	if err := mode.UnmarshalText([]byte(file.Mode)); err != nil {
		return client.Operation{}, err
	}
	content, err := t.getContent(ctx, file)
	return client.Put(file.Path, content, base).WithMode(mode), err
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
	pending, err := agent.Submit(change)
	if err != nil {
		return nil, fmt.Errorf("nothing was saved: %w", err)
	}
	receipt, err := pending.WaitForOutcome(ctx)
	if err != nil && apierror.From(err).Code == apierror.Unavailable {
		t.unresolvedSaves.Store(pending.Sequence(), pending)
		return nil, fmt.Errorf("the change may still apply; do not save it again, but call get_outcome with sequence %d: %w", pending.Sequence(), err)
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
