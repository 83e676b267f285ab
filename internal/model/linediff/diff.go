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
	lineIDs := make(map[string]int, len(oldLines))
	oldSide, newSide := newSide(oldLines, lineIDs), newSide(newLines, lineIDs)
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	search := bisection{old: oldSide.selectShared(newSide, len(lineIDs)), new: newSide.selectShared(oldSide, len(lineIDs))}
	search.markCommonLines(ctx, 0, len(search.old.ids), 0, len(search.new.ids))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	oldSide.slideChangesDown()
	newSide.slideChangesDown()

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

// side is one text, with each distinct line as an integer.
type side struct {
	ids      []int
	isCommon []bool
}

func newSide(lines []string, lineIDs map[string]int) side {
	ids := make([]int, len(lines))
	for index, line := range lines {
		id, isKnown := lineIDs[line]
		if !isKnown {
			id = len(lineIDs)
			lineIDs[line] = id
		}
		ids[index] = id
	}
	return side{ids, make([]bool, len(lines))}
}

// selectShared drops the lines that other lacks: they cannot be common, and would only lengthen the search.
func (s side) selectShared(other side, idCount int) subsequence {
	isInOther := make([]bool, idCount)
	for _, id := range other.ids {
		isInOther[id] = true
	}
	shared := subsequence{s, make([]int, 0, len(s.ids)), make([]int, 0, len(s.ids))}
	for index, id := range s.ids {
		if isInOther[id] {
			shared.ids, shared.sourceIndexes = append(shared.ids, id), append(shared.sourceIndexes, index)
		}
	}
	return shared
}

func (s side) skipChanged(index int) int {
	for index < len(s.ids) && !s.isCommon[index] {
		index++
	}
	return index
}

// slideChangesDown moves each run of changed lines to its last equivalent offset,
// after joining it with the runs that it can reach. The same edit in two
// texts then has the same offset, so that a merge applies it once.
func (s side) slideChangesDown() {
	for start := 0; start < len(s.ids); start++ {
		end := s.skipChanged(start)
		if end == start {
			continue
		}
		for start > 0 && s.ids[start-1] == s.ids[end-1] {
			start, end = start-1, end-1
			s.isCommon[start], s.isCommon[end] = false, true
			for start > 0 && !s.isCommon[start-1] {
				start--
			}
		}
		for ; end < len(s.ids) && s.ids[start] == s.ids[end]; start++ {
			s.isCommon[start], s.isCommon[end] = true, false
			end = s.skipChanged(end)
		}
		start = end
	}
}

type subsequence struct {
	source        side
	ids           []int
	sourceIndexes []int
}

// bisection is the linear-space form of Myers' O(ND) algorithm.
type bisection struct {
	old, new       subsequence
	exhaustedCount int
}

func (b *bisection) markPair(oldIndex, newIndex int) {
	b.old.source.isCommon[b.old.sourceIndexes[oldIndex]] = true
	b.new.source.isCommon[b.new.sourceIndexes[newIndex]] = true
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

func newFrontier(maxCost int, isBackward bool) frontier {
	created := frontier{slices.Repeat([]int{-1}, 2*maxCost+1), isBackward}
	created.reach[maxCost] = 0
	return created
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
	forward, backward := newFrontier(maxCost, false), newFrontier(maxCost, true)
	lengthDifference := len(oldIDs) - len(newIDs)
	for cost := 1; cost <= maxCost; cost++ {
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
