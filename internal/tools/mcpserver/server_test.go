package mcpserver

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestACodingAgentReadsEditsAndSeesConflicts(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	command := testcluster.NewCommand(t,
		testcluster.Invocation{Arguments: []string{"mcp", "--agent", "model"}, Environment: c.GetEnvironment()})
	command.Stdin = nil
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(ctx, &mcp.CommandTransport{Command: command}, nil)
	require.NoError(t, err)
	defer session.Close()
	callTool := func(name, arguments string, expectsError bool) string {
		result, err := session.CallTool(ctx, &mcp.CallToolParams{Name: name, Arguments: json.RawMessage(arguments)})
		require.NoError(t, err)
		text := result.Content[0].(*mcp.TextContent).Text
		require.Equal(t, expectsError, result.IsError, text)
		return text
	}
	require.JSONEq(t, `{"agent":"model","sequence":1,"status":"applied","position":1}`, callTool("save_change", `{"message":"Add","files":[
		{"op":"put","path":"src/a","base_version":0,"content":"one two\n"},{"op":"put","path":"src/b","base_version":0,"content":""}]}`, false))
	edit := `{"files":[{"op":"edit","path":"src/a","base_version":1,"old_text":%q,"new_text":"three"}]}`
	require.Contains(t, callTool("save_change", fmt.Sprintf(edit, "o"), true), "old_text occurs 2 times")
	require.Contains(t, callTool("save_change", `{"files":[{"op":"put","path":"src/a","base_version":1}]}`, true), "nothing was saved")
	require.Contains(t, callTool("save_change", fmt.Sprintf(edit, "two"), false), `"applied"`)
	conflict := callTool("save_change", fmt.Sprintf(edit, "one"), false)
	require.Contains(t, conflict, `"version_mismatch"`)
	require.JSONEq(t, conflict, callTool("get_outcome", `{"sequence":3}`, false))

	require.JSONEq(t, `{"content":"one three\n","mode":"file","position":3,"size":10,"version":2}`,
		callTool("read_file", `{"path":"src/a"}`, false))
	require.Contains(t, callTool("read_file", `{"path":"src/a","at":"0"}`, true), "not_found")
	require.Contains(t, callTool("list_files", `{"prefix":"src","limit":1}`, false), `"next_offset":1`)
	require.Regexp(t, `^[^}]*"src/b"[^}]*}]`, callTool("list_files", `{"offset":1}`, false))
	require.JSONEq(t, `{"files":[{"path":"src","mode":"directory"}],"position":3}`, callTool("list_files", `{"depth":1}`, false))
	require.Contains(t, callTool("list_files", `{"depth":2}`, true), "depth is 2")
	require.Contains(t, callTool("list_files", `{"prefix":"src/a"}`, true), "is a file")
	require.Contains(t, callTool("read_history", `{"path":"src/a","limit":2}`, false), `"next_to":1`)
	require.Contains(t, callTool("show_change", `{"position":2}`, false), `-one two\n+one three\n`)
}

func TestPagesDoNotSplitCharacters(t *testing.T) {
	content, joined := strings.Repeat("€", maxPageBytes), ""
	for offset, hasMore := uint64(0), true; hasMore; {
		page, _, err := getPage([]byte(content), offset, maxPageBytes)
		require.NoError(t, err)
		joined += page["content"].(string)
		offset, hasMore = page["next_offset"].(uint64)
	}
	require.Equal(t, content, joined)
}
