package mcpserver

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// maxResultBytes is about 25,000 tokens of base64, the densest text of a result.
const maxResultBytes = 35_000

// pageResult has the members of every tool's result.
type pageResult struct {
	Content, Message   string
	ContentBase64      []byte `json:"content_base64"`
	Position, Sequence uint64
	Files, Conflicts   []struct{ Path string }
	Changes            []struct{ Position uint64 }
	NextOffset         uint64 `json:"next_offset"`
	NextTo             uint64 `json:"next_to"`
	NextMessageOffset  uint64 `json:"next_message_offset"`
	StartLine          uint64 `json:"start_line"`
	EndLine            uint64 `json:"end_line"`
	TotalLines         uint64 `json:"total_lines"`
}

func (s rawSession) readPage(tool, format string, arguments ...any) (page pageResult) {
	text := s.callTool(tool, fmt.Sprintf(format, arguments...))
	require.LessOrEqual(s.t, len(text), maxResultBytes, tool)
	require.NoError(s.t, json.Unmarshal([]byte(text), &page), text)
	return page
}

func TestRequests(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	setup := startRawSession(t, c, "setup")
	setup.callTool("save_change", formatCreations(`1\n2\r\n3\n4`, "app/main.py", "app/[id].js", "old/file"))
	c.Run("rm", "old/file", "--force")

	t.Run("report a path that does not exist", func(t *testing.T) {
		s := startRawSession(t, c, "paths")
		for _, test := range [][3]string{
			{"list_files", `{"prefix":"ap"}`, `there is no directory ap`},
			{"list_files", `{"prefix":"ap","depth":1}`, `there is no directory ap`},
			{"list_files", `{"prefix":"app/*.py"}`, "patterns are not supported"},
			{"list_files", `{"prefix":"old"}`, `there is no directory old`},
			{"list_files", `{"prefix":"old","at":"1"}`, `"old/file"`},
			{"list_files", `{"at":"0"}`, `"files":[]`},
			{"read_file", `{"path":"app"}`, "is a directory"},
			{"read_file", `{"path":"app/[id].js"}`, `"content"`},
			{"read_history", `{"path":"app"}`, `"position":1,`},
			{"read_history", `{"path":"app/"}`, `"position":1,`},
			{"read_history", `{"prefix":"app/main.py"}`, `"position":1,`},
			{"read_history", `{"prefix":"old"}`, `"position":2,`},
			{"read_history", `{"path":"old"}`, "pass prefix"},
			{"read_history", `{"prefix":"ap"}`, `there is no directory ap`},
			{"read_history", `{"path":"app/*.py"}`, "patterns are not supported"},
			{"read_history", `{"path":"app/main.py","from":2}`, `{"changes":[]}`},
		} {
			assert.Contains(t, s.callTool(test[0], test[1]), test[2], test)
		}
	})

	t.Run("take what is unambiguous", func(t *testing.T) {
		s := startRawSession(t, c, "arguments")
		for _, test := range [][3]string{
			{"list_files", `{"prefix":"."}`, `"app/main.py"`},
			{"list_files", `{"prefix":"././app/","depth":"1","at":null,"offset":null,"limit":""}`, `"app/main.py"`},
			{"list_files", `null`, `"app/main.py"`},
			{"read_file", `{"path":"./app/main.py","at":1,"offset":0.0}`, `"position":1,`},
			{"read_history", `{"prefix":"./","agent":null,"to":"1"}`, `"position":1,`},
			{"show_change", `{"position":"2"}`, "old/file"},
			{"save_change", `{"message":null,"files":[{"op":"put","path":"./new/a","base_version":"0","content":"","mode":null}]}`, "applied"},
			{"save_change", `{"files":{"op":"PUT","path":"new/b","base_version":0,"content":"","replace_all":"false"}}`, "applied"},
			{"save_change", `{"files":"[{\"op\":\"put\",\"path\":\"new/c\",\"base_version\":0,\"content\":\"\"}]"}`, "applied"},
			{"read_file", `{"path":"new/a"}`, `"content":""`},

			{"read_file", `{"path":"app/main.py","offset":1.5}`, "expected an integer"},
			{"read_file", `{"path":"app/main.py","offset":-1}`, "expected an integer"},
			{"read_file", `{"path":"app/main.py","at":true}`, "expected a position or a tag"},
			{"read_file", `{"file":"app/main.py"}`, "the arguments are: path, at"},
			{"read_file", `{"path":"../app/main.py"}`, "forbidden component"},
			{"save_change", `{"files":[{"op":"put","path":"/home/a","base_version":0,"content":""}]}`, "empty component"},
			{"save_change", `{"files":[{"op":"put","path":"new/d","content":""}]}`, "base_version is missing"},
			{"save_change", `{"files":[{"op":"put","path":"new/d","base_version":null,"content":""}]}`, "base_version is missing"},
			{"save_change", `{"files":[{"op":"put","path":"new/d","base_version":"","content":""}]}`, "base_version is missing"},
			{"save_change", `{"files":[{"op":"put","path":"new/d","base_version":0,"content":{"a":1}}]}`, "nothing was done"},
			{"save_change", `{"files":[{"op":"put","path":"new/d","base_version":0,"content":null}]}`, "nothing was saved"},
		} {
			assert.Contains(t, s.callTool(test[0], test[1]), test[2], test)
		}
	})

	t.Run("read a range of lines", func(t *testing.T) {
		s := startRawSession(t, c, "lines")
		for arguments, expected := range map[string]pageResult{
			`"start_line":2,"line_count":2`:                    {Content: "2\r\n3\n", StartLine: 2, EndLine: 3},
			`"start_line":4,"line_count":18446744073709551615`: {Content: "4", StartLine: 4, EndLine: 4},
			`"start_line":3`:                                   {Content: "3\n4", StartLine: 3, EndLine: 4},
			`"line_count":1`:                                   {Content: "1\n", StartLine: 1, EndLine: 1},
		} {
			expected.Position, expected.TotalLines = 1, 4
			assert.Equal(t, expected, s.readPage("read_file", `{"path":"app/main.py","at":"1",%s}`, arguments))
		}
		assert.Contains(t, s.callTool("read_file", `{"path":"app/main.py","start_line":5}`), "start_line is 5, but the file has 4 lines")
	})

	t.Run("fit every page of a file", func(t *testing.T) {
		s := startRawSession(t, c, "pages")
		for index, line := range []string{"text\n", "\x01\"€\n", "\xff\n"} {
			content := strings.Repeat(line, 30_000)
			c.Invoke(testcluster.Invocation{Arguments: []string{"put", fmt.Sprint("large/", index)}, Stdin: content})
			for arguments, expected := range map[string]string{"": content, `,"start_line":5,"line_count":20000`: content[:20_000*len(line)]} {
				var joined string
				for page, isFirst := (pageResult{}), true; isFirst || page.NextOffset != 0; isFirst = false {
					page = s.readPage("read_file", `{"path":"large/%d","offset":%d%s}`, index, page.NextOffset, arguments)
					joined += page.Content + string(page.ContentBase64)
				}
				require.Equal(t, expected, joined)
			}
		}
	})

	t.Run("fit every page of a list", func(t *testing.T) {
		s := startRawSession(t, c, "lists")
		var paths []string
		for index := range 100 {
			paths = append(paths, fmt.Sprint("long/", strings.Repeat(strings.Repeat("x", 200)+"/", 10), index))
		}
		const changeCount = 12
		message := strings.Repeat("\x01", 64<<10)
		arguments := `{"message":"` + strings.Repeat(`\u0001`, len(message)) + `",` + formatCreations("text", paths...)[1:]
		var receipt pageResult
		for range changeCount {
			receipt = s.readPage("save_change", "%s", arguments)
		}
		countItems := func(tool, format string) (itemCount int) {
			for page, isFirst := (pageResult{}), true; isFirst || page.NextOffset+page.NextTo != 0; isFirst = false {
				page = s.readPage(tool, format, page.NextOffset+page.NextTo)
				itemCount += len(page.Files) + len(page.Conflicts) + len(page.Changes)
			}
			return itemCount
		}
		assert.Equal(t, len(paths), countItems("list_files", `{"prefix":"long","limit":2000,"offset":%d}`))
		assert.Equal(t, len(paths), countItems("get_outcome", `{"sequence":2,"offset":%d}`))
		assert.Equal(t, changeCount, countItems("read_history", `{"prefix":"long","to":%d}`))
		var joined string
		for page, isFirst := (pageResult{}), true; isFirst || page.NextMessageOffset != 0; isFirst = false {
			page = s.readPage("show_change", `{"position":%d,"message_offset":%d}`, receipt.Position, page.NextMessageOffset)
			joined += page.Message
		}
		assert.Equal(t, message, joined)
	})

	t.Run("refuse what would expand in memory", func(t *testing.T) {
		if testing.Short() {
			t.Skip("it builds a file of 128 MiB")
		}
		s := startRawSession(t, c, "bounds")
		long := strings.Repeat("1", 2<<20)
		for index, line := range []string{
			formatCall(7, "read_file", `{"`+long+`":1}`), formatCall(7, "read_file", `{"offset":`+long+`}`), formatCall(7, long, "{}"),
			formatCall(7, "read_file", `{"path":"`+long+`"}`), formatCall(7, "read_file", `{"path":"a","at":"`+long[:300<<10]+`"}`),
			formatCall(7, "save_change", `{"files":[{"op":"put","path":"`+long[:300<<10]+`"}]}`),
			formatCall(7, "save_change", `{"files":[`+strings.Repeat("{},", 1<<20)+`{}]}`),
			`{"jsonrpc":"2.0","id":7,"method":"ping","params":{"_meta":{"a":[` + strings.Repeat("{},", 1<<20) + `{}]}}}`,
			`{"jsonrpc":"2.0","id":7,"method":"` + long[:300<<10] + `"}`, "[" + strings.Repeat(`{"jsonrpc":"2.0","method":"a"},`, 10_000) + "0]",
		} {
			s.sendLine(line)
			var response json.RawMessage
			require.NoError(t, s.responses.Decode(&response))
			assert.Regexp(t, `"error":|"isError":true`, string(response[:min(len(response), maxResultBytes)]), index)
			assert.Less(t, len(response), maxResultBytes, index)
		}
		position := s.readPage("save_change", "%s", formatCreations(long, "expanded")).Position
		assert.Contains(t, s.callTool("save_change", fmt.Sprintf(
			`{"files":[{"op":"edit","path":"expanded","base_version":%d,"old_text":"1","new_text":%q,"replace_all":true}]}`, position, long)),
			"file size in bytes")
	})

	t.Run("have one type in each schema", func(t *testing.T) {
		s := startRawSession(t, c, "schemas")
		s.sendLine(`{"jsonrpc":"2.0","id":1,"method":"tools/list"}`)
		var response json.RawMessage
		require.NoError(t, s.responses.Decode(&response))
		assert.Contains(t, string(response), `"required":["op","path","base_version"]`)
		assert.NotContains(t, string(response), `"type":[`)
	})
}

func TestSessionStartsWhileTheClusterIsDown(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	gateway := c.GetNode("gateway-1")
	gateway.Stop()
	s := startRawSession(t, c, "early")
	require.Contains(t, s.callTool("save_change", formatCreations("", "a")), "nothing was done")
	gateway.Start()
	c.WaitUntilHealthy()
	require.Contains(t, s.callTool("save_change", formatCreations("", "a")), "applied")
}
