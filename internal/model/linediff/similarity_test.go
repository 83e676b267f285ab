package linediff

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSimilarityIndex(t *testing.T) {
	var index SimilarityIndex
	require.False(t, index.HasSimilarText(joinWords("a")))
	index.AddText(joinWords("a b c d"))
	index.AddText(joinWords("e f g h"))
	for words, expected := range map[string]bool{"a b x y": true, "h g": true, "a e x y": false, "a b x y z": false, "a a a a": false} {
		require.Equal(t, expected, index.HasSimilarText(joinWords(words)), words)
	}
}

func TestTraceChange(t *testing.T) {
	for name, test := range map[string]struct {
		newer, edited            string
		hasChange, hasOlderLines bool
	}{
		"a replacement is undone":      {"a b X d", "Y b c d", false, true},
		"beside an edit":               {"a b X d", "a Y c d", false, true},
		"an insertion is undone":       {"a b X c d", "a Y c d", false, true},
		"a removal is undone":          {"a b d", "a b c d Y", false, true},
		"a replacement is rewritten":   {"a b X d", "a b Y d", false, false},
		"an insertion is rewritten":    {"a b X c d", "a Z Y c d", false, false},
		"one of two removals stays":    {"b d", "a b d", true, false},
		"one of two added lines stays": {"X a b c d Y Z", "a b c d Z", true, false},
	} {
		hasChange, hasOlderLines := TraceChange(joinWords("a b c d"), joinWords(test.newer), joinWords(test.edited))
		require.Equal(t, [2]bool{test.hasChange, test.hasOlderLines}, [2]bool{hasChange, hasOlderLines}, name)
	}
}
