package mcpserver

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"iter"
	"unicode/utf8"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
)

type readFileInput struct {
	Path   string `json:"path"`
	At     string `json:"at,omitempty" jsonschema:"a position or a tag; the default is the newest position"`
	Offset uint64 `json:"offset,omitempty" jsonschema:"the next_offset of the previous call, to continue a large file; also pass its position as at"` //nolint:lll // a tag cannot be wrapped
}

// getPage returns up to maxTextBytes of content from offset, as text if it is UTF-8.
func getPage(content []byte, offset uint64) (map[string]any, error) {
	if offset > uint64(len(content)) {
		return nil, apierror.New(apierror.InvalidArgument, "offset is %d, but there are %d bytes", offset, len(content))
	}
	page, result := content[offset:], map[string]any{}
	if end := maxTextBytes; len(page) > end {
		for end > maxTextBytes-utf8.UTFMax && !utf8.RuneStart(page[end]) {
			end--
		}
		page, result["next_offset"] = page[:end], offset+uint64(end)
	}
	if utf8.Valid(page) {
		result["content"] = string(page)
	} else {
		result["content_base64"] = base64.StdEncoding.EncodeToString(page)
	}
	return result, nil
}

// continuation identifies a page of a file or of a listing.
type continuation struct {
	// at is set for the calls that repeat it, because the head and a tag can move between pages.
	path, at      string
	isListing     bool
	depth, offset uint64
}

type continuedPosition struct {
	position uint64
	// isOfHead means that no previous page's call had at. A call without one continues such a read before any other.
	isOfHead bool
}

func (t *tools) openPageSnapshot(ctx context.Context, at string, page continuation) (client.Snapshot, error) {
	page.at = at
	if continued, isContinued := t.continuations.Peek(page); isContinued {
		return t.store.NewSnapshot(continued.position), nil
	}
	return t.store.OpenSnapshot(ctx, at)
}

// dropHistoricalContinuations follows a save, after which a call without at does not continue a read that had one.
func (t *tools) dropHistoricalContinuations() {
	for _, page := range t.continuations.Keys() {
		if continued, _ := t.continuations.Peek(page); !continued.isOfHead && page.at == "" {
			t.continuations.Remove(page)
		}
	}
}

// recordContinuation follows a successful read of page. A second read of it is a new one, and expects the head.
func (t *tools) recordContinuation(at string, page continuation, snapshot client.Snapshot, result map[string]any) {
	continued, isContinued := t.continuations.Peek(page)
	isOfHead := at == "" && (!isContinued || continued.isOfHead)
	if continued.position == snapshot.Position() {
		t.continuations.Remove(page)
	}
	nextOffset, _ := result["next_offset"].(uint64)
	if repeated := page; at != "" {
		repeated.at = at
		t.continuations.Remove(repeated)
		if repeated.offset = nextOffset; nextOffset != 0 {
			t.continuations.Add(repeated, continuedPosition{position: snapshot.Position()})
		}
	}
	page.offset = nextOffset
	if other, _ := t.continuations.Peek(page); page.offset != 0 && (isOfHead || !other.isOfHead) {
		t.continuations.Add(page, continuedPosition{snapshot.Position(), isOfHead})
	}
}

func (t *tools) readFile(ctx context.Context, input readFileInput) (any, error) {
	page := continuation{path: input.Path, offset: input.Offset}
	snapshot, err := t.openPageSnapshot(ctx, input.At, page)
	if err != nil {
		return nil, err
	}
	file, err := snapshot.ReadFile(ctx, input.Path)
	if err != nil {
		return nil, err
	}
	result, err := getPage(file.Content, input.Offset)
	if err != nil {
		return nil, err
	}
	result["position"], result["version"], result["mode"], result["size"] = snapshot.Position(), file.Version, file.Mode, file.Size
	t.recordContinuation(input.At, page, snapshot, result)
	return result, nil
}

type listFilesInput struct {
	Prefix string `json:"prefix,omitempty" jsonschema:"a directory; the default is the whole tree"`
	Depth  uint64 `json:"depth,omitempty" jsonschema:"1 lists only the files and subdirectories directly inside prefix"`
	At     string `json:"at,omitempty" jsonschema:"a position or a tag; the default is the newest position"`
	Offset uint64 `json:"offset,omitempty" jsonschema:"the next_offset of the previous call; also pass its position as at"`
	Limit  uint64 `json:"limit,omitempty" jsonschema:"the most files to return; 200 by default, at most 2000"`
}

func getItemLimit(requested uint64) uint64 {
	return min(cmp.Or(requested, defaultItemCount), maxItemCount)
}

func (t *tools) listFiles(ctx context.Context, input listFilesInput) (any, error) {
	page := continuation{path: input.Prefix, isListing: true, depth: input.Depth, offset: input.Offset}
	snapshot, err := t.openPageSnapshot(ctx, input.At, page)
	if err != nil {
		return nil, err
	}
	var result map[string]any
	switch input.Depth {
	case 0:
		result, err = listPage(ctx, snapshot, input, snapshot.ListFiles(ctx, input.Prefix))
	case 1:
		result, err = listPage(ctx, snapshot, input, snapshot.ListDirectory(ctx, input.Prefix))
	default:
		err = apierror.New(apierror.InvalidArgument, "depth is %d, expected 1, or 0 for no limit", input.Depth)
	}
	if err == nil {
		t.recordContinuation(input.At, page, snapshot, result)
	}
	return result, err
}

func listPage[Entry any](
	ctx context.Context, snapshot client.Snapshot, input listFilesInput, all iter.Seq2[Entry, error],
) (map[string]any, error) {
	result, files, index := map[string]any{"position": snapshot.Position()}, []Entry{}, uint64(0)
	for entry, err := range all {
		if err != nil {
			return nil, err
		}
		if uint64(len(files)) == getItemLimit(input.Limit) {
			result["next_offset"] = index
			break
		}
		if index++; index > input.Offset {
			files = append(files, entry)
		}
	}
	if index == 0 {
		if _, err := snapshot.StatFile(ctx, input.Prefix); err == nil {
			return nil, apierror.New(apierror.InvalidArgument, "prefix %q is a file, expected a directory", input.Prefix)
		}
	}
	if index < input.Offset {
		return nil, apierror.New(apierror.InvalidArgument, "offset is %d, but there are %d entries", input.Offset, index)
	}
	result["files"] = files
	return result, nil
}

type readHistoryInput struct {
	Agent  string `json:"agent,omitempty"`
	Path   string `json:"path,omitempty" jsonschema:"only changes to this file"`
	Prefix string `json:"prefix,omitempty" jsonschema:"only changes under this directory"`
	From   uint64 `json:"from,omitempty" jsonschema:"the lowest position"`
	To     uint64 `json:"to,omitempty" jsonschema:"the highest position, or 0 for the newest; the next_to of the previous call continues it"`
	Limit  uint64 `json:"limit,omitempty" jsonschema:"the most changes to return; 200 by default, at most 2000"`
}

// maxListedOperations keeps an import's changes from filling the response.
const maxListedOperations = 20

func (t *tools) readHistory(ctx context.Context, input readHistoryInput) (any, error) {
	limit := getItemLimit(input.Limit)
	filter := client.HistoryFilter{
		From: input.From, To: input.To, Agent: input.Agent, Path: input.Path, Prefix: input.Prefix, NewestFirst: true, Limit: limit + 1,
	}
	result, changes, messageBytes := map[string]any{}, []map[string]any{}, 0
	for published, err := range t.store.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		if messageBytes += len(published.Message); uint64(len(changes)) == limit || messageBytes > maxTextBytes {
			result["next_to"] = published.Position
			break
		}
		var paths []string
		for _, operation := range published.Operations[:min(len(published.Operations), maxListedOperations)] {
			paths = append(paths, operation.Path)
		}
		changes = append(changes, map[string]any{
			"position": published.Position, "agent": published.Agent, "sequence": published.Sequence, "status": published.Status,
			"message": published.Message, "file_count": len(published.Operations), "first_paths": paths,
		})
	}
	result["changes"] = changes
	return result, nil
}

type showChangeInput struct {
	Position uint64 `json:"position"`
	Offset   uint64 `json:"offset,omitempty" jsonschema:"the next_offset of the previous call, to continue a large patch"`
}

var errPageIsFull = errors.New("the page is full")

func (t *tools) showChange(ctx context.Context, input showChangeInput) (any, error) {
	published, err := t.store.GetChange(ctx, input.Position)
	if err != nil {
		return nil, err
	}
	var text []byte
	err = patch.VisitPatches(ctx, t.store, t.store.ListChangeDifferences(ctx, published), func(file patch.FilePatch) error {
		if text = append(text, file.Text...); len(text) > maxTextBytes && uint64(len(text)-maxTextBytes) > input.Offset {
			return errPageIsFull
		}
		return nil
	})
	if err != nil && !errors.Is(err, errPageIsFull) {
		return nil, err
	}
	result, err := getPage(text, input.Offset)
	if err != nil {
		return nil, err
	}
	result["receipt"], result["message"] = newReceiptPage(published.Receipt, 0), published.Message
	return result, nil
}
