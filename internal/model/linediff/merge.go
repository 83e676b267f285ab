package linediff

import (
	"bytes"
	"slices"
	"strings"
)

const (
	oursMarker      = "<<<<<<< "
	separatorMarker = "======="
	theirsMarker    = ">>>>>>> "
)

// mergeSide is one descendant of the base, consumed edit by edit.
type mergeSide struct {
	lines []string
	edits []Edit
	// lineOffset converts a base index to an index in lines, after the consumed edits.
	lineOffset int
	// joinedEnds maps the OldStart of an edit to a base index that its region must reach.
	joinedEnds map[int]int
}

func newMergeSide(baseLines []string, content []byte) *mergeSide {
	lines := SplitLines(content)
	return &mergeSide{lines: lines, edits: ComputeEdits(baseLines, lines)}
}

func (s *mergeSide) getNextStart(baseLength int) int {
	if len(s.edits) == 0 {
		return baseLength
	}
	return s.edits[0].OldStart
}

// consumeEdit consumes the next edit if it starts at or before *end, and extends *end over it.
func (s *mergeSide) consumeEdit(end *int) bool {
	if len(s.edits) == 0 || s.edits[0].OldStart > *end {
		return false
	}
	edit := s.edits[0]
	*end, s.lineOffset, s.edits = max(*end, edit.OldEnd, s.joinedEnds[edit.OldStart]), edit.NewEnd-edit.OldEnd, s.edits[1:]
	return true
}

// Resolution says what a merge writes for a conflict.
type Resolution uint8

// The resolutions. KeepOurs and KeepTheirs are like git's options of those names.
const (
	_ Resolution = iota // markers
	keepBoth
	KeepOurs
	KeepTheirs
)

// Result is the outcome of a merge.
type Result struct {
	Content       []byte
	ConflictCount int
	// CommonDeletionCount is the number of regions in which both sides removed or replaced lines in the same way.
	CommonDeletionCount int
}

// MergeTexts combines the edits from base to ours and from base to theirs. As in git,
// different edits that overlap or touch conflict, and appear between markers with the two labels.
func MergeTexts(base, ours, theirs []byte, oursLabel, theirsLabel string) (merged []byte, conflictCount int) {
	result := mergeTexts(base, ours, theirs, mergeOutput{oursLabel: oursLabel, theirsLabel: theirsLabel})
	return result.Content, result.ConflictCount
}

// MergeAndResolve is MergeTexts, but settles each conflict by resolution. It still counts them.
func MergeAndResolve(base, ours, theirs []byte, resolution Resolution) Result {
	return mergeTexts(base, ours, theirs, mergeOutput{resolution: resolution})
}

// MarkDifferences returns the lines that ours and theirs share, with each difference as a conflict between markers.
func MarkDifferences(ours, theirs []byte, oursLabel, theirsLabel string) []byte {
	output := mergeOutput{oursLabel: oursLabel, theirsLabel: theirsLabel, newline: detectNewline(ours)}
	oursLines, theirsLines, end := SplitLines(ours), SplitLines(theirs), 0
	for _, edit := range ComputeEdits(oursLines, theirsLines) {
		output.writeLines(oursLines[end:edit.OldStart])
		output.writeConflict(oursLines[edit.OldStart:edit.OldEnd], theirsLines[edit.NewStart:edit.NewEnd])
		end = edit.OldEnd
	}
	output.writeLines(oursLines[end:])
	return output.Content
}

func mergeTexts(base, ours, theirs []byte, output mergeOutput) Result {
	baseLines := SplitLines(base)
	oursSide, theirsSide := newMergeSide(baseLines, ours), newMergeSide(baseLines, theirs)
	if output.resolution != keepBoth { // a union would repeat the lines between the edits
		joinAmbiguousEdits(baseLines, oursSide, theirsSide)
	}
	output.newline, output.Content = detectNewline(ours), make([]byte, 0, max(len(ours), len(theirs)))
	end := 0
	for len(oursSide.edits)+len(theirsSide.edits) > 0 {
		start := min(oursSide.getNextStart(len(baseLines)), theirsSide.getNextStart(len(baseLines)))
		output.writeLines(baseLines[end:start])
		oursStart, theirsStart := start+oursSide.lineOffset, start+theirsSide.lineOffset
		end = start
		for isGrowing := true; isGrowing; {
			isGrowing = oursSide.consumeEdit(&end) || theirsSide.consumeEdit(&end)
		}
		output.writeRegion(baseLines[start:end], oursSide.lines[oursStart:end+oursSide.lineOffset],
			theirsSide.lines[theirsStart:end+theirsSide.lineOffset])
	}
	output.writeLines(baseLines[end:])
	return output.Result
}

// HasConflictMarkers reports whether a line of content opens or closes a conflict.
func HasConflictMarkers(content []byte) bool {
	for line := range bytes.Lines(content) {
		if bytes.HasPrefix(line, []byte(oursMarker)) || bytes.HasPrefix(line, []byte(theirsMarker)) {
			return true
		}
	}
	return false
}

func detectNewline(content []byte) string {
	if firstLine, _, _ := bytes.Cut(content, []byte("\n")); bytes.HasSuffix(firstLine, []byte("\r")) {
		return "\r\n"
	}
	return "\n"
}

type mergeOutput struct {
	oursLabel, theirsLabel, newline string
	resolution                      Resolution
	Result
}

func (o *mergeOutput) writeLines(lines []string) {
	for _, line := range lines {
		o.Content = append(o.Content, line...)
	}
}

func (o *mergeOutput) writeRegion(base, ours, theirs []string) {
	switch {
	case slices.Equal(ours, base):
		o.writeLines(theirs)
	case slices.Equal(theirs, base):
		o.writeLines(ours)
	case slices.Equal(ours, theirs):
		o.writeLines(ours)
		if len(base) > 0 {
			o.CommonDeletionCount++
		}
	default:
		o.ConflictCount++
		switch o.resolution {
		case KeepOurs:
			o.writeLines(ours)
		case KeepTheirs:
			o.writeLines(theirs)
		case keepBoth:
			if len(theirs) > 0 {
				o.writeTerminatedLines(ours)
				ours = theirs
			}
			o.writeLines(ours)
		default:
			o.writeConflict(ours, theirs)
		}
	}
}

// writeConflict keeps the lines that both sides start or end with outside the markers.
func (o *mergeOutput) writeConflict(ours, theirs []string) {
	for len(ours) > 0 && len(theirs) > 0 && ours[0] == theirs[0] {
		o.writeLines(ours[:1])
		ours, theirs = ours[1:], theirs[1:]
	}
	oursEnd, theirsEnd := len(ours), len(theirs)
	for oursEnd > 0 && theirsEnd > 0 && ours[oursEnd-1] == theirs[theirsEnd-1] {
		oursEnd, theirsEnd = oursEnd-1, theirsEnd-1
	}
	o.writeConflictSide(oursMarker+o.oursLabel, ours[:oursEnd])
	o.writeConflictSide(separatorMarker, theirs[:theirsEnd])
	o.writeConflictSide(theirsMarker+o.theirsLabel, nil)
	o.writeLines(ours[oursEnd:])
}

func (o *mergeOutput) writeConflictSide(marker string, lines []string) {
	o.Content = append(o.Content, marker+o.newline...)
	o.writeTerminatedLines(lines)
}

func (o *mergeOutput) writeTerminatedLines(lines []string) {
	o.writeLines(lines)
	if len(lines) > 0 && !strings.HasSuffix(lines[len(lines)-1], "\n") {
		o.Content = append(o.Content, o.newline...)
	}
}
