package mcpserver

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// rawSession talks to `cutlog mcp` line by line, so that it can send what the SDK's client would not.
type rawSession struct {
	t         *testing.T
	input     io.WriteCloser
	responses *json.Decoder
}

type rawResponse struct {
	ID     any
	Error  *struct{ Code int }
	Result struct {
		IsError bool
		Content []struct{ Text string }
	}
}

func startRawSession(t *testing.T, c *testcluster.Cluster, agent string) rawSession {
	return startSessionCommand(t, testcluster.Invocation{Arguments: []string{"mcp", "--agent", agent}, Environment: c.GetEnvironment()})
}

func startSessionCommand(t *testing.T, invocation testcluster.Invocation) rawSession {
	command := testcluster.NewCommand(t, invocation)
	command.Stdin = nil
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = input.Close(), command.Wait() })
	s := rawSession{t, input, json.NewDecoder(output)}
	s.sendLine(`{"jsonrpc":"2.0","id":0,"method":"initialize","params":{"protocolVersion":"2025-06-18"}}`)
	s.readResponse()
	s.sendLine(`{"jsonrpc":"2.0","method":"notifications/initialized"}`)
	return s
}

func (s rawSession) sendLine(line string) {
	_, err := fmt.Fprintln(s.input, line)
	require.NoError(s.t, err)
}

func (s rawSession) readResponse() (response rawResponse) {
	require.NoError(s.t, s.responses.Decode(&response))
	return response
}

func formatCall(id int, tool, arguments string) string {
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":%d,"method":"tools/call","params":{"name":%q,"arguments":%s}}`, id, tool, arguments)
}

func (s rawSession) callTool(tool, arguments string) string {
	s.sendLine(formatCall(1, tool, arguments))
	return s.readResponse().Result.Content[0].Text
}

func formatCreations(content string, paths ...string) string {
	var files []string
	for _, path := range paths {
		files = append(files, `{"op":"put","base_version":0,"path":"`+path+`","content":"`+content+`"}`)
	}
	return `{"files":[` + strings.Join(files, ",") + `]}`
}

func TestSessions(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	t.Run("survive malformed and large lines", func(t *testing.T) {
		s := startRawSession(t, c, "lines")
		for line, expectedID := range map[string]any{
			formatCall(7, "save_change", formatCreations("\t", "tab")): 7.0, `{"params":{"a":"` + "\t" + `"},"id":"last"}`: "last",
			`{"id":8}`: 8.0, "[]": nil, "text": nil, `{"jsonrpc":`: nil,
		} {
			s.sendLine(line)
			response := s.readResponse()
			require.NotNil(t, response.Error, line)
			require.Equal(t, expectedID, response.ID, line)
		}
		s.sendLine("\n\ufeff" + formatCall(9, "save_change", formatCreations(strings.Repeat("x", 17<<20), "large")) + " \r")
		require.Contains(t, s.readResponse().Result.Content[0].Text, "applied")
	})

	t.Run("respond to a batch with notifications", func(t *testing.T) {
		const notification = `{"jsonrpc":"2.0","method":"notifications/roots/list_changed"}`
		s := startRawSession(t, c, "batches")
		s.sendLine("[" + notification + "]")
		s.sendLine("[" + notification + "," + notification + "," + formatCall(1, "list_files", "{}") + "]")
		var responses []rawResponse
		require.NoError(t, s.responses.Decode(&responses))
		require.Len(t, responses, 1)
		require.Contains(t, responses[0].Result.Content[0].Text, `"files"`)
	})

	t.Run("refuse the ID of a running batch", func(t *testing.T) {
		s := startRawSession(t, c, "reuse")
		batch := "[" + formatCall(7, "list_files", `{"at":"999999"}`) + "]"
		s.sendLine(batch + "\n" + batch)
		require.NotNil(t, s.readResponse().Error)
		require.Contains(t, s.callTool("list_files", "{}"), `"files"`)
	})

	t.Run("continue a listing of the named head at its position", func(t *testing.T) {
		s := startRawSession(t, c, "named")
		s.callTool("save_change", formatCreations("", "named/a", "named/b", "named/c"))
		s.callTool("list_files", `{"prefix":"named","limit":1,"at":"head"}`)
		c.Run("rm", "named/a", "--force")
		s.callTool("save_change", formatCreations("", "other"))
		const secondPage = `{"prefix":"named","offset":1,"at":"head"}`
		require.Contains(t, s.callTool("list_files", secondPage), `"named/b"`)
		require.NotContains(t, s.callTool("list_files", secondPage), `"named/b"`, "a repeated call reads the head")
	})

	t.Run("keep the order of saves", func(t *testing.T) {
		const saveCount = 100
		s := startRawSession(t, c, "order")
		s.sendLine(formatCall(-1, "save_change", `{"files":"refused by the schema"}`))
		for sequence := 1; sequence <= saveCount; sequence++ {
			s.sendLine(formatCall(sequence, "save_change", formatCreations(strings.Repeat("x", sequence%2*400), fmt.Sprint("order/", sequence))))
		}
		for range saveCount + 1 {
			if response := s.readResponse(); response.ID != -1.0 {
				require.Contains(t, response.Result.Content[0].Text, fmt.Sprintf(`"sequence":%v,`, response.ID))
			}
		}
	})

	t.Run("save again after a fence", func(t *testing.T) {
		s := startRawSession(t, c, "fenced")
		require.Contains(t, s.callTool("save_change", formatCreations("", "fenced/1")), "applied")
		c.Run("put", "fenced/rival", "--agent", "fenced")
		require.Contains(t, s.callTool("save_change", formatCreations("", "fenced/2")), "nothing was saved")
		require.Contains(t, s.callTool("save_change", formatCreations("", "fenced/2")), "applied")
	})

	t.Run("continue a listing at its position", func(t *testing.T) {
		s := startRawSession(t, c, "pages")
		s.callTool("save_change", formatCreations("a < b && c", "pages/a", "pages/<b>", "pages/c"))
		require.Contains(t, s.callTool("list_files", `{"prefix":"pages","limit":1}`), `"pages/<b>"`)
		require.Contains(t, s.callTool("read_file", `{"path":"pages/a"}`), "a < b && c")
		c.Run("rm", "pages/<b>", "--force")
		require.Contains(t, s.callTool("list_files", `{"prefix":"pages","offset":1}`), `"pages/a"`)
		require.NotContains(t, s.callTool("list_files", `{"prefix":"pages","offset":1}`), `"pages/a"`, "a repeated call reads the head")
		require.Contains(t, s.callTool("list_files", `{"prefix":"pages","offset":9}`), "offset is 9")
	})

	t.Run("continue a listing after at, and after a failure", func(t *testing.T) {
		s := startRawSession(t, c, "tagged")
		s.callTool("save_change", formatCreations("", "tagged/a", "tagged/b", "tagged/c"))
		c.Run("tag", "listed")
		c.Run("rm", "tagged/a", "--force")
		require.Contains(t, s.callTool("list_files", `{"prefix":"tagged","limit":1,"at":"listed"}`), `"tagged/a"`)
		require.Contains(t, s.callTool("list_files", `{"prefix":"tagged","offset":1,"at":"missing"}`), "not_found")
		require.Contains(t, s.callTool("list_files", `{"prefix":"tagged","offset":1}`), `"tagged/b"`)
	})

	t.Run("read the head after a save, despite an unfinished listing with at", func(t *testing.T) {
		s := startRawSession(t, c, "historical")
		s.callTool("save_change", formatCreations("", "historical/a", "historical/b"))
		c.Run("tag", "historical")
		require.Contains(t, s.callTool("list_files", `{"prefix":"historical","limit":1,"at":"historical"}`), "next_offset")
		s.callTool("save_change", formatCreations("", "historical/c"))
		require.Contains(t, s.callTool("list_files", `{"prefix":"historical","offset":1}`), `"historical/c"`)
	})

	t.Run("page the conflicts of a receipt", func(t *testing.T) {
		s := startRawSession(t, c, "conflicts")
		var paths []string
		for index := range defaultItemCount + 1 {
			paths = append(paths, fmt.Sprint("conflicts/", index))
		}
		s.callTool("save_change", formatCreations("", paths...))
		receipt := s.callTool("save_change", formatCreations("", paths...))
		require.Equal(t, defaultItemCount, strings.Count(receipt, "version_mismatch"))
		require.Contains(t, receipt, `"conflict_count":201,"next_offset":200`)
		require.Equal(t, 1, strings.Count(s.callTool("get_outcome", `{"sequence":2,"offset":200}`), "version_mismatch"))
	})
}

func TestServerStartsWhileTheLocalProxyIsDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls", "--sequencers", "1")
	proxy := c.StartProxy(strings.TrimSpace(c.Run("token", "create", "--role", "writer", "--agent", "bound")))
	proxy.Stop()
	session := startSessionCommand(t, testcluster.Invocation{Arguments: []string{"mcp"}, Environment: proxy.GetEnvironment()})
	proxy.Start()
	require.Contains(t, session.callTool("save_change", formatCreations("text", "a")), `"agent":"bound"`)
}
