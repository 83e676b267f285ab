package search

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func putFile(t *testing.T, c *testcluster.Cluster, path, text string) {
	result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", path, "--force"}, Stdin: text})
	require.Zero(t, result.ExitCode, result.Stderr)
}

func getSearch(t *testing.T, c *testcluster.Cluster, query string) string {
	httpClient := http.Client{Transport: testcluster.CheckResponses(http.DefaultTransport)}
	response, err := httpClient.Get(c.Servers[0] + "/v1/search?" + query)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return fmt.Sprintf("%d %s", response.StatusCode, strings.ReplaceAll(string(body), "\n", ""))
}

func TestInterfaces(t *testing.T) {
	t.Parallel()
	testcluster.MarkAsSmokeTest(t)
	c, ctx := testcluster.Start(t), testcluster.NewContext(t)
	putFile(t, c, "src/a.go", "one\nOne two\n\xffone\n")
	putFile(t, c, "src/b.bin", "\x00one")
	putFile(t, c, "top", strings.Repeat("x", 5000)+"one"+strings.Repeat("y", 5000))
	runGrep := func(arguments ...string) testcluster.Result {
		return c.Invoke(testcluster.Invocation{Arguments: append([]string{"grep"}, arguments...)})
	}

	t.Run("HTTP", func(t *testing.T) {
		const first, end = `{"path":"src/a.go","version":1,"line":1,"text":"one"}`, `{"end":true}`
		const rest = `{"path":"src/a.go","version":1,"line":3,"text_base64":"/29uZQ=="}{"path":"src/b.bin","version":2,"binary":true}`
		for query, expected := range map[string]string{
			"pattern=one&prefix=src&limit=3":                                  "200 " + first + rest + end,
			"pattern=one&limit=1":                                             "200 " + first + `{"end":true,"truncated":true}`,
			"pattern=one&glob=*.*&start_after=src/a.go&start_after_line=1":    "200 " + rest + end,
			"pattern=ONE&ignore_case=true&files_only=true&at=1&progress=true": `{"path":"src/a.go","version":1}`,
			"pattern=.&fixed=true":                                            end,
			"pattern=(":                                                       "missing closing )",
			"":                                                                "the pattern is empty",
			"pattern=a&glob=src/":                                             `400 {"error":{"code":"invalid_argument","message":"glob is`,
			"pattern=a&limit=0":                                               "limit is 0",
			"pattern=a&at=99&timeout=0s":                                      "position_not_published",
		} {
			require.Contains(t, getSearch(t, c, query), expected, query)
		}
	})

	t.Run("command line", func(t *testing.T) {
		require.Equal(t, testcluster.Result{ExitCode: 1}, runGrep("three"))
		require.Equal(t, testcluster.Result{ExitCode: 1}, runGrep("three", "--glob", "*.go"))
		require.Contains(t, runGrep("one", "--glob", "src").Stderr, "selects no file")
		require.Equal(t, testcluster.Result{Stdout: "src/a.go:1:one\n", Stderr: "cutlog: there are more matches than --limit 1\n"},
			runGrep("one", "--limit", "1"))
		require.JSONEq(t, `{"path":"src/a.go","version":1,"line":2,"text":"One two"}`, runGrep("two", "--json").Stdout)
		for expected, arguments := range map[string][]string{"RE2": {"a("}, "no directory sr": {"one", "sr"}, "is a file": {"one", "top"}} {
			result := runGrep(arguments...)
			require.Equal(t, 2, result.ExitCode)
			require.Contains(t, result.Stderr, expected)
		}
	})

	t.Run("Go below a missing prefix or a file", func(t *testing.T) {
		snapshot := c.Dial().NewSnapshot(3)
		for prefix, expected := range map[string]error{"sr": client.ErrNotFound, "top": client.ErrNotFound, "src": nil, "": nil} {
			var lastError error
			for _, err := range snapshot.SearchFiles(ctx, client.SearchQuery{Pattern: "three", Prefix: prefix}) {
				lastError = err
			}
			require.ErrorIs(t, lastError, expected, prefix)
		}
	})

	t.Run("long line in MCP", func(t *testing.T) {
		match := startMCP(t, c)("search_files", object{"pattern": "one", "glob": "top"}).Matches[0]
		require.True(t, match.IsTruncated)
		require.Contains(t, match.Text, "xoney")
	})

	t.Run("file that indexers do not cache", func(t *testing.T) {
		data := []byte(strings.Repeat(strings.Repeat("z", 999)+"\n", 17_000) + "needle")
		version := c.SaveStored("raw", testcluster.NewStoredPut("large", 0, data, content.Part{Data: data}))
		require.Equal(t, fmt.Sprintf(`200 {"path":"large","version":%d,"line":17001,"text":"needle"}{"end":true}`, version),
			getSearch(t, c, "pattern=needle&timeout=2m"))
		require.Equal(t, 17_000, strings.Count(runGrep("zzzz", "--timeout", "2m").Stdout, "\n"))
	})

	t.Run("undecodable file", func(t *testing.T) {
		version := c.SaveStored("broken", testcluster.NewStoredPut("broken", 0, []byte("two"), content.Part{Data: []byte("six")}))
		result := runGrep("two")
		require.Equal(t, 2, result.ExitCode)
		require.Equal(t, "src/a.go:2:One two\n", result.Stdout)
		require.Contains(t, result.Stderr, `"broken"`)
		require.Regexp(t, `"path":"broken","version":\d+,"unreadable":{"code":"undecodable_content".*One two`, getSearch(t, c, "pattern=two"))
		matches := startMCP(t, c)("search_files", object{"pattern": "two"}).Matches
		require.Len(t, matches, 2)
		require.Equal(t, "undecodable_content", matches[0].Unreadable.Code)
		var paths []string
		var lastError error
		for match, err := range c.Dial().NewSnapshot(version).SearchFiles(ctx, client.SearchQuery{Pattern: "two"}) {
			paths, lastError = append(paths, match.Path), err
		}
		require.Equal(t, []string{"src/a.go", ""}, paths)
		require.ErrorIs(t, lastError, client.ErrUndecodableContent)
	})
}
