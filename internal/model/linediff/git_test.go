package linediff

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

var (
	mergeSeedCount  = flag.Uint64("merge-seeds", 150, "the number of seeds of each test against git merge-file")
	mergeRepository = flag.String("merge-repository", "", "a git repository whose history TestMergeAgreesWithGitOnAHistory merges")
)

// gitComparison counts how MergeTexts and `git merge-file` agree. They may differ where repeated lines allow several diffs.
type gitComparison struct {
	equalCount, bothConflictCount, onlyOursConflictCount, onlyGitConflictCount, differentCount int
}

func (c *gitComparison) addMerge(t *testing.T, directory string, base, ours, theirs []byte) {
	for name, content := range map[string][]byte{"base": base, "ours": ours, "theirs": theirs} {
		gittest.WriteFile(t, directory, name, string(content))
	}
	expected, err := gittest.NewGitCommand(directory, "merge-file", "--stdout", "ours", "base", "theirs").Output()
	if exit := new(exec.ExitError); err != nil {
		require.True(t, errors.As(err, &exit) && exit.ExitCode() < 128, err)
	}
	switch merged, conflictCount := MergeTexts(base, ours, theirs, "ours", "theirs"); {
	case conflictCount > 0 && err != nil:
		c.bothConflictCount++
	case conflictCount > 0:
		c.onlyOursConflictCount++
	case err != nil:
		c.onlyGitConflictCount++
	case bytes.Equal(merged, expected):
		c.equalCount++
	default:
		c.differentCount++
		t.Logf("different results for\n%q\n%q\n%q\nmerged %q\ngit    %q", base, ours, theirs, merged, expected)
	}
}

// compareRandomMerges edits texts in which repeatedPercent of the lines are one of three. A third of the merges share an edit.
func compareRandomMerges(t *testing.T, repeatedPercent int) (comparison gitComparison) {
	directory := t.TempDir()
	for seed := range *mergeSeedCount {
		random := rand.New(rand.NewPCG(seed, 5))
		newline := []string{"\n", "\r\n"}[random.IntN(2)]
		generate := func(count int) (lines []string) {
			for range count {
				if random.IntN(100) < repeatedPercent {
					lines = append(lines, fmt.Sprint(random.IntN(3), newline))
				} else {
					lines = append(lines, fmt.Sprint(random.Uint64N(1<<40), newline))
				}
			}
			return lines
		}
		editLines := func(lines []string, editCount int) []string {
			for range editCount {
				start := random.IntN(len(lines) + 1)
				lines = slices.Concat(lines[:start], generate(random.IntN(3)), lines[min(start+random.IntN(3), len(lines)):])
			}
			return lines
		}
		lacksFinalNewline := random.IntN(4) == 0
		joinLines := func(lines []string) []byte {
			text := strings.Join(lines, "")
			if lacksFinalNewline {
				text = strings.TrimSuffix(text, newline)
			}
			return []byte(text)
		}
		base := generate(30)
		common := editLines(base, random.IntN(3)/2)
		comparison.addMerge(t, directory, joinLines(base), joinLines(editLines(common, 2)), joinLines(editLines(common, 2)))
	}
	t.Logf("%+v", comparison)
	require.Greater(t, comparison.equalCount, int(*mergeSeedCount)/3)
	require.Positive(t, comparison.bothConflictCount)
	return comparison
}

func TestMergeAgreesWithGitOnDistinctLines(t *testing.T) {
	comparison := compareRandomMerges(t, 0)
	require.EqualValues(t, *mergeSeedCount, comparison.equalCount+comparison.bothConflictCount)
}

func TestMergeMostlyAgreesWithGitOnRepeatedLines(t *testing.T) {
	comparison := compareRandomMerges(t, 50)
	require.GreaterOrEqual(t, comparison.equalCount+comparison.bothConflictCount, int(*mergeSeedCount)*99/100)
}

// TestMergeAgreesWithGitOnAHistory reverts each edit of each file after the file's next 1, 3 and 10 edits.
func TestMergeAgreesWithGitOnAHistory(t *testing.T) {
	if *mergeRepository == "" {
		t.Skip("needs -merge-repository")
	}
	directory, blobIDs := t.TempDir(), map[string][]string{}
	log := gittest.RunGit(t, *mergeRepository, "log", "--first-parent", "--reverse", "--raw", "--no-abbrev", "--diff-filter=AM", "--format=")
	for line := range strings.Lines(log) {
		if fields := strings.Fields(line); len(fields) == 6 && fields[1] != "160000" {
			blobIDs[fields[5]] = append(blobIDs[fields[5]], fields[3])
		}
	}
	var comparison gitComparison
	for _, ids := range blobIDs {
		var versions [][]byte
		for _, id := range ids {
			if content := []byte(gittest.RunGit(t, *mergeRepository, "cat-file", "blob", id) + "\n"); !IsBinary(content) {
				versions = append(versions, content)
			}
		}
		for _, distance := range []int{1, 3, 10} {
			for index := 1; index+distance < len(versions); index++ {
				comparison.addMerge(t, directory, versions[index], versions[index+distance], versions[index-1])
			}
		}
	}
	t.Logf("%+v", comparison)
	require.Positive(t, comparison.equalCount)
	require.Zero(t, comparison.differentCount)
}
