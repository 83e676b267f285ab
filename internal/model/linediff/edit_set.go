package linediff

import "slices"

// EditSet is a subset of the edits from a base text to an edited one.
type EditSet struct {
	baseLines, editedLines []string
	edits                  []Edit
}

// FindMissingEdits returns the edits from base to edited in whose region other equals base.
// A merge of edited and other applies exactly these to other without a conflict.
func FindMissingEdits(base, edited, other []byte) EditSet {
	set, otherLines := EditSet{baseLines: SplitLines(base), editedLines: SplitLines(edited)}, SplitLines(other)
	// Two diffs can align repeated or moved lines differently, so an edit must also show between edited and other.
	fromBase, fromEdited := ComputeEdits(set.baseLines, otherLines), ComputeEdits(set.editedLines, otherLines)
	set.edits = slices.DeleteFunc(ComputeEdits(set.baseLines, set.editedLines), func(edit Edit) bool {
		return touchesRange(fromBase, edit.OldStart, edit.OldEnd) || !touchesRange(fromEdited, edit.NewStart, edit.NewEnd)
	})
	if set.IsEmpty() {
		return set
	}
	// If other has the edits at another alignment, applying them repeats them, which takes it no closer to edited.
	if countEditedLines(ComputeEdits(set.editedLines, set.applyEdits(otherLines, fromBase))) >= countEditedLines(fromEdited) {
		set.edits = set.selectUnalignableEdits(otherLines)
	}
	return set
}

// selectUnalignableEdits returns the edits that otherLines lacks at any alignment:
// they add a line that it has nowhere, or delete one that the edited text has nowhere.
func (s EditSet) selectUnalignableEdits(otherLines []string) []Edit {
	isAbsentFrom := func(lines []string) func(string) bool {
		isPresent := make(map[string]bool, len(lines))
		for _, line := range lines {
			isPresent[line] = true
		}
		return func(line string) bool { return !isPresent[line] }
	}
	isAbsentFromOther, isAbsentFromEdited := isAbsentFrom(otherLines), isAbsentFrom(s.editedLines)
	return slices.DeleteFunc(s.edits, func(edit Edit) bool {
		return !slices.ContainsFunc(s.editedLines[edit.NewStart:edit.NewEnd], isAbsentFromOther) &&
			!slices.ContainsFunc(s.baseLines[edit.OldStart:edit.OldEnd], isAbsentFromEdited)
	})
}

// applyEdits returns lines with the edits of s. fromBase turns the base into lines, and touches none of those edits.
func (s EditSet) applyEdits(lines []string, fromBase []Edit) (merged []string) {
	copiedCount := 0
	for _, edit := range s.edits {
		offset := 0
		if index := findFirstEdit(fromBase, edit.OldStart); index > 0 {
			offset = fromBase[index-1].NewEnd - fromBase[index-1].OldEnd
		}
		merged = append(append(merged, lines[copiedCount:edit.OldStart+offset]...), s.editedLines[edit.NewStart:edit.NewEnd]...)
		copiedCount = edit.OldEnd + offset
	}
	return append(merged, lines[copiedCount:]...)
}

func countEditedLines(edits []Edit) (lineCount int) {
	for _, edit := range edits {
		lineCount += edit.OldEnd - edit.OldStart + edit.NewEnd - edit.NewStart
	}
	return lineCount
}

// findFirstEdit returns the index of the first of edits whose old lines end at or after lineIndex.
func findFirstEdit(edits []Edit, lineIndex int) int {
	index, _ := slices.BinarySearchFunc(edits, lineIndex, func(edit Edit, lineIndex int) int { return edit.OldEnd - lineIndex })
	return index
}

// touchesRange reports whether one of edits overlaps or adjoins the old lines [start, end).
func touchesRange(edits []Edit, start, end int) bool {
	index := findFirstEdit(edits, start)
	return index < len(edits) && edits[index].OldStart <= end
}

// IsEmpty is true for the zero EditSet too.
func (s EditSet) IsEmpty() bool { return len(s.edits) == 0 }

// SelectContained returns the edits that content has, alone or within a larger edit of the base.
func (s EditSet) SelectContained(content []byte) EditSet {
	if s.IsEmpty() {
		return s
	}
	lines := SplitLines(content)
	contentEdits := ComputeEdits(s.baseLines, lines)
	s.edits = slices.DeleteFunc(slices.Clone(s.edits), func(edit Edit) bool {
		index := findFirstEdit(contentEdits, edit.OldEnd)
		if index == len(contentEdits) || contentEdits[index].OldStart > edit.OldStart {
			return true
		}
		outer := contentEdits[index]
		return !containsSequence(lines[outer.NewStart:outer.NewEnd], s.editedLines[edit.NewStart:edit.NewEnd])
	})
	return s
}

func containsSequence(lines, sequence []string) bool {
	for start := 0; start+len(sequence) <= len(lines); start++ {
		if slices.Equal(lines[start:start+len(sequence)], sequence) {
			return true
		}
	}
	return false
}
