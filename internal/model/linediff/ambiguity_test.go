package linediff

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCleanMergeDoesNotRepeatACommonInsertion(t *testing.T) {
	joinLines := func(words string) []byte { return []byte(strings.ReplaceAll(words, " ", "\n") + "\n") }
	base, first, second := joinLines("a 2 2 b c 1"), joinLines("a 0 2 2 new 2 1 d c 1"), joinLines("a 2 new 2 b c 1")
	for _, sides := range [][2][]byte{{first, second}, {second, first}} {
		merged, conflictCount := MergeTexts(base, sides[0], sides[1], "ours", "theirs")
		require.Positive(t, conflictCount, "%s", merged)
	}
	merged, conflictCount := MergeTexts(joinLines("a 2 b 2 c"), joinLines("a new 2 b 2 c"), joinLines("a 2 b 2 new c"), "ours", "theirs")
	require.Zero(t, conflictCount, "a unique line separates the insertions")
	require.Equal(t, joinLines("a new 2 b 2 new c"), merged)
}
