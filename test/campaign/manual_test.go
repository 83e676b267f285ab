package campaign

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// readCodeBlocks returns the concatenated sh blocks and text blocks of a Markdown file of the module.
func readCodeBlocks(t *testing.T, path string) (script, text string) {
	page, err := os.ReadFile(filepath.Join(testcluster.GetModuleRoot(), path))
	require.NoError(t, err)
	blocks := map[string]string{}
	for _, match := range regexp.MustCompile("(?s)```(sh|text)\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks[match[1]] += match[2]
	}
	return blocks["sh"], blocks["text"]
}

// checkScript runs script on a new cluster, and requires the elements of expected in the output, in order.
func checkScript(t *testing.T, script string, expected []string) {
	require.NotEmpty(t, expected)
	f := campaigntest.StartFixture(t)
	command := exec.CommandContext(testcluster.NewContext(t), "sh", "-e", "-c", script)
	command.Dir = t.TempDir()
	command.Env = append(append(append(os.Environ(), gittest.Environment...), f.GetEnvironment()...),
		"PATH="+filepath.Dir(testcluster.GetBinary(t))+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	remainder := string(output)
	for _, line := range expected {
		require.Contains(t, remainder, line)
		_, remainder, _ = strings.Cut(remainder, line)
	}
}

func TestTutorial(t *testing.T) {
	script, text := readCodeBlocks(t, "docs/tutorial.md")
	checkScript(t, script, slices.Collect(strings.Lines(text)))
}

// The test's own binary and cluster replace the go commands and `cutlog dev`, which has a fixed port and directory.
func TestReadmeExample(t *testing.T) {
	script, _ := readCodeBlocks(t, "README.md")
	expected := regexp.MustCompile(`applied at position \d+`).FindAllString(script, -1)
	checkScript(t, regexp.MustCompile(`(?m)^(go|cutlog dev) .*$`).ReplaceAllString(script, ""), expected)
}
