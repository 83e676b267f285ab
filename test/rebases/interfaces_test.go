package rebases

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func sendRequest(t *testing.T, method, url string, body []byte) (statusCode int, _ string) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, url, bytes.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(text)
}

func TestHTTP(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	f, ctx, route := newFixture(t, c, "a"), testcluster.NewContext(t), c.Servers[0]+"/v1/agents/a/changes/"
	creation := newPut("new", "\xff", 0).WithMode(client.ModeExecutable)
	_, err := f.agent.Save(ctx, newChange(newPut("f", oursText, f.createStaleBase("f")), creation))
	require.NoError(t, err)
	const rebasedPut = `{"op":"put","path":"f","base_version":2,"content":"ours\n2\ntheirs\n"}`
	const unchangedPut = `{"op":"put","path":"new","base_version":0,"mode":"executable","content_base64":"/w=="}`

	_, body := sendRequest(t, http.MethodPost, route+"1/turn?attempt_duration=5ms&timeout=2m", nil)
	require.JSONEq(t, `{"granted":true,"position":3,"changed_files":[{"path":"f"}]}`, body)
	_, body = sendRequest(t, http.MethodGet, route+"1/rebase?omit_unchanged=true&at=latest&min_position=3&timeout=2m", nil)
	require.JSONEq(t, `{"message":"Edit","files":[`+rebasedPut+`]}`, body)
	_, body = sendRequest(t, http.MethodGet, route+"1/rebase?timeout=2m", nil)
	require.JSONEq(t, `{"message":"Edit","files":[`+rebasedPut+","+unchangedPut+`]}`, body)

	_, body = sendRequest(t, http.MethodPost, c.Servers[0]+"/v1/agents/a/open?timeout=2m", nil)
	require.JSONEq(t, `{"epoch":2,"next_sequence":2}`, body)
	change := map[string]any{"epoch": 2}
	_, body = sendRequest(t, http.MethodGet, route+"1/rebase?timeout=2m", nil)
	require.NoError(t, json.Unmarshal([]byte(body), &change))
	encoded, err := json.Marshal(change)
	require.NoError(t, err)
	for range 2 { // the first response may have been lost
		_, body = sendRequest(t, http.MethodPut, route+"2?timeout=2m", encoded)
		require.JSONEq(t, `{"agent":"a","sequence":2,"status":"applied","position":4}`, body)
	}
	require.Equal(t, mergedText, f.readFile("f"))

	f.saveAsRival(newPut("f", "other\n2\ntheirs\n", 4))
	statusCode, body := sendRequest(t, http.MethodGet, route+"1/rebase?timeout=2m", nil)
	require.Equal(t, http.StatusConflict, statusCode)
	require.Regexp(t, `"code":"merge_conflict".*"paths":\["f"\]`, body)
	for request, expected := range map[string]int{
		"GET 2/rebase?": 400, "GET 1/rebase?at=2&": 400, "GET 0/rebase?": 400, "GET 1/rebase?omit_unchanged=x&": 400, "GET 3/rebase?": 404,
		"POST 2/turn?": 400, "POST 1/turn?attempt_duration=5&": 400, "POST 1/turn?first_position=x&": 400, "POST 3/turn?": 404,
	} {
		method, target, _ := strings.Cut(request, " ")
		statusCode, body := sendRequest(t, method, route+target+"timeout=2m", nil)
		require.Equal(t, expected, statusCode, "%s: %s", request, body)
	}
}

func TestALargeChangeOverHTTP(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	f, route, padding := newFixture(t, c, "a"), c.Servers[0]+"/v1/agents/a/changes/1/", strings.Repeat("é padding\n", 4<<10)
	edit := newChange(newPut("f", oursText, f.createStaleBase("f")))
	for index := range 200 {
		edit.Files = append(edit.Files, newPut(fmt.Sprint("new/", index), fmt.Sprint(padding, index), 0))
	}
	_, err := f.agent.Save(testcluster.NewContext(t), edit)
	require.NoError(t, err)
	_, body := sendRequest(t, http.MethodPost, route+"turn?timeout=2m", nil)
	require.JSONEq(t, `{"granted":true,"position":3,"changed_files":[{"path":"f"}]}`, body)
	_, body = sendRequest(t, http.MethodGet, route+"rebase?timeout=2m", nil)
	var rebased struct{ Files []struct{ Content string } }
	require.NoError(t, json.Unmarshal([]byte(body), &rebased))
	require.Len(t, rebased.Files, len(edit.Files))
	require.Equal(t, mergedText, rebased.Files[0].Content)
	for index, file := range rebased.Files[1:] {
		require.True(t, file.Content == fmt.Sprint(padding, index), index)
	}
}

// The commands share the default agent, so they also fence each other between attempts.
func TestConcurrentPutCommandsApplyOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	f := newFixture(t, c, "a")
	f.saveAsRival(newPut(".gitattributes", "f merge=union\n", 0), newPut("f", "", 0))
	var group errgroup.Group
	var expected []string
	for index := range 8 {
		expected = append(expected, fmt.Sprintln("line", index))
		arguments := []string{"put", "f", "--rebase", "--base-version", "1", "--timeout", testcluster.Timeout.String()}
		invocation := testcluster.Invocation{Arguments: arguments, Stdin: expected[index], Environment: c.GetEnvironment()}
		group.Go(testcluster.NewCommand(t, invocation).Run)
	}
	require.NoError(t, group.Wait())
	requireSameLines(t, expected, f.readFile("f"))
}

func TestPutCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	f := newFixture(t, c, "a")
	arguments := []string{"put", "f", "--rebase", "--base-version", fmt.Sprint(f.createStaleBase("f"))}
	result := c.Invoke(testcluster.Invocation{Arguments: arguments, Stdin: oursText})
	require.Zero(t, result.ExitCode, result.Stderr)
	result = c.Invoke(testcluster.Invocation{Arguments: arguments, Stdin: "other\n2\n3\n"})
	require.Equal(t, 3, result.ExitCode)
	require.Contains(t, result.Stderr, "the same or adjacent lines")
	result = c.Invoke(testcluster.Invocation{Arguments: append(arguments, "--wait", "durable"), Stdin: oursText})
	require.Contains(t, result.Stderr, "--rebase needs the outcome")
	require.Equal(t, mergedText, f.readFile("f"))
}

// fileState is one side of a merge. The zero value is an absent file.
type fileState struct {
	mode    client.Mode
	content string
}

func drawEdit(random *rand.Rand, base fileState) fileState {
	lines := slices.Collect(strings.Lines(base.content))
	for range random.IntN(3) {
		index := random.IntN(len(lines) + 1)
		lines = slices.Replace(lines, index, min(index+random.IntN(2), len(lines)), fmt.Sprintln("edit", random.IntN(2)))
	}
	edited := fileState{max(base.mode, client.ModeFile), strings.Join(lines, "")}
	switch choice := random.IntN(16); {
	case choice == 0:
		return fileState{client.ModeSymlink, fmt.Sprint("target", random.IntN(2))}
	case choice == 1:
		return fileState{client.ModeFile, edited.content + "\x00"}
	case choice < 5, base.mode == client.ModeSymlink:
		edited.mode = client.ModeFile + client.Mode(random.IntN(2))
	}
	return edited
}

func (s fileState) buildOperation(path string, version uint64) client.Operation {
	if s.mode == 0 {
		return client.Delete(path, client.BaseVersion(version))
	}
	return newPut(path, s.content, version).WithMode(s.mode)
}

func (s fileState) writeTo(t *testing.T, path string) {
	require.NoError(t, os.RemoveAll(path))
	switch s.mode {
	case client.ModeSymlink:
		require.NoError(t, os.Symlink(s.content, path))
	case client.ModeExecutable:
		require.NoError(t, os.WriteFile(path, []byte(s.content), 0o755))
	default:
		require.NoError(t, os.WriteFile(path, []byte(s.content), 0o644))
	}
}

func readFileState(t *testing.T, path string) fileState {
	if target, err := os.Readlink(path); err == nil {
		return fileState{client.ModeSymlink, target}
	}
	info, err := os.Stat(path)
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return fileState{client.ModeFile + client.Mode(info.Mode()>>6&1), string(content)}
}

func TestARebaseGivesTheResultOfASync(t *testing.T) {
	t.Parallel()
	const fileCount = 240
	c := testcluster.Start(t)
	f, ctx, directory, random := newFixture(t, c, "a"), testcluster.NewContext(t), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	creations := []client.Operation{newPut(".gitattributes", "*.union merge=union\n*.binary binary\n", 0)}
	var theirEdits, ourEdits []client.Operation
	var paths []string
	ours := map[string]fileState{}
	for index := range fileCount {
		path := fmt.Sprintf("%03d.%s", index, []string{"text", "text", "union", "binary"}[index%4])
		base, version := fileState{}, uint64(0)
		if random.IntN(8) > 0 {
			base, version = drawEdit(random, fileState{content: "1\n2\n3\n4\n5\n6\n7\n8\n"}), 1
			creations = append(creations, base.buildOperation(path, 0))
		}
		theirs := drawEdit(random, base)
		if ours[path] = drawEdit(random, base); version != 0 && ours[path] != base && random.IntN(16) == 0 {
			theirs = fileState{}
		}
		paths, ourEdits = append(paths, path), append(ourEdits, ours[path].buildOperation(path, version))
		theirEdits = append(theirEdits, theirs.buildOperation(path, version))
	}
	f.saveAsRival(creations...)
	c.Run("checkout", directory)
	for path, state := range ours {
		state.writeTo(t, filepath.Join(directory, path))
	}
	f.saveAsRival(theirEdits...)
	var synced struct{ Conflicts []struct{ Path string } }
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"sync", "--json"}, Directory: directory})
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &synced), result.Stderr)
	require.InDelta(t, fileCount/2, len(synced.Conflicts), fileCount/3)

	for index, path := range paths {
		receipt, err := f.agent.SaveWithRebase(ctx, newChange(ourEdits[index]))
		require.NoError(t, err)
		isConflict := slices.Contains(synced.Conflicts, struct{ Path string }{path})
		if require.Equal(t, isConflict, receipt.Status == client.StatusConflict, path); !isConflict {
			file, err := f.store.ReadLatestFile(ctx, path)
			require.NoError(t, err)
			require.Equal(t, readFileState(t, filepath.Join(directory, path)), fileState{file.Mode, string(file.Content)}, path)
		}
	}
}
