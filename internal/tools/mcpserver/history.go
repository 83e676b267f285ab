package mcpserver

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
	"github.com/civet-labs/cutlog/internal/tools/pathkind"
)

type readHistoryInput struct {
	Agent  string       `json:"agent,omitempty"`
	Path   pathArgument `json:"path,omitempty" jsonschema:"only changes to this file"`
	Prefix pathArgument `json:"prefix,omitempty" jsonschema:"only changes under this directory"`
	From   uint64       `json:"from,omitempty" jsonschema:"the lowest position"`
	To     uint64       `json:"to,omitempty" jsonschema:"the highest position, or 0 for the newest; next_to of the previous call continues it"`
	Limit  uint64       `json:"limit,omitempty" jsonschema:"the most changes to return; 200 by default, at most 2000"`
}

// maxListedOperations keeps an import's changes from filling the response.
const maxListedOperations = 20

type historyPage struct {
	Changes []map[string]any `json:"changes"`
	NextTo  uint64           `json:"next_to,omitempty"`
}

// readHistory returns no changes only for paths that exist. It takes a directory as path, and a file as prefix.
func (t *tools) readHistory(ctx context.Context, input readHistoryInput) (any, error) {
	filter := client.HistoryFilter{
		From: input.From, To: input.To, Agent: input.Agent, Path: string(input.Path), Prefix: string(input.Prefix), NewestFirst: true,
	}
	if filter.Prefix == "" && strings.HasSuffix(filter.Path, "/") {
		filter.Path, filter.Prefix = "", filter.Path
	}
	page, err := t.listChanges(ctx, filter, input.Limit)
	if err != nil || len(page.Changes) > 0 || filter.Path+filter.Prefix == "" {
		return page, err
	}
	head, err := t.store.OpenSnapshot(ctx, "")
	if err != nil {
		return nil, err
	}
	filter.Prefix = strings.TrimSuffix(filter.Prefix, "/")
	err = cmp.Or(pathkind.Check(ctx, head, filter.Path, pathkind.File), pathkind.Check(ctx, head, filter.Prefix, pathkind.Directory))
	if errors.Is(err, pathkind.ErrWrongKind) && (filter.Path == "" || filter.Prefix == "") {
		filter.Path, filter.Prefix = filter.Prefix, filter.Path
		return t.listChanges(ctx, filter, input.Limit)
	}
	return page, explainMissingPath(err, filter.Path+filter.Prefix,
		"no change matches either; pass prefix for a deleted directory, and path for a deleted file")
}

func (t *tools) listChanges(ctx context.Context, filter client.HistoryFilter, limit uint64) (result historyPage, _ error) {
	page := newListPage[map[string]any](limit, maxPageBytes)
	filter.Limit = page.maxCount + 1
	for published, err := range t.store.ListHistory(ctx, filter) {
		if err != nil {
			return result, err
		}
		var paths []string
		for _, operation := range published.Operations[:min(len(published.Operations), maxListedOperations)] {
			paths = append(paths, operation.Path)
		}
		item := map[string]any{
			"position": published.Position, "agent": published.Agent, "sequence": published.Sequence, "status": published.Status,
			"file_count": len(published.Operations), "first_paths": takeItems(paths, 0, maxDetailBytes),
		}
		addMessage(item, published.Message, 0)
		if !page.addItem(item) {
			result.NextTo = published.Position
			break
		}
	}
	result.Changes = page.items
	return result, nil
}

// addMessage adds the part of message from offset that fits in maxDetailBytes.
func addMessage(result map[string]any, message string, offset int) {
	end := offset + fitText([]byte(message[offset:]), maxDetailBytes)
	result["message"] = message[offset:end]
	if end < len(message) {
		result["next_message_offset"] = end
	}
}

type showChangeInput struct {
	Position      uint64 `json:"position"`
	Offset        uint64 `json:"offset,omitempty" jsonschema:"the next_offset of the previous call, to continue a large patch"`
	MessageOffset uint64 `json:"message_offset,omitempty" jsonschema:"a next_message_offset, to continue a long message"`
}

var errPageIsFull = errors.New("the page is full")

func (t *tools) showChange(ctx context.Context, input showChangeInput) (any, error) {
	published, err := t.store.GetChange(ctx, input.Position)
	if err != nil {
		return nil, err
	}
	if err := checkOffset("message_offset", input.MessageOffset, len(published.Message), "bytes"); err != nil {
		return nil, err
	}
	if err := t.contentMemory.Acquire(ctx, unknownContentBytes); err != nil {
		return nil, err
	}
	defer t.contentMemory.Release(unknownContentBytes)
	// text is the patch without its first skippedBytes.
	var text []byte
	var skippedBytes uint64
	err = patch.VisitPatches(ctx, t.store, t.store.ListChangeDifferences(ctx, published), func(file patch.FilePatch) error {
		skippedCount := min(uint64(len(file.Text)), input.Offset-skippedBytes)
		text, skippedBytes = append(text, file.Text[skippedCount:]...), skippedBytes+skippedCount
		if len(text) > maxPageBytes {
			return errPageIsFull
		}
		return nil
	})
	if errors.Is(err, errPageIsFull) {
		err = nil
	}
	if err = cmp.Or(err, checkOffset("offset", input.Offset, int(skippedBytes), "bytes")); err != nil {
		return nil, err
	}
	result, length, err := getPage(text, 0, maxPageBytes-2*maxDetailBytes)
	if err != nil {
		return nil, err
	}
	if length < len(text) {
		result["next_offset"] = input.Offset + uint64(length)
	}
	result["receipt"] = newReceiptPage(published.Receipt, 0, maxDetailBytes)
	addMessage(result, published.Message, int(input.MessageOffset))
	return result, nil
}
