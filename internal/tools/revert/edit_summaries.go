package revert

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/diff/linediff"
)

// lineBytes is the shrinkage of a hunk that counts as a removed line, for files with few line breaks.
const lineBytes = 80

// editSummary describes the hunks of an edit of an existing file. A hunk that only replaces lines adds some, and removes none.
type editSummary struct {
	addsLines, removesLines bool
}

func (e *fileEdit) halvesFile() bool { return 2*e.after.Size < e.before.Size }

func summarizeEdit(before, after []byte) (summary editSummary) {
	oldLines, newLines := linediff.SplitLines(before), linediff.SplitLines(after)
	for _, hunk := range linediff.ComputeEdits(oldLines, newLines) {
		removed, added := oldLines[hunk.OldStart:hunk.OldEnd], newLines[hunk.NewStart:hunk.NewEnd]
		summary.addsLines = summary.addsLines || len(added) > 0
		summary.removesLines = summary.removesLines || len(removed) > len(added) ||
			len(strings.Join(removed, "")) >= len(strings.Join(added, ""))+lineBytes
	}
	return summary
}

// summarizeEdits returns a summary for each edit of an existing file that may be a part of a move.
// A version that does not decode counts as empty.
func (p *Plan) summarizeEdits(ctx context.Context, store *client.Client) (map[versionKey]editSummary, error) {
	pathCounts := map[uint64]int{}
	for _, file := range p.files {
		for _, edit := range file.edits {
			pathCounts[edit.position]++
		}
	}
	var entries []client.Entry
	for _, file := range p.files {
		for _, edit := range file.edits {
			if (pathCounts[edit.position] > 1 || edit.halvesFile()) && edit.before.Version != 0 && edit.after.Version != 0 {
				entries = append(entries, edit.before, edit.after)
			}
		}
	}
	summaries := map[versionKey]editSummary{}
	var previous []byte
	var index int
	addContent := func(content []byte) {
		if index%2 == 1 {
			summaries[versionKey{entries[index].Path, entries[index].Version}] = summarizeEdit(previous, content)
		}
		previous, index = content, index+1
	}
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(client.Entry, error) { addContent(nil) }) {
		if err != nil {
			return nil, err
		}
		addContent(file.Content)
	}
	return summaries, nil
}
