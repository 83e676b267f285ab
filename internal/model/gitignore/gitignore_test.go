package gitignore

import (
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

var samplePaths = []string{
	"a/a", "a/b/a", "a/b/c/a.o", "a/b/c/b", "a/ab", "a/x.o", "b", "ab", "abb", "a.o", "B", "1", "-", "]", "#a", "!a",
	"a ", " a", `a\`, "é", "c/a/b", "c/b/b/a", "c/c", "*", "a\tb", "a\r",
}

func listIncludedPaths(ignoreFiles map[string]string) (included []string) {
	for _, sample := range samplePaths {
		var rules *Rules
		directory, isIgnored := "", false
		for component := range strings.SplitSeq(sample, "/") {
			rules = rules.Extend(directory, []byte(ignoreFiles[directory]))
			directory = path.Join(directory, component)
			isIgnored = isIgnored || rules.IsIgnored(directory, directory != sample)
		}
		if !isIgnored {
			included = append(included, sample)
		}
	}
	return included
}

func generateIgnoreFile(random *rand.Rand) string {
	tokens := []string{
		"a", "a", "b", "b", "c", "/", "/", "*", "*", "**/", "/**", "?", ".o", " ", `\ `, `\`, "#", `\#`, `\!`, `\*`, "é",
		"[a-b]", "[!a]", "[^b]", "[]]", "[a-]", "[", "[[:alpha:]]", "[[:punct:]1]", "[[:bad:]]", `[\]-b]`, "\t", "\r",
	}
	content := []string{"", "", "\xef\xbb\xbf"}[random.IntN(3)]
	for range 1 + random.IntN(5) {
		line := []string{"", "", "!"}[random.IntN(3)]
		for range 1 + random.IntN(4) {
			line += tokens[random.IntN(len(tokens))]
		}
		// Git versions disagree about `**` after a literal that is not a slash.
		if !strings.Contains(strings.ReplaceAll(line, "/**", ""), "**") || strings.HasPrefix(line, "**") {
			content += line + []string{"\n", "\r\n"}[random.IntN(2)]
		}
	}
	return strings.TrimSuffix(content, []string{"", "\n"}[random.IntN(2)])
}

func TestRulesAgreeWithGit(t *testing.T) {
	repository := gittest.InitRepository(t)
	for _, sample := range samplePaths {
		gittest.WriteFile(t, repository, sample, "")
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 600 {
		ignoreFiles := map[string]string{"": generateIgnoreFile(random), "a": generateIgnoreFile(random)}
		for directory, content := range ignoreFiles {
			require.NoError(t, os.WriteFile(filepath.Join(repository, directory, FileName), []byte(content), 0o666))
		}
		expected := strings.Split(gittest.RunGit(t, repository, "ls-files", "-z", "--others", "--exclude-standard"), "\x00")
		expected = slices.DeleteFunc(expected, func(name string) bool { return name == "" || path.Base(name) == FileName })
		require.ElementsMatch(t, expected, listIncludedPaths(ignoreFiles), "%q", ignoreFiles)
	}
}

func TestManyWildcardsFailQuickly(t *testing.T) {
	require.False(t, matchGlob(strings.Repeat("*a", 40)+"b", strings.Repeat("a", 200)))
	require.False(t, matchGlob(strings.Repeat("**/", 60)+"b", strings.Repeat("a/", 100)+"a"))
}

func FuzzLiteralPatternMatchesItself(f *testing.F) {
	f.Add("[[:alpha:]-\\", "a*b")
	f.Fuzz(func(t *testing.T, glob, text string) {
		matchGlob(glob, text)
		var escaped []byte
		for _, character := range []byte(text) {
			escaped = append(escaped, '\\', character)
		}
		require.True(t, matchGlob(string(escaped), text))
	})
}
