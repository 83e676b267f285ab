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

// listTexts returns every text of at most maxLength characters from letters.
func listTexts(letters string, maxLength int) []string {
	texts := []string{""}
	for index := 0; len(texts[index]) < maxLength; index++ {
		for _, letter := range letters {
			texts = append(texts, texts[index]+string(letter))
		}
	}
	return texts[1:]
}

func TestFindMissingEditsOfRepeatedLines(t *testing.T) {
	for _, base := range listTexts("abc", 4) {
		for index := range len(base) + 1 {
			for _, inserted := range listTexts("abX", 2) {
				edited := base[:index] + inserted + base[index:]
				require.False(t, FindMissingEdits(expandLines(base), expandLines(edited), expandLines(base)).IsEmpty(), edited)
				for laterIndex := range len(edited) + 1 {
					other := edited[:laterIndex] + "a" + edited[laterIndex:]
					require.Empty(t, FindMissingEdits(expandLines(base), expandLines(edited), expandLines(other)).edits, []string{base, edited, other})
				}
			}
		}
	}
}

func TestFindMissingEditsAfterOtherEditsShiftTheLines(t *testing.T) {
	for other, expectedMerge := range map[string]string{"XYZabcdefgh": "XYZabcDefh", "bcdefgh": "bcDefh", "abcdefXh": "abcDefXh"} {
		base, otherLines := expandLines("abcdefgh"), SplitLines(expandLines(other))
		missing := FindMissingEdits(base, expandLines("abcDefh"), expandLines(other))
		require.Equal(t, SplitLines(expandLines(expectedMerge)), missing.applyEdits(otherLines, ComputeEdits(SplitLines(base), otherLines)))
	}
}

func TestFindMissingEditsOfACleanMergeByGit(t *testing.T) {
	base := expandLines("abcdbebfghijkhijblmbnobpqrlmbstuhijbpvrlmbwxylmbzpArBlmbCDhijEFlmbGHhijIlmb")
	edited := expandLines("abcdbebfghijkhijblmbnobpqrlmbstuhijblmbJblmbwpKrxylmbzLpArBlmbCDhijEMhijFlmbGHhijIlmb")
	merged := expandLines("NabcdbebfghijkhijblmbnobpqrlmbstuhijblmbJblmbOPpQrlmbwpKrxylmbzLpArBlmbCDhijEMhijFlmbGHhijIlmb")
	require.Empty(t, FindMissingEdits(base, edited, merged).edits)
}

func TestMisalignedEditDoesNotHideAMissingOne(t *testing.T) {
	for _, texts := range [][3]string{
		{"s_w123x", "sVA_w123X", "s_VA_w123x"}, {"s_w1234", "sVA_w123X4", "s_VA_w1234"}, {"s_w123x4", "sVA_w1234", "s_VA_w123x4"},
	} {
		missing := FindMissingEdits(expandLines(texts[0]), expandLines(texts[1]), expandLines(texts[2]))
		require.Len(t, missing.edits, 1, texts)
		require.GreaterOrEqual(t, missing.edits[0].OldStart, 6, texts)
	}
}
