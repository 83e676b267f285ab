// Package linediff compares and merges text by lines.
package linediff

import (
	"bytes"
	"context"
	"slices"
	"strings"
)

const (
	// binaryProbeBytes is how far git looks for a NUL byte.
	binaryProbeBytes = 8000
	// maxSearchCost bounds the edit distance that one bisection explores. Beyond
	// it the result is still correct, but no longer minimal.
	maxSearchCost = 1024
	// A search takes time in proportion to its cost for each line that it passes. So after
	// maxExhaustedCount searches have reached their bound, the texts are unrelated enough for reducedSearchCost.
	maxExhaustedCount = 64
	reducedSearchCost = 16
)

// Edit replaces the old lines [OldStart, OldEnd) by the new lines [NewStart, NewEnd).
type Edit struct {
	OldStart, OldEnd, NewStart, NewEnd int
}

// IsBinary reports whether git would treat content as binary.
func IsBinary(content []byte) bool {
	return bytes.IndexByte(content[:min(len(content), binaryProbeBytes)], 0) >= 0
}

// SplitLines returns the lines of content with their terminators.
func SplitLines(content []byte) []string {
	return slices.AppendSeq(make([]string, 0, bytes.Count(content, []byte{'\n'})+1), strings.Lines(string(content)))
}

// ComputeEdits returns the edits from oldLines to newLines, in order, with at
// least one common line between two edits.
func ComputeEdits(oldLines, newLines []string) []Edit {
	edits, _ := ComputeEditsContext(context.Background(), oldLines, newLines) // fails only when its context ends
	return edits
}

// ComputeEditsContext is ComputeEdits, but stops with the error of ctx when that ends.
func ComputeEditsContext(ctx context.Context, oldLines, newLines []string) ([]Edit, error) {
	oldSide, newSide := side{oldLines, make([]bool, len(oldLines))}, side{newLines, make([]bool, len(newLines))}
	// Most edits are small, so only the lines between the common start and the common end are hashed.
	start, oldEnd, newEnd := 0, len(oldLines), len(newLines)
	for ; start < min(oldEnd, newEnd) && oldLines[start] == newLines[start]; start++ {
		oldSide.isCommon[start], newSide.isCommon[start] = true, true
	}
	for ; start < min(oldEnd, newEnd) && oldLines[oldEnd-1] == newLines[newEnd-1]; oldEnd, newEnd = oldEnd-1, newEnd-1 {
		oldSide.isCommon[oldEnd-1], newSide.isCommon[newEnd-1] = true, true
	}
	lineIDs := make(map[string]int, oldEnd-start)
	oldIDs, newIDs := assignIDs(oldLines[start:oldEnd], lineIDs), assignIDs(newLines[start:newEnd], lineIDs)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	search := bisection{
		old: selectShared(oldIDs, newIDs, len(lineIDs), oldSide.isCommon[start:]),
		new: selectShared(newIDs, oldIDs, len(lineIDs), newSide.isCommon[start:]),
	}
	search.markCommonLines(ctx, 0, len(search.old.ids), 0, len(search.new.ids))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	oldSide.slideChanges(newSide)
	newSide.slideChanges(oldSide)

	var edits []Edit
	for oldIndex, newIndex := 0, 0; oldIndex < len(oldLines) || newIndex < len(newLines); oldIndex, newIndex = oldIndex+1, newIndex+1 {
		edit := Edit{oldIndex, oldSide.skipChanged(oldIndex), newIndex, newSide.skipChanged(newIndex)}
		if edit.OldEnd > oldIndex || edit.NewEnd > newIndex {
			edits = append(edits, edit)
		}
		oldIndex, newIndex = edit.OldEnd, edit.NewEnd
	}
	return edits, nil
}

// assignIDs returns each distinct line as an integer.
func assignIDs(lines []string, lineIDs map[string]int) []int {
	ids := make([]int, len(lines))
	for index, line := range lines {
		id, isKnown := lineIDs[line]
		if !isKnown {
			id = len(lineIDs)
			lineIDs[line] = id
		}
		ids[index] = id
	}
	return ids
}

// subsequence is some of a text's lines. sourceIndexes are their indexes in isCommon.
type subsequence struct {
	isCommon           []bool
	ids, sourceIndexes []int
}

// selectShared drops the lines that otherIDs lacks: they cannot be common, and would only lengthen the search.
func selectShared(ids, otherIDs []int, idCount int, isCommon []bool) subsequence {
	isInOther := make([]bool, idCount)
	for _, id := range otherIDs {
		isInOther[id] = true
	}
	shared := subsequence{isCommon, make([]int, 0, len(ids)), make([]int, 0, len(ids))}
	for index, id := range ids {
		if isInOther[id] {
			shared.ids, shared.sourceIndexes = append(shared.ids, id), append(shared.sourceIndexes, index)
		}
	}
	return shared
}

// side is one text.
type side struct {
	lines    []string
	isCommon []bool
}

func (s side) skipChanged(index int) int {
	for index < len(s.lines) && !s.isCommon[index] {
		index++
	}
	return index
}

// slideChanges gives each run of changed lines a canonical offset, where repeated lines allow several, after joining it with the
// runs that it can reach. As in git, that is the last offset at which it faces a change of other, or else the last of all. So a
// replaced line is one edit, and the same edit in two texts has the same offset.
func (s side) slideChanges(other side) {
	// otherChangesAfter[count] means that a changed line of other follows its first count common lines.
	otherChangesAfter, commonCount := make([]bool, len(other.lines)+1), 0
	for _, isCommon := range other.isCommon {
		if isCommon {
			commonCount++
		} else {
			otherChangesAfter[commonCount] = true
		}
	}
	commonCount = 0
	for start := 0; start < len(s.lines); start, commonCount = start+1, commonCount+1 {
		end := s.skipChanged(start)
		if end == start {
			continue
		}
		slideUp := func() {
			start, end, commonCount = start-1, end-1, commonCount-1
			s.isCommon[start], s.isCommon[end] = false, true
		}
		alignedEnd := 0
		for length := 0; length != end-start; {
			for start > 0 && s.lines[start-1] == s.lines[end-1] {
				for slideUp(); start > 0 && !s.isCommon[start-1]; {
					start--
				}
			}
			for length, alignedEnd = end-start, 0; ; start, commonCount = start+1, commonCount+1 {
				if otherChangesAfter[commonCount] {
					alignedEnd = end
				}
				if end == len(s.lines) || s.lines[start] != s.lines[end] {
					break
				}
				s.isCommon[start], s.isCommon[end] = true, false
				end = s.skipChanged(end)
			}
		}
		for alignedEnd != 0 && end > alignedEnd {
			slideUp()
		}
		start = end
	}
}

// bisection is the linear-space form of Myers' O(ND) algorithm.
type bisection struct {
	old, new       subsequence
	exhaustedCount int
}

func (b *bisection) markPair(oldIndex, newIndex int) {
	b.old.isCommon[b.old.sourceIndexes[oldIndex]] = true
	b.new.isCommon[b.new.sourceIndexes[newIndex]] = true
}

func (b *bisection) markCommonLines(ctx context.Context, oldStart, oldEnd, newStart, newEnd int) {
	for ctx.Err() == nil {
		for ; oldStart < oldEnd && newStart < newEnd && b.old.ids[oldStart] == b.new.ids[newStart]; oldStart, newStart = oldStart+1, newStart+1 {
			b.markPair(oldStart, newStart)
		}
		for ; oldStart < oldEnd && newStart < newEnd && b.old.ids[oldEnd-1] == b.new.ids[newEnd-1]; oldEnd, newEnd = oldEnd-1, newEnd-1 {
			b.markPair(oldEnd-1, newEnd-1)
		}
		if oldStart == oldEnd || newStart == newEnd {
			return
		}
		oldCount, newCount := b.findSplit(b.old.ids[oldStart:oldEnd], b.new.ids[newStart:newEnd])
		b.markCommonLines(ctx, oldStart, oldStart+oldCount, newStart, newStart+newCount)
		oldStart, newStart = oldStart+oldCount, newStart+newCount
	}
}

// frontier holds, for each diagonal (old count minus new count), the highest
// old count that a search from one end has reached, or -1.
type frontier struct {
	reach      []int
	isBackward bool
}

// newFrontier has the diagonals through maxCost.
func newFrontier(maxCost int, isBackward bool) frontier {
	created := frontier{slices.Repeat([]int{-1}, 2*maxCost+1), isBackward}
	created.reach[maxCost] = 0
	return created
}

// widen adds diagonals if f lacks those of cost. Most searches end at a small fraction of their bound.
func (f *frontier) widen(cost int) {
	if len(f.reach)/2 < cost {
		wider := newFrontier(4*cost, f.isBackward)
		copy(wider.reach[4*cost-len(f.reach)/2:], f.reach)
		*f = wider
	}
}

func (f frontier) getReach(diagonal int) int {
	if index := diagonal + len(f.reach)/2; index >= 0 && index < len(f.reach) {
		return f.reach[index]
	}
	return -1
}

// advanceDiagonal spends one more edit to reach diagonal, and follows the common lines there.
func (f frontier) advanceDiagonal(diagonal int, oldIDs, newIDs []int) int {
	oldCount := f.getReach(diagonal)
	if beforeDeletion := f.getReach(diagonal - 1); beforeDeletion >= 0 && beforeDeletion < len(oldIDs) {
		oldCount = max(oldCount, beforeDeletion+1)
	}
	if beforeInsertion := f.getReach(diagonal + 1); beforeInsertion-diagonal <= len(newIDs) {
		oldCount = max(oldCount, beforeInsertion)
	}
	for ; oldCount >= 0 && oldCount < len(oldIDs) && oldCount-diagonal < len(newIDs); oldCount++ {
		oldIndex, newIndex := oldCount, oldCount-diagonal
		if f.isBackward {
			oldIndex, newIndex = len(oldIDs)-1-oldIndex, len(newIDs)-1-newIndex
		}
		if oldIDs[oldIndex] != newIDs[newIndex] {
			break
		}
	}
	f.reach[diagonal+len(f.reach)/2] = oldCount
	return oldCount
}

// findSplit returns an interior point of a shortest edit path or, past maxSearchCost,
// the furthest point reached. The inputs differ in their first and in their last elements.
func (b *bisection) findSplit(oldIDs, newIDs []int) (oldCount, newCount int) {
	maxCost := min(maxSearchCost, (len(oldIDs)+len(newIDs)+1)/2)
	if b.exhaustedCount >= maxExhaustedCount {
		maxCost = min(maxCost, reducedSearchCost)
	}
	initialCost := min(maxCost, reducedSearchCost)
	forward, backward := newFrontier(initialCost, false), newFrontier(initialCost, true)
	lengthDifference := len(oldIDs) - len(newIDs)
	for cost := 1; cost <= maxCost; cost++ {
		forward.widen(cost)
		backward.widen(cost)
		for diagonal := -cost; diagonal <= cost; diagonal += 2 {
			reach := forward.advanceDiagonal(diagonal, oldIDs, newIDs)
			if reach < 0 {
				continue
			}
			if opposite := backward.getReach(lengthDifference - diagonal); opposite >= 0 && reach+opposite >= len(oldIDs) {
				return reach, reach - diagonal
			}
			if 2*reach-diagonal > oldCount+newCount {
				oldCount, newCount = reach, reach-diagonal
			}
		}
		for diagonal := -cost; diagonal <= cost; diagonal += 2 {
			reach := backward.advanceDiagonal(diagonal, oldIDs, newIDs)
			if opposite := forward.getReach(lengthDifference - diagonal); reach >= 0 && opposite >= 0 && reach+opposite >= len(oldIDs) {
				return len(oldIDs) - reach, len(newIDs) - (reach - diagonal)
			}
		}
	}
	b.exhaustedCount++
	return oldCount, newCount
}
