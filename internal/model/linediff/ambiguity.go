package linediff

import (
	"strings"
)

// joinAmbiguousEdits sets joinedEnds of both sides. If both add the same new line, with only repeated lines between the two edits,
// that may be one insertion which their diffs aligned differently. Such edits form one region, so the line is not silently doubled.
func joinAmbiguousEdits(baseLines []string, ours, theirs *mergeSide) {
	isShared := findSharedInsertions(ours, theirs)
	if len(isShared) == 0 {
		return
	}
	counts := make(map[string]int, len(baseLines))
	for _, line := range baseLines {
		counts[line]++
	}
	// uniqueCounts[index] counts the lines before index that occur once.
	uniqueCounts := make([]int, len(baseLines)+1)
	for index, line := range baseLines {
		if uniqueCounts[index+1] = uniqueCounts[index]; counts[line] == 1 {
			uniqueCounts[index+1]++
		}
	}
	for _, sides := range [][2]*mergeSide{{ours, theirs}, {theirs, ours}} {
		earlier, later := sides[0], sides[1]
		earlier.joinedEnds = map[int]int{}
		lastEdits, remaining := map[string]Edit{}, earlier.edits
		for _, edit := range later.edits {
			for ; len(remaining) > 0 && remaining[0].OldEnd <= edit.OldStart; remaining = remaining[1:] {
				for _, line := range earlier.getAddedLines(remaining[0]) {
					if isShared[line] && counts[line] == 0 {
						lastEdits[line] = remaining[0]
					}
				}
			}
			for _, line := range later.getAddedLines(edit) {
				if previous, isAdded := lastEdits[line]; isAdded && uniqueCounts[previous.OldEnd] == uniqueCounts[edit.OldStart] {
					earlier.joinedEnds[previous.OldStart] = edit.OldStart
				}
			}
		}
	}
}

func (s *mergeSide) getAddedLines(edit Edit) []string { return s.lines[edit.NewStart:edit.NewEnd] }

// findSharedInsertions returns the lines, other than blank ones, that both sides add.
func findSharedInsertions(ours, theirs *mergeSide) map[string]bool {
	isAdded, isShared := map[string]bool{}, map[string]bool{}
	for _, edit := range ours.edits {
		for _, line := range ours.getAddedLines(edit) {
			isAdded[line] = true
		}
	}
	for _, edit := range theirs.edits {
		for _, line := range theirs.getAddedLines(edit) {
			if isAdded[line] && strings.TrimSpace(line) != "" {
				isShared[line] = true
			}
		}
	}
	return isShared
}
