package filehistory

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// parseFile takes one line for each character, or "-" for an absent file.
func parseFile(text string) File {
	if text == "-" {
		return File{}
	}
	return File{"file", change.ModeFile, []byte(strings.Join(strings.SplitAfter(text, ""), "\n") + "\n")}
}

// visitVersions takes the versions oldest first. The suffix "!" marks a merged one, "*" an exported one, and "^" a parent.
func visitVersions(history string, visit func(Version)) {
	for index, text := range slices.Backward(strings.Fields(history)) {
		version := Version{File: parseFile(strings.TrimRight(text, "!*^")), IsAuthored: !strings.Contains(text, "!")}
		version.Position = uint64(index)
		if version.IsParent = strings.Contains(text, "^"); strings.Contains(text, "*") {
			version.Exports = []uint64{1}
		}
		visit(version)
	}
}

func TestBaseSearch(t *testing.T) {
	for name, test := range map[string]struct {
		base, store, upstream, expected string
		isUnion                         bool
	}{
		"agents edit a squashed line":       {"abc", "abc aXc aYc", "abc aXc", "aXc", false},
		"both edit a squashed block":        {"ab", "ab aXYZb aVYZb", "ab aXYZb aXYWb", "aXYZb", false},
		"an import lies in between":         {"abcU", "abc Xbc XbcU! YbcU", "abcU XbcU", "XbcU", false},
		"a new file":                        {"-", "- X Y", "- X", "X", false},
		"agents revert":                     {"abc", "abc aXc* abc", "abc aXc", "abc", false},
		"agents revert a quoted export":     {"abc", "abc aXc* abc", "abc aXc*", "aXc", false},
		"upstream takes that export twice":  {"abc", "abc aXc* abc", "abc aXc* abc aXc*", "abc", false},
		"an import removed a quoted export": {"abc", "abc aXc* abc!", "abc aXc*", "abc", false},
		"upstream reverts an export":        {"abc", "abc aXc*", "abc aXc abc", "aXc", false},
		"upstream reverts a part of one":    {"abc", "abc aXc*", "abc aXc abc", "abc", false},
		"upstream takes the agents' revert": {"abc", "abc aXc* abc aXc*", "abc aXc! abc!", "abc", false},
		"upstream reverts its own edit":     {"abc", "abc aXc", "abc aXc abc", "abc", false},
		"upstream returns to imported text": {"aUc", "abc! aUc! aXc", "aUc abc", "aUc", false},
		"only an import wrote the hunk":     {"abc", "abc aXc! aYc", "abc aXc", "abc", false},
		"the export precedes the base":      {"aXc", "abc aXc* abc", "abc aXc!", "aXc", false},
		"collected history":                 {"abc", "abc^ aXc* aYc", "abc aXc", "aXc", false},
		"union at another index":            {"aU", "a aX* aXU!", "aU aUX", "aUX", true},
		"union next to upstream's lines":    {"a", "a aX* aXY", "a aU aUX aUXV", "aX", true},
		"union line that agents rewrote":    {"ab", "ab aXb* aYb aZb", "ab aXb", "aXb", true},
		"union line that agents removed":    {"ab", "ab aXb* ab aYb", "ab aXb", "ab", true},
		"union line rewritten and removed":  {"ab", "ab aXb* aYb ab", "ab aXb", "ab", true},
		"union line removed beside another": {"ab", "ab aXb* aXYb aYb", "ab aXb", "ab", true},
		"union with one line of a record":   {"ab", "ab abXY*", "ab aYb", "ab", true},
	} {
		search := NewBaseSearch(parseFile(test.base), test.isUnion, func(string, uint64) bool { return !strings.Contains(name, "a part") })
		visitVersions(test.upstream, search.AddUpstream)
		visitVersions(test.store, search.AddStored)
		base, _ := search.GetBase()
		require.Equal(t, string(parseFile(test.expected).Content), string(base.Content), name)
	}
}

func TestUndoSearch(t *testing.T) {
	// remainder is empty if merged has no undone change.
	for name, test := range map[string]struct{ history, merged, remainder string }{
		"an added line":                  {"abc aXbc abc", "aXbcU", "abcU"},
		"an added line at another index": {"abc Xabc abc", "abcX", "abc"},
		"a removed line":                 {"abc ac abc", "ac", "abc"},
		"a new file":                     {"- XY -", "XU", "-"},
		"a deletion":                     {"ab - ab", "-", "ab"},
		"a file that agents created":     {"- ab", "-", ""},
		"a line that agents added":       {"- a ab", "a", ""},
		"a reland":                       {"abc aXc abc!", "aXc", ""},
		"an imported line":               {"abc aXc! abc", "aXc", ""},
		"another edit":                   {"abc aXc abc", "aUc", ""},
		"another edit of exported lines": {"abc aXc* abc", "aUc", "abc"},
		"an edit next to exported lines": {"abc aXc* abc", "abU", ""},
		"an edit of a restored file":     {"abc -* abc", "aUc", ""},
		"a sampled revert":               {"abc^ ac* abc", "ac", "abc"},
		"a line that the import lacked":  {"ac^ ac* abc", "ac", ""},
		"a repeated line somewhere else": {"abcd abcad abcd", "aabcd", ""},
		"a revert that agents took back": {"abc aXc abc aXc", "abc", "aXc"},
	} {
		texts := strings.Fields(test.history)
		search := NewUndoSearch(parseFile(strings.TrimRight(texts[len(texts)-1], "!")), parseFile(test.merged), UndoOptions{})
		visitVersions(test.history, search.Add)
		undo := search.GetResult()
		if require.Equal(t, test.remainder != "", undo.Exists, name); undo.Exists {
			require.True(t, parseFile(test.remainder).IsEqual(undo.Remainder), name)
		}
	}
}

func TestUndoSearchIgnoresAChangeThatUpstreamHadAndLost(t *testing.T) {
	// Both histories begin at position 0. Upstream's last version is the merged one.
	for name, test := range map[string]struct {
		store, upstream string
		isUndone        bool
	}{
		"upstream took the change and its undo": {"abc aXc abc", "abc aXc abc aXc", false},
		"upstream never lost the change":        {"abc aXc abc", "abc aXc aXc", true},
		"upstream had it only beforehand":       {"ac abc ac abc", "ac ac ac abc ac", true},
	} {
		store, upstream := strings.Fields(test.store), strings.Fields(test.upstream)
		search := NewUndoSearch(parseFile(store[len(store)-1]), parseFile(upstream[len(upstream)-1]), UndoOptions{})
		visitVersions(test.store, search.Add)
		visitVersions(test.upstream, search.AddUpstream)
		require.Equal(t, test.isUndone, search.GetResult().Exists, name)
	}
}
