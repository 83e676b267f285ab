package linediff

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	"github.com/cespare/xxhash/v2"
)

// maxTextsPerLine bounds the work for a line that many texts have, such as one of a licence.
const maxTextsPerLine = 64

// SimilarityIndex finds the texts that may be another one after an edit. The zero value is empty. It keeps no text.
type SimilarityIndex struct {
	sizes []int
	// postings maps the hash of a line to the texts that have it.
	postings map[uint64][]posting
}

type posting struct{ textIndex, byteCount int }

// countLineBytes maps the hash of each line to the bytes of all its occurrences.
func countLineBytes(text []byte) map[uint64]int {
	byteCounts := map[uint64]int{}
	for line := range bytes.Lines(text) {
		byteCounts[xxhash.Sum64(bytes.TrimRight(line, "\r\n"))] += len(line)
	}
	return byteCounts
}

// AddText adds text to the index.
func (s *SimilarityIndex) AddText(text []byte) {
	if s.postings == nil {
		s.postings = map[uint64][]posting{}
	}
	for hash, byteCount := range countLineBytes(text) {
		if len(s.postings[hash]) < maxTextsPerLine {
			s.postings[hash] = append(s.postings[hash], posting{len(s.sizes), byteCount})
		}
	}
	s.sizes = append(s.sizes, len(text))
}

// HasSimilarText reports whether the lines that text shares with an added one are half of the larger, which git takes for a rename.
func (s *SimilarityIndex) HasSimilarText(text []byte) bool {
	sharedBytes := map[int]int{}
	for hash, byteCount := range countLineBytes(text) {
		for _, listed := range s.postings[hash] {
			sharedBytes[listed.textIndex] += min(byteCount, listed.byteCount)
			if 2*sharedBytes[listed.textIndex] >= max(len(text), s.sizes[listed.textIndex]) {
				return true
			}
		}
	}
	return false
}

// IsDistinctive excludes lines such as "}", whose alignment in a diff is arbitrary.
func IsDistinctive(line string) bool {
	return strings.ContainsFunc(line, func(character rune) bool { return unicode.IsLetter(character) || unicode.IsDigit(character) })
}

// TraceChange compares edited with the change from older to newer. hasChange means that edited has a hunk or a new line of it.
// hasOlderLines means that edited has the lines of older in place of some hunk.
func TraceChange(older, newer, edited []byte) (hasChange, hasOlderLines bool) {
	olderLines, newerLines, editedLines := SplitLines(older), SplitLines(newer), SplitLines(edited)
	isNew := map[string]bool{}
	for _, line := range editedLines {
		isNew[line] = IsDistinctive(line)
	}
	for _, line := range olderLines {
		delete(isNew, line)
	}
	edits := ComputeEdits(olderLines, editedLines)
	for _, hunk := range ComputeEdits(olderLines, newerLines) {
		added, isRewritten := newerLines[hunk.NewStart:hunk.NewEnd], false
		for len(edits) > 0 && edits[0].OldEnd < hunk.OldStart {
			edits = edits[1:]
		}
		for _, edit := range edits {
			if edit.OldStart > hunk.OldEnd {
				break
			} else if edit.OldStart == hunk.OldStart && edit.OldEnd == hunk.OldEnd && slices.Equal(editedLines[edit.NewStart:edit.NewEnd], added) {
				return true, false
			}
			// An adjacent edit has room for the hunk's lines only if it grows.
			isRewritten = isRewritten || edit.OldStart < hunk.OldEnd && hunk.OldStart < edit.OldEnd ||
				hunk.OldStart == hunk.OldEnd && edit.NewEnd-edit.NewStart > edit.OldEnd-edit.OldStart
		}
		if slices.ContainsFunc(added, func(line string) bool { return isNew[line] }) {
			return true, false
		}
		hasOlderLines = hasOlderLines || !isRewritten
	}
	return false, hasOlderLines
}
