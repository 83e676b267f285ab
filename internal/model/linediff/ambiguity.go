package linediff

import (
	"sort"
	"strings"
	"sync"
)

// joinAmbiguousEdits sets joinedEnds of both sides. If both add the same line, with only repeated lines between the two edits,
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
		getEdits := sync.OnceValue(func() []Edit { return ComputeEdits(earlier.lines, later.lines) })
		lastEdits, remaining := map[string]Edit{}, earlier.edits
		for _, edit := range later.edits {
			for ; len(remaining) > 0 && remaining[0].OldEnd <= edit.OldStart; remaining = remaining[1:] {
				for _, line := range earlier.getAddedLines(remaining[0]) {
					if isShared[line] {
						lastEdits[line] = remaining[0]
					}
				}
			}
			for offset, line := range later.getAddedLines(edit) {
				previous, isAdded := lastEdits[line]
				if !isAdded || uniqueCounts[previous.OldEnd] != uniqueCounts[edit.OldStart] {
					continue
				}
				// A line that the base has is often added twice by chance, so a diff of the two sides must pair its copies.
				if counts[line] == 0 || isWithin(findOldIndex(getEdits(), edit.NewStart+offset), previous) {
					earlier.joinedEnds[previous.OldStart] = edit.OldStart
				}
			}
		}
	}
}

func isWithin(newIndex int, edit Edit) bool {
	return edit.NewStart <= newIndex && newIndex < edit.NewEnd
}

// findOldIndex returns the index that a line had before edits, or -1 if they add it.
func findOldIndex(edits []Edit, newIndex int) int {
	count := sort.Search(len(edits), func(index int) bool { return edits[index].NewStart > newIndex })
	if count == 0 {
		return newIndex
	} else if last := edits[count-1]; newIndex >= last.NewEnd {
		return newIndex - last.NewEnd + last.OldEnd
	}
	return -1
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
