package linediff

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// expandLines returns a text with one line for each character of letters.
func expandLines(letters string) []byte {
	return []byte(strings.Join(strings.Split(letters, ""), "\n") + "\n")
}

func TestFindMissingEdits(t *testing.T) {
	for other, expectedCount := range map[string]int{"abcdef": 2, "aBcdef": 1, "aBcdeFf": 0, "aXcdef": 1, "abXdef": 1, "abcdeXf": 1} {
		require.Len(t, FindMissingEdits(expandLines("abcdef"), expandLines("aBcdeFf"), expandLines(other)).edits, expectedCount, other)
	}
}

func TestSelectContained(t *testing.T) {
	base := expandLines("abcdef")
	for _, test := range []struct {
		edited, content string
		expected        bool
	}{
		{"aBcdef", "aBcdef", true}, {"aBcdef", "XBYdef", true}, {"aBcdef", "abcdef", false}, {"aBcdef", "aXcdef", false},
		{"aBcdef", "abcdeB", false}, {"abXYcdef", "aZXYcdef", true}, {"abXYcdef", "abXYZdef", true}, {"abXYcdef", "abXcdef", false},
		{"adef", "aef", true}, {"adef", "acdef", false},
	} {
		missing := FindMissingEdits(base, expandLines(test.edited), base)
		require.Equal(t, test.expected, !missing.SelectContained(expandLines(test.content)).IsEmpty(), test)
	}
}
