package mcpserver

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestSavesKeepTheFormatOrAreRefused(t *testing.T) {
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	command := testcluster.NewCommand(t, testcluster.Invocation{Arguments: []string{"mcp"}, Environment: c.GetEnvironment()})
	command.Stdin = nil
	session, err := mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(ctx, &mcp.CommandTransport{Command: command}, nil)
	require.NoError(t, err)
	defer session.Close()
	store := c.Dial()
	agent, err := store.OpenAgent(ctx, "setup")
	require.NoError(t, err)
	formatEdit := func(oldText, newText string) string {
		return fmt.Sprintf(`"op":"edit","old_text":%q,"new_text":%q`, oldText, newText)
	}
	formatPut := func(content string) string { return fmt.Sprintf(`"op":"put","content":%q`, content) }
	const replaceAll, nextFile = `,"replace_all":true`, "<next file>"
	for name, test := range map[string]struct {
		base, fields, expected, refusal string
		mode                            client.Mode
	}{
		"delete with old_text": {base: "a\n", fields: `"op":"delete","old_text":"a"`, refusal: "old_text"},
		"delete with mode":     {base: "a\n", fields: `"op":"delete","mode":"file"`, refusal: "mode"},
		"assert with content":  {base: "a\n", fields: `"op":"assert","content":"b"`, refusal: "content"},
		"put with old_text":    {base: "a b\n", fields: formatPut("c") + `,"old_text":"a"`, refusal: "old_text"},
		"edit with content":    {base: "a\n", fields: formatEdit("a", "b") + `,"content":"c"`, refusal: "content"},
		"unknown argument":     {base: "a\n", fields: formatEdit("a", "b") + `,"line":1`, refusal: "line"},
		"repeated argument":    {base: "a b\n", fields: formatEdit("a", "c") + `,"old_text":"b"`, refusal: "duplicate"},
		"lone surrogate":       {base: "a\n", fields: `"op":"put","content":"\ud83d"`, refusal: "surrogate"},
		"invalid UTF-8":        {base: "a\n", fields: "\"op\":\"put\",\"content\":\"\xe9\"", refusal: "UTF-8"},
		"overlapping matches":  {base: "aaa\n", fields: formatEdit("aa", "b"), refusal: "occurs 2 times"},

		"edit of CRLF":          {base: "a\r\nb\r\n", fields: formatEdit("a", "x\ny"), expected: "x\r\ny\r\nb\r\n"},
		"edit across CRLF":      {base: "a\r\nb\r\n", fields: formatEdit("a\nb", "b\na"), expected: "b\r\na\r\n"},
		"edit from a line feed": {base: "a\r\nb\r\n", fields: formatEdit("\nb", ""), expected: "a\r\n"},
		"edit with exact CRLF":  {base: "a\r\nb\r\n", fields: formatEdit("a\r\n", "c\r\n"), expected: "c\r\nb\r\n"},
		"edit of endings only":  {base: "a\r\nb\r\n", fields: formatEdit("a\r\n", "a\n"), refusal: "line endings"},
		"CRLF into LF":          {base: "a\nb\n", fields: formatEdit("a", "x\r\ny"), refusal: "line endings"},
		"LF into CR":            {base: "a\rb\r", fields: formatEdit("a", "x\ny"), refusal: "line endings"},
		"LF over CR":            {base: "a\rb\r", fields: formatPut("x\ny\n"), refusal: "line endings"},
		"edit with exact CR":    {base: "a\rb\r", fields: formatEdit("a", "x\ry"), expected: "x\ry\rb\r"},
		"CR before LF":          {base: "a\nb\n", fields: formatEdit("a", "x\r"), refusal: "CR"},
		"edit of mixed":         {base: "a\nb\r\n", fields: formatEdit("b", "x\ny"), expected: "a\nx\r\ny\r\n"},
		"edit across mixed":     {base: "a\nb\r\n", fields: formatEdit("a\nb", "x\ny\nz"), refusal: "mixed"},
		"two matches in mixed":  {base: "a\na\r\n", fields: formatEdit("a\n", ""), refusal: "occurs 2 times"},
		"put over CRLF":         {base: "a\r\n", fields: formatPut("b\nc\n"), expected: "b\r\nc\r\n"},
		"put over mixed":        {base: "a\nb\r\n", fields: formatPut("a\nc\n"), refusal: "mixed"},
		"put over a BOM":        {base: "\ufeffa\n", fields: formatPut("b\n"), expected: "\ufeffb\n"},
		"exact bytes":           {base: "\ufeffa\r\n", fields: `"op":"put","content_base64":"Ygo="`, expected: "b\n"},
		"edit over a mark":      {base: "\ufeffa\n", fields: formatEdit("\ufeffa", "b"), expected: "\ufeffb\n"},
		"edit before a mark":    {base: "\ufeffa\n", fields: formatEdit("\ufeffa", "b\n\ufeffa"), expected: "\ufeffb\na\n"},
		"edit of only a mark":   {base: "\ufeffa\n", fields: formatEdit("\ufeff", ""), refusal: "byte order mark"},
		"edit that adds a mark": {base: "a\n", fields: formatEdit("a", "\ufeffb"), refusal: "byte order mark"},
		"target over a mark":    {base: "\ufeffa", mode: client.ModeSymlink, fields: formatPut("b") + `,"mode":"symlink"`, expected: "b"},

		"ASCII into Latin-1":   {base: "\xe9 a\n", fields: formatEdit("a", "b"), expected: "\xe9 b\n"},
		"UTF-8 into Latin-1":   {base: "\xe9 a\n", fields: formatEdit("a", "é"), refusal: "not UTF-8"},
		"UTF-8 over Latin-1":   {base: "\xe9 a\n", fields: formatPut("é b\n"), refusal: "not UTF-8"},
		"edit of Shift-JIS":    {base: "\x83A\n", fields: formatEdit("A", "B"), refusal: "inside a character"},
		"deletion after CR":    {base: "a\rX\n", fields: formatEdit("X", ""), refusal: "CR"},
		"mark inside new_text": {base: "\ufeffa\n", fields: formatEdit("a", "'\ufeff'"), expected: "\ufeff'\ufeff'\n"},
		"edit of UTF-16":       {base: "a\x00b\x00", fields: formatEdit("a", "cd"), refusal: "UTF-16"},

		"empty unused arguments": {base: "a\n", fields: formatEdit("a", "b") + `,"content":"","content_base64":"","mode":""`, expected: "b\n"},
		"empty text and base64":  {base: "a\n", fields: formatPut("") + `,"content_base64":"Ygo=","old_text":""`, expected: "b\n"},
		"empty put with an edit": {base: "a\n", fields: formatPut("") + `,"new_text":"b"`, refusal: "new_text"},
		"null new_text":          {base: "a\n", fields: `"op":"edit","old_text":"a","new_text":null`, refusal: "new_text"},
		"put with replace_all":   {base: "a\n", fields: formatPut("b") + replaceAll, refusal: "replace_all"},
		"replace all":            {base: "aaaaa a\n", fields: formatEdit("aa", "aab") + replaceAll, expected: "aabaaba a\n"},
		"replace none":           {base: "a\n", fields: formatEdit("b", "c") + replaceAll, refusal: "occurs 0 times"},
		"replace all in mixed":   {base: "a\na\r\n", fields: formatEdit("a", "x\ny") + replaceAll, expected: "x\ny\nx\r\ny\r\n"},
		"replace all after mark": {base: "\ufeffa a\n", fields: formatEdit("a", "b") + replaceAll, expected: "\ufeffb b\n"},
		"two edits":              {base: "a b\n", fields: formatEdit("a", "c") + nextFile + formatEdit("c b", "d"), expected: "d\n"},
		"two edits that swap":    {base: "a b\n", fields: formatEdit("a", "b") + nextFile + formatEdit("b", "a"), refusal: "edit 2 of 2"},
		"edit and delete":        {base: "a\n", fields: formatEdit("a", "b") + nextFile + `"op":"delete"`, refusal: "appears twice"},
		"edits with two modes":   {base: "a\n", fields: formatEdit("a", "b") + `,"mode":"executable"` + nextFile + formatEdit("b", "c"), refusal: "mode"}, //nolint:lll // a table row

		"put over a symlink": {base: "a", mode: client.ModeSymlink, fields: formatPut("text"), refusal: "symlink"},
		"edit of a symlink":  {base: "a", mode: client.ModeSymlink, fields: formatEdit("a", "b"), refusal: "symlink"},
		"new target":         {base: "a", mode: client.ModeSymlink, fields: formatPut("b") + `,"mode":"symlink"`, expected: "b"},
		"executable":         {base: "a", mode: client.ModeExecutable, fields: formatPut("b"), expected: "b"},
	} {
		t.Run(name, func(t *testing.T) {
			mode := cmp.Or(test.mode, client.ModeFile)
			creation := client.Put(name, []byte(test.base), client.BaseVersion(0)).WithMode(mode)
			pending, err := agent.Submit(client.Change{Files: []client.Operation{creation}})
			require.NoError(t, err)
			receipt, err := pending.WaitForOutcome(ctx)
			require.NoError(t, err)
			start := fmt.Sprintf(`{"path":%q,"base_version":%d,`, name, receipt.Position)
			arguments := `{"files":[` + start + strings.ReplaceAll(test.fields, nextFile, "},"+start) + `}]}`
			result, err := session.CallTool(ctx, &mcp.CallToolParams{Name: "save_change", Arguments: json.RawMessage(arguments)})
			require.NoError(t, err)
			text := result.Content[0].(*mcp.TextContent).Text
			require.Equal(t, test.refusal != "", result.IsError, text)
			require.Contains(t, strings.ReplaceAll(text, fmt.Sprintf("%q", name), ""), cmp.Or(test.refusal, "applied"))
			snapshot, err := store.OpenSnapshot(ctx, "")
			require.NoError(t, err)
			file, err := snapshot.ReadFile(ctx, name)
			require.NoError(t, err)
			require.Equal(t, cmp.Or(test.expected, test.base), string(file.Content))
			require.Equal(t, mode, file.Mode)
		})
	}
}
