package filemerge

import (
	"bytes"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// Repetition says how much of an edit another version of the file has.
type Repetition uint8

// The repetitions, in ascending order.
const (
	NotRepeated Repetition = iota
	// PartlyRepeated means that an overlapping or adjacent edit adds one of the same lines, or shortens the same deleted range.
	PartlyRepeated
	Repeated
)

// FindRepeatedEdits returns, for each edit from base to edited, how much of it the edits from base to other have.
// The first edit is that of the mode, which includes creation and deletion. The others are hunks, or the whole content if it is no text.
// The length of the result depends only on base and edited.
func FindRepeatedEdits(base, edited, other File) []Repetition {
	repetitions := []Repetition{NotRepeated}
	if edited.Mode != base.Mode && other.Mode == edited.Mode {
		repetitions[0] = Repeated
	}
	if !base.isText() || !edited.isText() {
		if edited.Mode != 0 && other.Mode != 0 && !bytes.Equal(edited.Content, base.Content) && bytes.Equal(other.Content, edited.Content) {
			return append(repetitions, Repeated)
		}
		return append(repetitions, NotRepeated)
	}
	baseLines, editedLines := linediff.SplitLines(base.Content), linediff.SplitLines(edited.Content)
	otherLines := baseLines
	if other.isRegular() {
		otherLines = linediff.SplitLines(other.Content)
	}
	otherEdits := linediff.ComputeEdits(baseLines, otherLines)
	for _, edit := range linediff.ComputeEdits(baseLines, editedLines) {
		for len(otherEdits) > 0 && otherEdits[0].OldEnd < edit.OldStart {
			otherEdits = otherEdits[1:]
		}
		repetition := NotRepeated
		for _, otherEdit := range otherEdits {
			if otherEdit.OldStart > edit.OldEnd {
				break
			}
			added, otherAdded := editedLines[edit.NewStart:edit.NewEnd], otherLines[otherEdit.NewStart:otherEdit.NewEnd]
			repetition = max(repetition, compareEdits(edit, otherEdit, added, otherAdded))
		}
		repetitions = append(repetitions, repetition)
	}
	return repetitions
}

func (f File) isText() bool { return f.isRegular() && !linediff.IsBinary(f.Content) }

// compareEdits takes two edits that overlap or touch, and the lines that each adds.
func compareEdits(edit, other linediff.Edit, added, otherAdded []string) Repetition {
	if edit.OldStart == other.OldStart && edit.OldEnd == other.OldEnd && slices.Equal(added, otherAdded) {
		return Repeated
	}
	isAdded := map[string]bool{}
	for _, line := range added {
		isAdded[line] = true
	}
	overlaps := max(edit.OldStart, other.OldStart) < min(edit.OldEnd, other.OldEnd)
	if len(added) == 0 && overlaps && len(otherAdded) < other.OldEnd-other.OldStart ||
		slices.ContainsFunc(otherAdded, func(line string) bool { return isAdded[line] }) {
		return PartlyRepeated
	}
	return NotRepeated
}
