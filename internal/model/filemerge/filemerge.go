// Package filemerge combines two edits of one file, by mode and by content separately.
package filemerge

import (
	"bytes"
	"cmp"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// File is one side of a merge. The zero File is absent.
type File struct {
	Mode    change.Mode
	Content []byte
}

func (f File) isRegular() bool { return change.IsRegularMode(f.Mode) }

// Outcome says how a merge ended.
type Outcome uint8

// The outcomes.
const (
	Clean Outcome = iota
	// Markers means that the result has conflict markers.
	Markers
	// Unmergeable means that there is no result: a side is absent or no regular file, or both changed binary content.
	Unmergeable
)

// Options are the parameters of Merge. The labels end the first and the last line of each conflict.
type Options struct {
	Driver                 gitattributes.MergeDriver
	OursLabel, TheirsLabel string
}

// Merge applies the edit from base to theirs to ours. base is absent if both sides added the file, which is then executable if either is.
func Merge(base, ours, theirs File, options Options) (File, Outcome) {
	conflictCount := 0
	merged, isMerged := MergeWith(base, ours, theirs, options.Driver, func() (content []byte) {
		if options.Driver == gitattributes.MergeUnion {
			return linediff.MergeUnion(base.Content, ours.Content, theirs.Content)
		}
		content, conflictCount = linediff.MergeTexts(base.Content, ours.Content, theirs.Content, options.OursLabel, options.TheirsLabel)
		return content
	})
	switch {
	case !isMerged:
		return File{}, Unmergeable
	case conflictCount > 0:
		return merged, Markers
	}
	return merged, Clean
}

// MergeWith is Merge, but takes the content from mergeLines if the two sides changed a text in different ways.
func MergeWith(base, ours, theirs File, driver gitattributes.MergeDriver, mergeLines func() []byte) (merged File, isMerged bool) {
	hasBase := base.Mode != 0
	if !ours.isRegular() || !theirs.isRegular() || hasBase && !base.isRegular() {
		return File{}, false
	}
	merged = ours
	if ours.Mode == cmp.Or(base.Mode, change.ModeFile) {
		merged.Mode = theirs.Mode
	}
	switch {
	case bytes.Equal(ours.Content, theirs.Content), hasBase && bytes.Equal(base.Content, theirs.Content):
	case hasBase && bytes.Equal(base.Content, ours.Content):
		merged.Content = theirs.Content
	case driver == gitattributes.MergeBinary,
		linediff.IsBinary(base.Content), linediff.IsBinary(ours.Content), linediff.IsBinary(theirs.Content):
		return File{}, false
	default:
		merged.Content = mergeLines()
	}
	return merged, true
}

// IsReversible reports whether merged, the result of Merge, yields ours again in a clean merge from theirs back to base.
func IsReversible(base, ours, theirs, merged File, options Options) bool {
	reversed, outcome := Merge(theirs, merged, base, options)
	return outcome == Clean && reversed.Mode == ours.Mode && bytes.Equal(reversed.Content, ours.Content)
}
