package linediff

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func joinWords(words string) []byte { return []byte(strings.ReplaceAll(words, " ", "\n") + "\n") }

func TestCleanMergeDoesNotRepeatACommonInsertion(t *testing.T) {
	base, first, second := joinWords("a 2 2 b c 1"), joinWords("a 0 2 2 new 2 1 d c 1"), joinWords("a 2 new 2 b c 1")
	for _, sides := range [][2][]byte{{first, second}, {second, first}} {
		merged, conflictCount := MergeTexts(base, sides[0], sides[1], "ours", "theirs")
		require.Positive(t, conflictCount, "%s", merged)
	}
	merged, conflictCount := MergeTexts(joinWords("a 2 b 2 c"), joinWords("a new 2 b 2 c"), joinWords("a 2 b 2 new c"), "ours", "theirs")
	require.Zero(t, conflictCount, "a unique line separates the insertions")
	require.Equal(t, joinWords("a new 2 b 2 new c"), merged)
}

func TestCleanMergeDoesNotRepeatAnInsertionThatTheBaseHasElsewhere(t *testing.T) {
	base, ours, theirs := joinWords("a 2 2 b c x"), joinWords("a 0 2 2 x 2 1 d c x"), joinWords("a 2 x 2 b c x")
	merged, conflictCount := MergeTexts(base, ours, theirs, "ours", "theirs")
	require.Positive(t, conflictCount, "%s", merged)
}
