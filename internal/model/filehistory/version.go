// Package filehistory compares a three-way merge of one file with the versions that its two sides have had.
// Each search takes a side's versions one at a time, newest first, and keeps none of them.
package filehistory

import (
	"bytes"
	"math"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// File is one state of a file. The zero File is absent.
type File struct {
	Path    string
	Mode    change.Mode
	Content []byte
}

// Version is a state that one side has had.
type Version struct {
	File
	// Position is the first at which the store had it or, upstream, that of its import.
	Position uint64
	// IsAuthored means that the side wrote it itself, and did not merge it from the other side.
	IsAuthored bool
	// Exports are the exported positions at which the store had it or, upstream, those whose trailers its commit has.
	Exports []uint64
	// Commit is that of a version of upstream.
	Commit string
	// IsParent means that it is no state of the store, but that of the imported commit which the next newer version descends from.
	IsParent bool
}

// IsEqual compares the paths, the modes and the contents.
func (f File) IsEqual(other File) bool {
	return f.Path == other.Path && f.Mode == other.Mode && bytes.Equal(f.Content, other.Content)
}

func (f File) isText() bool { return change.IsRegularMode(f.Mode) && !linediff.IsBinary(f.Content) }

// The values of hunk.start that name no line. Their ranges touch no line's.
const (
	wholeFileStart = -6
	pathStart      = -4
	modeStart      = -2
)

// hunk replaces the lines [start, end) of an origin with text, or its path, its mode or all of it with those of the other fields.
type hunk struct {
	start, end int
	text, path string
	mode       change.Mode
}

// touches reports whether the hunks overlap or are adjacent, so that git would not merge them.
func (h hunk) touches(other hunk) bool { return h.start <= other.end && other.start <= h.end }

// isShortening reports whether the hunk has fewer lines than it replaces.
func (h hunk) isShortening() bool { return len(linediff.SplitLines([]byte(h.text))) < h.end-h.start }

// origin is the file that hunks apply to.
type origin struct {
	File
	lines []string
}

func newOrigin(file File) origin {
	if !file.isText() {
		return origin{File: file}
	}
	return origin{file, linediff.SplitLines(file.Content)}
}

// listHunks returns the difference from o to file, in ascending order.
func (o origin) listHunks(file File) (hunks []hunk) {
	if o.IsEqual(file) {
		return nil
	} else if !o.isText() || !file.isText() {
		return []hunk{{wholeFileStart, math.MaxInt, string(file.Content), file.Path, file.Mode}}
	}
	if file.Path != o.Path {
		hunks = append(hunks, hunk{start: pathStart, end: pathStart, path: file.Path})
	}
	if file.Mode != o.Mode {
		hunks = append(hunks, hunk{start: modeStart, end: modeStart, mode: file.Mode})
	}
	lines := linediff.SplitLines(file.Content)
	for _, edit := range linediff.ComputeEdits(o.lines, lines) {
		hunks = append(hunks, hunk{start: edit.OldStart, end: edit.OldEnd, text: strings.Join(lines[edit.NewStart:edit.NewEnd], "")})
	}
	return hunks
}

// applyHunks takes hunks that do not overlap.
func (o origin) applyHunks(hunks []hunk) File {
	slices.SortStableFunc(hunks, func(left, right hunk) int { return left.start - right.start })
	file, end := o.File, 0
	var content strings.Builder
	for _, applied := range hunks {
		switch applied.start {
		case wholeFileStart:
			return File{applied.path, applied.mode, []byte(applied.text)}
		case pathStart:
			file.Path = applied.path
		case modeStart:
			file.Mode = applied.mode
		default:
			content.WriteString(strings.Join(o.lines[end:applied.start], "") + applied.text)
			end = applied.end
		}
	}
	if o.isText() {
		file.Content = []byte(content.String() + strings.Join(o.lines[end:], ""))
	}
	return file
}

// listTouching returns those of hunks, a result of listHunks, that touch target.
func listTouching(hunks []hunk, target hunk) []hunk {
	first, _ := slices.BinarySearchFunc(hunks, target.start, func(listed hunk, start int) int { return min(listed.end, start) - start })
	end := first
	for end < len(hunks) && hunks[end].touches(target) {
		end++
	}
	return hunks[first:end]
}
