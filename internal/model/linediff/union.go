package linediff

import (
	"slices"
	"strings"
)

// MergeUnion is MergeTexts, but writes a conflict as the whole hunk of ours and then that of theirs, without markers.
// Unlike git's union driver, it does not keep a line that one side removed.
func MergeUnion(base, ours, theirs []byte) []byte {
	ours, theirs = dropMovedLines(base, ours, theirs), dropMovedLines(base, theirs, ours)
	if result := MergeAndResolve(base, ours, theirs, keepBoth); result.ConflictCount == 0 {
		return result.Content
	}
	base, ours, theirs = dropRemovedLines(base, ours, theirs)
	return MergeAndResolve(base, ours, theirs, keepBoth).Content
}

// dropRemovedLines returns the three texts without the lines of base that either side removed, so both sides only insert lines.
func dropRemovedLines(base, ours, theirs []byte) (newBase, newOurs, newTheirs []byte) {
	baseLines := SplitLines(base)
	oursSide, theirsSide := newMergeSide(baseLines, ours), newMergeSide(baseLines, theirs)
	for _, edit := range slices.Concat(oursSide.edits, theirsSide.edits) {
		clear(baseLines[edit.OldStart:edit.OldEnd])
	}
	applyEdits := func(side *mergeSide) []byte {
		var output mergeOutput
		end := 0
		for _, edit := range side.edits {
			output.writeLines(baseLines[end:edit.OldStart])
			output.writeLines(side.lines[edit.NewStart:edit.NewEnd])
			end = edit.OldEnd
		}
		output.writeLines(baseLines[end:])
		return output.Content
	}
	return applyEdits(&mergeSide{}), applyEdits(oursSide), applyEdits(theirsSide)
}

// dropMovedLines returns content without the lines of base that it has moved as a block, and that other lacks.
// Two unions of the same hunks differ in their order, and such a move must not undo the other side's removal.
func dropMovedLines(base, content, other []byte) []byte {
	baseLines, isInOther := SplitLines(base), map[string]bool{}
	side := newMergeSide(baseLines, content)
	for _, line := range SplitLines(other) {
		isInOther[line] = true
	}
	isDropped := map[string]bool{}
	for _, edit := range side.edits {
		block := baseLines[edit.OldStart:edit.OldEnd]
		isRemoved := func(line string) bool { return !isInOther[line] }
		if edit.NewStart == edit.NewEnd && slices.ContainsFunc(block, isRemoved) &&
			strings.Contains("\n"+string(content), "\n"+strings.Join(block, "")) {
			for _, line := range block {
				isDropped[line] = isRemoved(line)
			}
		}
	}
	for _, edit := range side.edits {
		for index := edit.NewStart; index < edit.NewEnd; index++ {
			if isDropped[side.lines[index]] {
				side.lines[index] = ""
			}
		}
	}
	return []byte(strings.Join(side.lines, ""))
}
