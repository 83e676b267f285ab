package linediff

import "slices"

// MergeUnion is MergeTexts, but writes a conflict as the whole hunk of ours and then that of theirs, without markers.
// Unlike git's union driver, it does not keep a line that one side removed.
func MergeUnion(base, ours, theirs []byte) []byte {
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
