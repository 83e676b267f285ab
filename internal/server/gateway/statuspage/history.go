package statuspage

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"strconv"
	"strings"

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
	maxPatchLineCount   = 5000
)

type changeSummary struct {
	Receipt   change.Receipt `json:"receipt"`
	Message   string         `json:"message"`
	FirstPath string         `json:"first_path"`
	FileCount int            `json:"file_count"`
	// ConflictCount includes those that Receipt omits.
	ConflictCount int    `json:"conflict_count"`
	Patch         string `json:"patch,omitempty"`
}

func summarizeChange(published *change.Published) changeSummary {
	summary := changeSummary{Receipt: published.Receipt, Message: published.Message, FileCount: len(published.Operations)}
	summary.ConflictCount = len(published.Conflicts)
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
	filter := reader.HistoryFilter{
		Agent: query.Get("agent"), Path: query.Get("path"), Prefix: query.Get("prefix"), NewestFirst: true, Limit: pageChangeCount,
	}
	if text := query.Get("to"); text != "" {
		if filter.To, err = parsePosition(text); err != nil || filter.To == 0 {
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
	summary.Patch, err = p.formatPatch(ctx, published)
	return summary, err
}

// formatPatch returns the patch of `cutlog show`, without the files beyond the page's limits.
func (p *page) formatPatch(ctx context.Context, published *change.Published) (string, error) {
	var text, omissions strings.Builder
	listShown := func(yield func(change.Difference, error) bool) {
		fileCount := 0
		for difference, err := range p.reader.ListChangeDifferences(ctx, published) {
			switch fileCount++; {
			case fileCount > maxPatchedFileCount:
				fmt.Fprintf(&omissions, "The change has more files: run cutlog show %d\n", published.Position)
				return
			case err == nil && (isTooLarge(difference.Old) || isTooLarge(difference.New)):
				fmt.Fprintf(&omissions, "%q is too large to show here: run cutlog show %d\n", difference.Path, published.Position)
			case !yield(difference, err):
				return
			}
		}
	}
	lineCount := 0
	err := patch.VisitPatches(ctx, p.reader, listShown, func(file patch.FilePatch) error {
		for line := range bytes.Lines(file.Text) {
			if lineCount++; lineCount <= maxPatchLineCount {
				text.Write(line)
			}
		}
		return nil
	})
	if lineCount > maxPatchLineCount {
		fmt.Fprintf(&text, "The patch has %d more lines: run cutlog show %d\n", lineCount-maxPatchLineCount, published.Position)
	}
	return text.String() + omissions.String(), err
}

func isTooLarge(entry *change.Entry) bool { return entry != nil && entry.Size > maxPatchedFileBytes }
