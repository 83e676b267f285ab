package gitattributes

import (
	"math/rand/v2"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func generateAttributes(random *rand.Rand) string {
	patterns := []string{
		"*", "*.x", "a.x", "/a.x", "d/*", "d/", "d", "d/**", "**/b", "e/b", "!*.x", "#*", `"c d"`, `"\141.x"`, `"b`, "[ab]*", "\t b",
		"[attr]one", "[attr]two", "[attr]binary",
	}
	attributes := []string{
		"merge", "-merge", "!merge", "merge=text", "merge=binary", "merge=union", "-merge=text", "binary", "-binary", "!binary", "binary=x",
		"one", "-one", "two", "-text", "in/valid",
	}
	var text strings.Builder
	for range random.IntN(8) {
		text.WriteString(patterns[random.IntN(len(patterns))])
		for range random.IntN(4) {
			text.WriteString(" " + attributes[random.IntN(len(attributes))])
		}
		text.WriteString([]string{"\n", "\r\n"}[random.IntN(2)])
	}
	return text.String()
}

func TestMergeDriversMatchGit(t *testing.T) {
	repository, random := gittest.InitRepository(t), rand.New(rand.NewPCG(1, 1))
	drivers := map[string]MergeDriver{
		"set": MergeText, "text": MergeText, "unspecified": MergeText, "unset": MergeBinary, "binary": MergeBinary, "union": MergeUnion,
	}
	for range 300 {
		var rules *Rules
		var contents []string
		arguments, actual := []string{"check-attr", "merge", "--"}, map[string]MergeDriver{}
		for _, directory := range []string{"", "d", "d/e"} {
			content := generateAttributes(random)
			gittest.WriteFile(t, repository, path.Join(directory, FileName), content)
			rules, contents = rules.Extend(directory, []byte(content)), append(contents, content)
			for _, name := range []string{"a.x", "b", "c d"} {
				filePath := path.Join(directory, name)
				arguments, actual[filePath] = append(arguments, filePath), rules.GetMergeDriver(filePath)
			}
		}
		expected := map[string]MergeDriver{}
		for line := range strings.Lines(gittest.RunGit(t, repository, arguments...)) {
			if filePath, state, ok := strings.Cut(strings.TrimSpace(line), ": merge: "); ok {
				expected[filePath] = drivers[state]
			}
		}
		require.Equal(t, expected, actual, "%q", contents)
	}
}

func FuzzLastLineDecides(f *testing.F) {
	f.Add("[attr]one two\n[attr]two one\n\"a\\x\" one -\n* one !", "d/a")
	f.Fuzz(func(t *testing.T, content, filePath string) {
		rules := (*Rules)(nil).Extend("", []byte(content+"\n* -merge"))
		require.Equal(t, MergeBinary, rules.GetMergeDriver(filePath))
	})
}
