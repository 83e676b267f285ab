package revert

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// lineCounts maps a line, without its indentation and line ending, to the number of its occurrences.
type lineCounts map[string]int

func countLines(content []byte) lineCounts {
	counts := lineCounts{}
	for line := range strings.Lines(string(content)) {
		counts[strings.TrimSpace(line)]++
	}
	return counts
}

// removedText is some lines that a revert removed, none of them blank, with their counts in the file after that revert.
type removedText lineCounts

// listRemovedTexts returns the lines of each hunk that a revert from before to after removed and, separately, each line
// that after lacks. Any other single line, such as a closing brace, identifies no edit.
func listRemovedTexts(before, after []byte) (texts []removedText) {
	if linediff.IsBinary(before) || linediff.IsBinary(after) {
		return nil
	}
	beforeLines, counts := linediff.SplitLines(before), countLines(after)
	for _, hunk := range linediff.ComputeEdits(beforeLines, linediff.SplitLines(after)) {
		text := removedText{}
		for _, line := range beforeLines[hunk.OldStart:hunk.OldEnd] {
			if line = strings.TrimSpace(line); line == "" {
				continue
			}
			if text[line] = counts[line]; counts[line] == 0 {
				texts = append(texts, removedText{line: 0})
			}
		}
		if len(text) > 0 {
			texts = append(texts, text)
		}
	}
	return texts
}

// isRepeatedIn reports whether counts has more of each line than the revert left.
func (t removedText) isRepeatedIn(counts lineCounts) bool {
	for line, count := range t {
		if counts[line] <= count {
			return false
		}
	}
	return true
}

// hasRepeatedText reports whether the result of file has one of File.repeatedTexts.
func (p *Plan) hasRepeatedText(ctx context.Context, file *File) (isFound bool, _ error) {
	if len(file.repeatedTexts) == 0 || !file.result.isRegular() {
		return false, nil
	}
	for result, err := range loadResults(ctx, p.store, []*File{file}) {
		if err != nil && !apierror.IsUnreadable(err) {
			return false, err
		}
		counts := countLines(result.content)
		isFound = slices.ContainsFunc(file.repeatedTexts, func(text removedText) bool { return text.isRepeatedIn(counts) })
	}
	return isFound, nil
}

// findRepeatedTexts gives ReasonRepeated to those of files that would otherwise count as reverted.
func (p *Plan) findRepeatedTexts(ctx context.Context, files []*File) error {
	return runInParallel(ctx, files, func(ctx context.Context, file *File) error {
		isFound, err := p.hasRepeatedText(ctx, file)
		if isFound && file.Conflict == "" {
			file.Conflict = ReasonRepeated
		}
		return err
	})
}
