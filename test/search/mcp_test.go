package search

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type object = map[string]any

type jsonMatch struct {
	Path, Text    string
	Version, Line uint64
	IsTruncated   bool `json:"text_truncated"`
	Unreadable    *struct{ Code string }
}

type toolResult struct {
	Matches    []jsonMatch
	NextCursor string `json:"next_cursor"`
	Status     string
}

func startMCP(t *testing.T, c *testcluster.Cluster) (callTool func(name string, arguments object) toolResult) {
	ctx := testcluster.NewContext(t)
	command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: []string{"mcp"}, Environment: c.GetEnvironment()})
	command.Stdin = nil
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(ctx, &mcp.CommandTransport{Command: command}, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return func(name string, arguments object) (result toolResult) {
		response, err := session.CallTool(ctx, &mcp.CallToolParams{Name: name, Arguments: arguments})
		require.NoError(t, err)
		text := response.Content[0].(*mcp.TextContent).Text
		require.False(t, response.IsError, text)
		require.LessOrEqual(t, len(text), 32<<10)
		require.NoError(t, json.Unmarshal([]byte(text), &result))
		return result
	}
}

func TestRenameThroughMCPBuilds(t *testing.T) {
	t.Parallel()
	const oldName, newName = "shorthand", "abbreviation"
	c, source, result := testcluster.Start(t), t.TempDir(), filepath.Join(t.TempDir(), "checkout")
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/spf13/pflag").Output()
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(source, os.DirFS(strings.TrimSpace(string(moduleDirectory)))))
	c.Run("import", source)
	callTool, isRenamed, pageCount := startMCP(t, c), map[string]bool{}, 0
	// The files of each page are saved before the next one, which must still be of the first position.
	for cursor := ""; pageCount == 0 || cursor != ""; pageCount++ {
		page := callTool("search_files", object{"pattern": oldName, "cursor": cursor, "limit": 2000})
		var edits []object
		for _, match := range page.Matches {
			if require.Contains(t, match.Text, oldName); !isRenamed[match.Path] {
				isRenamed[match.Path] = true
				edits = append(edits, object{
					"op": "edit", "path": match.Path, "base_version": match.Version, "old_text": oldName, "new_text": newName, "replace_all": true,
				})
			}
		}
		if cursor = page.NextCursor; len(edits) > 0 {
			require.Equal(t, "applied", callTool("save_change", object{"files": edits}).Status)
		}
	}
	require.Greater(t, pageCount, 1)
	require.Empty(t, callTool("search_files", object{"pattern": oldName}).Matches)

	c.Run("checkout", result)
	expected := gittest.ReadTree(t, source)
	for path, content := range expected {
		expected[path] = strings.ReplaceAll(content, oldName, newName)
	}
	require.Equal(t, expected, gittest.ReadTree(t, result))
	build := exec.Command("go", "build", "./...")
	build.Dir = result
	output, err := build.CombinedOutput()
	require.NoError(t, err, string(output))
}
