package linediff

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateLines(random *rand.Rand, lineCount, distinctCount int) []string {
	lines := make([]string, lineCount)
	for index := range lines {
		lines[index] = fmt.Sprintln(random.IntN(distinctCount))
	}
	return lines
}

// checkEdits asserts that the edits transform oldLines into newLines, and returns the number of common lines.
func checkEdits(t *testing.T, oldLines, newLines []string) int {
	var result []string
	end, commonCount := 0, len(oldLines)
	for _, edit := range ComputeEdits(oldLines, newLines) {
		result = append(append(result, oldLines[end:edit.OldStart]...), newLines[edit.NewStart:edit.NewEnd]...)
		end, commonCount = edit.OldEnd, commonCount-(edit.OldEnd-edit.OldStart)
	}
	require.True(t, slices.Equal(newLines, append(result, oldLines[end:]...)))
	return commonCount
}

func computeCommonSubsequenceLength(left, right []string) int {
	row := make([]int, len(right)+1)
	for _, line := range left {
		previous := slices.Clone(row)
		for index := range right {
			if row[index+1] = max(row[index], previous[index+1]); line == right[index] {
				row[index+1] = previous[index] + 1
			}
		}
	}
	return row[len(right)]
}

func TestEditsAreCorrectAndMinimal(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		distinctCount := 1 + random.IntN(6)
		oldLines, newLines := generateLines(random, random.IntN(16), distinctCount), generateLines(random, random.IntN(16), distinctCount)
		require.Equal(t, computeCommonSubsequenceLength(oldLines, newLines), checkEdits(t, oldLines, newLines), "%q %q", oldLines, newLines)
	}
}

func TestEditsAreCorrectPastTheSearchLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	require.Positive(t, checkEdits(t, generateLines(random, 20_000, 50), generateLines(random, 15_000, 50)))
}

func TestMergeTexts(t *testing.T) {
	for name, test := range map[string]struct{ base, ours, theirs, expected string }{
		"separate edits":     {"a\nb\nc\n", "A\nb\nc\n", "a\nb\nC\n", "A\nb\nC\n"},
		"identical edits":    {"a\nb\nc\nd\n", "A\nb\nc\nd\n", "A\nb\nc\n", "A\nb\nc\n"},
		"ambiguous offset":   {"a\nb\nx\nx\nc\n", "A\nb\nx\nx\nx\nc\n", "a\nb\nx\nx\nx\nc\n", "A\nb\nx\nx\nx\nc\n"},
		"one of equal lines": {"a\nx\nx\nx\nb\n", "a\n1\nx\nx\nb\n", "a\nx\nx\nb\n", "a\n1\nx\nb\n"},
		"same line":          {"a\nb\nc\n", "a\n1\nc\n", "a\n2\nc\n", "a\n<<<<<<< L\n1\n=======\n2\n>>>>>>> R\nc\n"},
		"adjacent lines":     {"a\nb\n", "A\nb\n", "a\nB\n", "<<<<<<< L\nA\nb\n=======\na\nB\n>>>>>>> R\n"},
		"edit and deletion":  {"a\nb\n", "a\n", "a\nB\n", "a\n<<<<<<< L\n=======\nB\n>>>>>>> R\n"},
		"both added":         {"", "a\n1\nz\n", "a\n2\nz\n", "a\n<<<<<<< L\n1\n=======\n2\n>>>>>>> R\nz\n"},
		"no final newline":   {"a", "b", "c", "<<<<<<< L\nb\n=======\nc\n>>>>>>> R\n"},
		"CRLF line endings":  {"a\r\n", "b\r\n", "c\r\n", "<<<<<<< L\r\nb\r\n=======\r\nc\r\n>>>>>>> R\r\n"},
		"emptied, unchanged": {"a\n", "", "a\n", ""},
	} {
		merged, conflictCount := MergeTexts([]byte(test.base), []byte(test.ours), []byte(test.theirs), "L", "R")
		require.Equal(t, test.expected, string(merged), name)
		require.Equal(t, strings.Count(test.expected, oursMarker), conflictCount, name)
		require.Equal(t, conflictCount > 0, HasConflictMarkers(merged), name)
	}
}

func FuzzMergeWithAnUnchangedSide(f *testing.F) {
	f.Add("a\nb\na\n", "b\na\nb", "a\n")
	f.Fuzz(func(t *testing.T, base, edited, other string) {
		MergeTexts([]byte(base), []byte(edited), []byte(other), "L", "R")
		for _, sides := range [][2]string{{base, edited}, {edited, base}, {edited, edited}} {
			merged, _ := MergeTexts([]byte(base), []byte(sides[0]), []byte(sides[1]), "L", "R")
			require.Equal(t, edited, string(merged))
		}
	})
}
