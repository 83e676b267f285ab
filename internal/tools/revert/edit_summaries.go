package revert

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// lineBytes is the shrinkage of a hunk that counts as a removed line, for files with few line breaks.
const lineBytes = 80

// editSummary describes an edit. A hunk that only replaces lines adds some, and removes none.
type editSummary struct {
	addsLines, removesLines bool
	lostWords, gainedWords  wordCounts
	lostLines, gainedLines  []uint64
}

func (e *fileEdit) halvesFile() bool { return 2*e.after.Size < e.before.Size }

func summarizeEdit(before, after []byte) (summary editSummary) {
	summary.lostWords, summary.gainedWords = compareWords(before, after)
	oldLines, newLines := linediff.SplitLines(before), linediff.SplitLines(after)
	summary.lostLines, summary.gainedLines = compareLines(oldLines, newLines)
	for _, hunk := range linediff.ComputeEdits(oldLines, newLines) {
		removed, added := oldLines[hunk.OldStart:hunk.OldEnd], newLines[hunk.NewStart:hunk.NewEnd]
		summary.addsLines = summary.addsLines || len(added) > 0
		summary.removesLines = summary.removesLines || len(removed) > len(added) ||
			len(strings.Join(removed, "")) >= len(strings.Join(added, ""))+lineBytes
	}
	return summary
}

// summarizeEdits returns a summary for each edit that may be a part of a move.
// A version that does not decode counts as empty.
func (p *Plan) summarizeEdits(ctx context.Context, store *client.Client) (map[versionKey]editSummary, error) {
	pathCounts := map[uint64]int{}
	var hasHalvedFile bool
	for _, file := range p.files {
		for _, edit := range file.edits {
			pathCounts[edit.position]++
			hasHalvedFile = hasHalvedFile || edit.halvesFile()
		}
	}
	type editSide struct {
		key             versionKey
		isAfter, isLast bool
	}
	var entries, creations []client.Entry
	var sides []editSide
	for path, file := range p.files {
		for _, edit := range file.edits {
			key, isCreation, isDeletion := versionKey{path, edit.position}, edit.before.Version == 0, edit.after.Version == 0
			if isCreation && !hasHalvedFile {
				creations = append(creations, edit.after)
				continue
			}
			if !isCreation && pathCounts[edit.position] == 1 && !edit.halvesFile() {
				continue
			}
			if !isCreation {
				entries, sides = append(entries, edit.before), append(sides, editSide{key, false, isDeletion})
			}
			if !isDeletion {
				entries, sides = append(entries, edit.after), append(sides, editSide{key, true, true})
			}
		}
	}
	summaries := map[versionKey]editSummary{}
	var before, after []byte
	addContent := func(content []byte) {
		if sides[0].isAfter {
			after = content
		} else {
			before = content
		}
		if sides[0].isLast {
			summaries[sides[0].key], before, after = summarizeEdit(before, after), nil, nil
		}
		sides = sides[1:]
	}
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(entries), func(client.Entry, error) { addContent(nil) }) {
		if err != nil {
			return nil, err
		}
		addContent(file.Content)
	}
	return summaries, summarizeCreations(ctx, store, creations, summaries)
}

// summarizeCreations adds to summaries only those lines of each of creations that its change removed from another file.
// So memory does not grow with the created bytes, and a change that removed no line needs no read.
func summarizeCreations(ctx context.Context, store *client.Client, creations []client.Entry, summaries map[versionKey]editSummary) error {
	lostLinesByPosition := map[uint64]map[uint64]bool{}
	for key, summary := range summaries {
		for _, hash := range summary.lostLines {
			if lostLinesByPosition[key.version] == nil {
				lostLinesByPosition[key.version] = map[uint64]bool{}
			}
			lostLinesByPosition[key.version][hash] = true
		}
	}
	creations = slices.DeleteFunc(creations, func(entry client.Entry) bool { return lostLinesByPosition[entry.Version] == nil })
	for file, err := range store.ReadDecodableEntries(ctx, slices.Values(creations), func(client.Entry, error) {}) {
		if err != nil {
			return err
		}
		gainedLines := selectLines(string(file.Content), lostLinesByPosition[file.Version])
		summaries[versionKey{file.Path, file.Version}] = editSummary{gainedLines: gainedLines}
	}
	return nil
}
