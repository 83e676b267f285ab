package filemerge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
)

func TestMergeOutcomesAndReversibility(t *testing.T) {
	newFile := func(content string) File { return File{change.ModeFile, []byte(content)} }
	newScript := func(content string) File { return File{change.ModeExecutable, []byte(content)} }
	const text, union, binary = gitattributes.MergeText, gitattributes.MergeUnion, gitattributes.MergeBinary
	for name, test := range map[string]struct {
		driver                       gitattributes.MergeDriver
		base, ours, theirs, expected File
		expectedOutcome              Outcome
		isReversible                 bool
	}{
		"other lines":       {text, newFile("a\nb\nc\n"), newFile("A\nb\nc\n"), newFile("a\nb\nC\n"), newFile("A\nb\nC\n"), Clean, true},
		"common hunk":       {text, newFile("a\nb\nc\n"), newFile("A\nb\nC\n"), newFile("a\nb\nC\n"), newFile("A\nb\nC\n"), Clean, false},
		"mode and binary":   {binary, newFile("\x00a"), newScript("\x00a"), newFile("\x00b"), newScript("\x00b"), Clean, true},
		"common mode":       {text, newFile("a"), newScript("b"), newScript("a"), newScript("b"), Clean, false},
		"added twice":       {text, File{}, newFile("a"), newScript("a"), newScript("a"), Clean, false},
		"removal of a move": {union, newFile("a\nb\n"), newFile("b\na\n"), newFile("b\n"), newFile("b\n"), Clean, false},
		"the other removal": {union, newFile("a\nb\n"), newFile("b\na\n"), newFile("a\n"), newFile("a\n"), Clean, false},
		"union of records":  {union, newFile(""), newFile("[\nb\n]\n"), newFile("[\nc\n]\n"), newFile("[\nb\n]\n[\nc\n]\n"), Clean, false},
		"union":             {union, newFile("a\n"), newFile("b\n"), newFile("c\n"), newFile("b\nc\n"), Clean, false},
		"binary content":    {text, newFile("a"), newFile("\x00"), newFile("b"), File{}, Unmergeable, false},
		"binary attribute":  {binary, newFile("a\nb\nc\n"), newFile("A\nb\nc\n"), newFile("a\nb\nC\n"), File{}, Unmergeable, false},
		"symlink":           {text, newFile("a"), newFile("b"), File{change.ModeSymlink, []byte("a")}, File{}, Unmergeable, false},
		"same line": {
			text, newFile("a\n"), newFile("b\n"), newFile("c\n"), newFile("<<<<<<< ours\nb\n=======\nc\n>>>>>>> theirs\n"), Markers, false,
		},
	} {
		options := Options{test.driver, "ours", "theirs"}
		merged, outcome := Merge(test.base, test.ours, test.theirs, options)
		require.Equal(t, test.expected, merged, name)
		require.Equal(t, test.expectedOutcome, outcome, name)
		require.Equal(t, test.isReversible, IsReversible(test.base, test.ours, test.theirs, merged, options), name)
	}
}
