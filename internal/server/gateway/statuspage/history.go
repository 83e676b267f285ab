package statuspage

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"strconv"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/diff/patch"
)

// These bound what one click makes the gateway read and the browser draw.
const (
	pageChangeCount     = 15
	maxPatchedFileCount = 20
	maxPatchedFileBytes = 512 << 10
)

type changeSummary struct {
	Receipt   change.Receipt `json:"receipt"`
	Message   string         `json:"message"`
	FirstPath string         `json:"first_path"`
	FileCount int            `json:"file_count"`
	Patch     string         `json:"patch,omitempty"`
}

func summarizeChange(published *change.Published) changeSummary {
	summary := changeSummary{Receipt: published.Receipt, Message: published.Message, FileCount: len(published.Operations)}
	summary.Receipt.Conflicts = summary.Receipt.Conflicts[:min(len(summary.Receipt.Conflicts), maxPatchedFileCount)]
	if summary.FileCount > 0 {
		summary.FirstPath = published.Operations[0].Path
	}
	return summary
}

func parsePosition(text string) (uint64, error) {
	position, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, apierror.New(apierror.InvalidArgument, "position is %.32q, expected a number", text)
	}
	return position, nil
}

func (p *page) listChanges(ctx context.Context, query url.Values) (summaries []changeSummary, err error) {
	filter := reader.HistoryFilter{Agent: query.Get("agent"), Path: query.Get("path"), Prefix: query.Get("prefix"), NewestFirst: true, Limit: pageChangeCount}
	if text := query.Get("to"); text != "" {
		if filter.To, err = parsePosition(text); err != nil {
			return nil, err
		}
	}
	for published, err := range p.reader.ListHistory(ctx, filter) {
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, summarizeChange(published))
	}
	return summaries, nil
}

// describeChange compares a change with the tree just before it, also if it lost.
func (p *page) describeChange(ctx context.Context, query url.Values) (summary changeSummary, err error) {
	position, err := parsePosition(query.Get("position"))
	if err != nil {
		return summary, err
	}
	published, err := p.reader.GetChange(ctx, position)
	if err != nil {
		return summary, err
	}
	summary = summarizeChange(published)
	for index, operation := range published.Operations {
		if index == maxPatchedFileCount {
			summary.Patch += fmt.Sprintf("%d more files: run cutlog show %d\n", summary.FileCount-index, position)
			break
		}
		if operation.Kind != change.Assert {
			text, err := p.formatPatch(ctx, position, operation)
			if err != nil {
				return summary, err
			}
			summary.Patch += text
		}
	}
	return summary, nil
}

func (p *page) formatPatch(ctx context.Context, position uint64, operation change.Operation) (string, error) {
	entries, err := p.reader.StatFiles(ctx, position-1, []string{operation.Path})
	if err != nil {
		return "", err
	}
	if max(entries[0].Size, operation.Size) > maxPatchedFileBytes {
		return fmt.Sprintf("%q is too large to show here: run cutlog show %d\n", operation.Path, position), nil
	}
	var oldVersion, newVersion patch.Version
	if entries[0].Version != 0 {
		oldVersion.Mode = entries[0].Mode
		if oldVersion.Content, err = p.reader.ReadContent(ctx, entries[0]); err != nil {
			return "", err
		}
	}
	if operation.Kind == change.Put {
		file, err := p.reader.ReadChangeFile(ctx, position, operation.Path)
		if err != nil {
			return "", err
		}
		newVersion = patch.Version{Mode: cmp.Or(operation.Mode, oldVersion.Mode, change.ModeFile), Content: file.Content}
	}
	return string(patch.FormatFile(operation.Path, oldVersion, newVersion)), nil
}
