package mcpserver

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"regexp"
	"time"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/search"
)

const (
	// A longer line is reduced to maxExcerptBytes around its first match.
	maxExcerptBytes = 500
	// A slow search returns what it has found after maxSearchDuration, before its call times out.
	maxSearchDuration = callTimeout * 2 / 3
)

type searchFilesInput struct {
	Pattern    string           `json:"pattern" jsonschema:"an RE2 regular expression, which is matched against each line"`
	Fixed      bool             `json:"fixed,omitempty" jsonschema:"pattern is literal text"`
	IgnoreCase bool             `json:"ignore_case,omitempty"`
	Prefix     pathArgument     `json:"prefix,omitempty" jsonschema:"a directory, not a pattern; the default is the whole tree"`
	Glob       string           `json:"glob,omitempty" jsonschema:"selects paths, such as *.go, src/**/*.{c,h} or !vendor/**"`
	FilesOnly  bool             `json:"files_only,omitempty" jsonschema:"return each matching file once, without lines"`
	At         positionArgument `json:"at,omitempty" jsonschema:"a position or a tag; the default is the newest position"`
	Cursor     string           `json:"cursor,omitempty" jsonschema:"the next_cursor of the previous call, with the same other arguments"`
	Limit      uint64           `json:"limit,omitempty" jsonschema:"the most matches to return; 200 by default, at most 2000"`
}

// searchCursor has the position, so every page covers the same tree, whatever was saved meanwhile.
type searchCursor struct {
	Position uint64 `json:"p"`
	Path     []byte `json:"f"`
	Line     uint64 `json:"l"`
}

func (c searchCursor) formatText() string {
	encoded, _ := json.Marshal(c) // bytes and integers always encode
	return base64.RawURLEncoding.EncodeToString(encoded)
}

func (t *tools) openSearchCursor(ctx context.Context, input *searchFilesInput) (cursor searchCursor, err error) {
	if input.Cursor == "" {
		cursor.Position, err = t.store.ResolvePosition(ctx, string(input.At))
		return cursor, err
	}
	encoded, err := base64.RawURLEncoding.DecodeString(input.Cursor)
	if err != nil || json.Unmarshal(encoded, &cursor) != nil {
		return cursor, apierror.New(apierror.InvalidArgument, "cursor is %.64q, expected the next_cursor of the previous call", input.Cursor)
	}
	return cursor, nil
}

func (t *tools) searchFiles(ctx context.Context, input searchFilesInput) (any, error) {
	cursor, err := t.openSearchCursor(ctx, &input)
	if err != nil {
		return nil, err
	}
	query := client.SearchQuery{
		Pattern: input.Pattern, IsFixed: input.Fixed, IgnoreCase: input.IgnoreCase, Prefix: string(input.Prefix), Glob: input.Glob,
		FilesOnly: input.FilesOnly, StartAfter: string(cursor.Path), StartAfterLine: cursor.Line,
	}
	snapshot, startTime := t.store.NewSnapshot(cursor.Position), time.Now()
	result, page := map[string]any{"position": cursor.Position}, newListPage[search.JSONMatch](input.Limit, maxPageBytes-maxDetailBytes)
	for event, err := range snapshot.SearchEvents(ctx, query) {
		if err != nil {
			return nil, explainMissingPath(err, query.Prefix, listingAdvice)
		}
		form := search.NewJSONMatch(makeExcerpt(event.Match, &query))
		if event.Unreadable != nil {
			form.Unreadable = apierror.From(event.Unreadable)
		}
		if time.Since(startTime) > maxSearchDuration || !event.IsProgress && !page.addItem(form) {
			result["next_cursor"] = cursor.formatText()
			break
		}
		cursor.Path, cursor.Line = []byte(event.Path), event.Line
	}
	result["matches"] = page.items
	return result, nil
}

func makeExcerpt(match client.Match, query *client.SearchQuery) client.Match {
	if len(match.Text) > maxExcerptBytes {
		// The search has compiled the same expression.
		if bounds := regexp.MustCompile(query.FormatExpression()).FindStringIndex(match.Text); bounds != nil {
			match.Text = match.Text[search.FindCut(match.Text, max(bounds[0]-maxExcerptBytes/4, 0)):]
		}
		match.Text, match.IsTruncated = match.Text[:search.FindCut(match.Text, maxExcerptBytes)], true
	}
	return match
}
