package gateway_test

import (
	"archive/tar"
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// awkwardPath has bytes that a URL must escape, and one that is not UTF-8.
const awkwardPath, awkwardURLPath = "odd/a b+%2F?#\xff", "odd/a%20b+%252F%3F%23%FF"

// readFixture is a cluster with this history:
//
//	1 alice puts the whole tree
//	2 alice edits src/a/x and deletes src/ab
//	3 bob loses a put of run.sh
type readFixture struct {
	*testcluster.Cluster
	alice *client.Agent
}

type readResponse struct {
	status int
	header http.Header
	body   string
}

func startReadFixture(t *testing.T) readFixture {
	f := readFixture{Cluster: testcluster.Start(t)}
	ctx, connected := testcluster.NewContext(t), f.Dial()
	var err error
	f.alice, err = connected.OpenAgent(ctx, "alice")
	require.NoError(t, err)
	bob, err := connected.OpenAgent(ctx, "bob")
	require.NoError(t, err)
	createFile := func(path, text string) client.Operation { return client.Put(path, []byte(text), client.Base{}) }
	saveOperations(t, f.alice, createFile("src/a/x", "one"), createFile("src/ab", "ab"), createFile("empty", ""),
		createFile("page.html", "<script>alert(1)</script>"), createFile(awkwardPath, "odd"),
		createFile("run.sh", "#!/bin/sh").WithMode(client.ModeExecutable), createFile("link", "../dangling").WithMode(client.ModeSymlink),
		createFile("module", strings.Repeat("ab", 20)).WithMode(client.ModeSubmodule))
	saveOperations(t, f.alice, client.Put("src/a/x", []byte("two"), client.BaseVersion(1)), client.Delete("src/ab", client.BaseVersion(1)))
	saveOperations(t, bob, createFile("run.sh", "lost"))
	return f
}

func saveOperations(t *testing.T, agent *client.Agent, operations ...client.Operation) uint64 {
	receipt, err := agent.Save(testcluster.NewContext(t), client.Change{Message: "message", Files: operations})
	require.NoError(t, err)
	return receipt.Position
}

// openResponse follows no redirect. header holds names and values, alternately.
func (f readFixture) openResponse(t *testing.T, method, target, body string, header ...string) *http.Response {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), method, f.Servers[0]+target, strings.NewReader(body))
	require.NoError(t, err)
	for ; len(header) > 0; header = header[2:] {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	return response
}

func (f readFixture) sendRequest(t *testing.T, method, target, body string, header ...string) readResponse {
	response := f.openResponse(t, method, target, body, header...)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return readResponse{response.StatusCode, response.Header, string(data)}
}

func (f readFixture) getOK(t *testing.T, target string) readResponse {
	response := f.sendRequest(t, http.MethodGet, target, "")
	require.Equal(t, http.StatusOK, response.status, "%s: %s", target, response.body)
	return response
}

// getLines decodes a finite stream, and requires its end marker.
func getLines[T any](t *testing.T, f readFixture, target string) (elements []T) {
	body, hasEnd := strings.CutSuffix(f.getOK(t, target).body, `{"end":true}`+"\n")
	require.True(t, hasEnd, body)
	for line := range strings.Lines(body) {
		var element T
		require.NoError(t, json.Unmarshal([]byte(line), &element))
		elements = append(elements, element)
	}
	return elements
}

func describeArchive(t *testing.T, response readResponse) (members []string) {
	require.Equal(t, http.StatusOK, response.status, response.body)
	for archive := tar.NewReader(strings.NewReader(response.body)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return members
		}
		require.NoError(t, err)
		data, err := io.ReadAll(archive)
		require.NoError(t, err)
		members = append(members, fmt.Sprintf("%s %s %s%s", header.FileInfo().Mode(), header.Name, header.Linkname, data))
	}
}

func TestReadRoutes(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	f := startReadFixture(t)
	// The later subtests extend the history.
	t.Run("head and status", f.testHeadAndStatus)
	t.Run("files", f.testFiles)
	t.Run("tree and diff", f.testTreeAndDiff)
	t.Run("archive", f.testArchive)
	t.Run("history", f.testHistory)
	t.Run("tags", f.testTags)
	t.Run("errors", f.testErrors)
	t.Run("waiting for a position", f.testWaitingForPosition)
	t.Run("edits are stored as deltas", f.testDeltas)
	t.Run("stalled readers", f.testStalledReaders)
	t.Run("no indexer", f.testNoIndexer)
}

func (f readFixture) testHeadAndStatus(t *testing.T) {
	var head client.Head
	require.NoError(t, json.Unmarshal([]byte(f.getOK(t, "/v1/head").body), &head))
	last := getLines[client.PublishedChange](t, f, "/v1/history?from=3")[0]
	require.Equal(t, client.Head{Position: 3, HistoryHash: last.HistoryHash, TreeDigest: last.TreeDigest}, head)
	var status client.ClusterStatus
	require.NoError(t, json.Unmarshal([]byte(f.getOK(t, "/v1/status").body), &status))
	require.Len(t, status.Nodes, len(f.Nodes))
	require.Contains(t, f.getOK(t, "/metrics").body, `cutlog_gateway_requests_total{result="ok",route="GET /v1/head"}`)
}

func (f readFixture) testFiles(t *testing.T) {
	for target, expected := range map[string]string{
		"/v1/files/src/a/x": "two", "/v1/files/src%2Fa%2Fx?at=1": "one", "/v1/files/empty": "", "/v1/files/link": "../dangling",
		"/v1/files/" + awkwardURLPath: "odd", "/v1/history/3/files/run.sh": "lost", "/v1/history/1/files/" + awkwardURLPath: "odd",
	} {
		require.Equal(t, expected, f.getOK(t, target).body, target)
	}
	header := f.getOK(t, "/v1/files/page.html?at=2").header
	entityTag := fmt.Sprintf(`"%x"`, sha256.Sum256([]byte("<script>alert(1)</script>")))
	for name, expected := range map[string]string{
		"Cutlog-Position": "2", "Cutlog-Version": "1", "Cutlog-Mode": "file", "ETag": entityTag, "Content-Type": "application/octet-stream",
		"X-Content-Type-Options": "nosniff", "Content-Security-Policy": "sandbox; default-src 'none'", "Cutlog-Size": "25",
	} {
		require.Equal(t, expected, header.Get(name), name)
	}
	require.Equal(t, "executable", f.getOK(t, "/v1/history/3/files/run.sh").header.Get("Cutlog-Mode"))
	require.Equal(t, http.StatusNotModified, f.sendRequest(t, "GET", "/v1/files/page.html", "", "If-None-Match", entityTag).status)
	require.Equal(t, "script", f.sendRequest(t, "GET", "/v1/files/page.html", "", "Range", "bytes=1-6").body)
	require.Equal(t, "25", f.sendRequest(t, "HEAD", "/v1/files/page.html", "").header.Get("Content-Length"))
}

func (f readFixture) testTreeAndDiff(t *testing.T) {
	one := client.Entry{Path: "src/a/x", Version: 1, Mode: client.ModeFile, Size: 3, SHA256: sha256.Sum256([]byte("one"))}
	two := client.Entry{Path: "src/a/x", Version: 2, Mode: client.ModeFile, Size: 3, SHA256: sha256.Sum256([]byte("two"))}
	require.Equal(t, []client.Entry{one}, getLines[client.Entry](t, f, "/v1/tree?at=1&prefix=src/a"))
	require.Equal(t, awkwardPath, getLines[client.Entry](t, f, "/v1/tree?prefix=odd/")[0].Path)
	require.Len(t, getLines[client.Entry](t, f, "/v1/tree?prefix="), 7)
	require.Empty(t, getLines[client.Entry](t, f, "/v1/tree?at=0"))
	require.Equal(t, "3", f.getOK(t, "/v1/tree").header.Get("Cutlog-Position"))

	differences := getLines[client.Difference](t, f, "/v1/diff?from=1")
	require.Len(t, differences, 2)
	require.Equal(t, client.Difference{Path: "src/a/x", Old: &one, New: &two}, differences[0])
	require.Nil(t, differences[1].New)
	require.Equal(t, []client.Difference{{Path: "src/a/x", Old: &two, New: &one}},
		getLines[client.Difference](t, f, "/v1/diff?from=3&to=1&prefix=src/a"))
}

func (f readFixture) testArchive(t *testing.T) {
	require.Equal(t, []string{
		"-rw-r--r-- empty ", "Lrwxrwxrwx link ../dangling", "drwxr-xr-x module/ ", "-rw-r--r-- " + awkwardPath + " odd",
		"-rw-r--r-- page.html <script>alert(1)</script>", "-rwxr-xr-x run.sh #!/bin/sh", "-rw-r--r-- src/a/x two",
	}, describeArchive(t, f.getOK(t, "/v1/archive")))
	expected := []string{"-rw-r--r-- src/a/x one", "-rw-r--r-- src/ab ab"}
	require.Equal(t, expected, describeArchive(t, f.getOK(t, "/v1/archive?at=1&prefix=src")))
	require.Equal(t, expected, describeArchive(t,
		f.sendRequest(t, "POST", "/v1/archive?at=1", `{"paths":["src/ab","src/ab"],"paths_base64":["c3JjL2EveA=="]}`)))
}

func (f readFixture) testHistory(t *testing.T) {
	for query, expected := range map[string][]uint64{
		"": {1, 2, 3}, "from=2&to=2": {2}, "to=0": nil, "from=4": nil, "agent=bob": {3}, "path=run.sh": {1, 3},
		"prefix=src": {1, 2}, "prefix=src/ab": nil, "reverse=true&limit=2": {3, 2}, "from=2&to=3&follow=true": {2, 3},
	} {
		var positions []uint64
		for _, published := range getLines[client.PublishedChange](t, f, "/v1/history?"+query) {
			if published.Position != 0 { // not a progress line
				positions = append(positions, published.Position)
			}
		}
		require.Equal(t, expected, positions, query)
	}
	var lost client.PublishedChange
	require.NoError(t, json.Unmarshal([]byte(f.getOK(t, "/v1/history/3").body), &lost))
	require.Equal(t, []client.Conflict{{Path: "run.sh", Reason: client.VersionMismatch, Position: 1, Agent: "alice"}}, lost.Conflicts)
	require.Equal(t, []client.PublishedOperation{{Kind: client.KindPut, Path: "run.sh", Size: 4, SHA256: sha256.Sum256([]byte("lost"))}},
		lost.Operations)
}

func (f readFixture) testTags(t *testing.T) {
	require.JSONEq(t, `{"tags":[]}`, f.getOK(t, "/v1/tags").body)
	require.JSONEq(t, `{"name":"night/one","position":1}`, f.sendRequest(t, "PUT", "/v1/tags/night/one", `{"position":1}`).body)
	require.JSONEq(t, `{"tags":[{"name":"night/one","position":1}]}`, f.getOK(t, "/v1/tags").body)
	require.Equal(t, "one", f.getOK(t, "/v1/files/src/a/x?at=night/one").body)
	require.Equal(t, http.StatusOK, f.sendRequest(t, "DELETE", "/v1/tags/night/one", "").status)
	require.JSONEq(t, `{"tags":[]}`, f.getOK(t, "/v1/tags").body)
}

func (f readFixture) testErrors(t *testing.T) {
	for code, requests := range map[client.ErrorCode][]string{
		client.ErrInvalidArgument: {
			"GET /v1/files", "GET /v1/files/", "GET /v1/files/src/../run.sh", "GET /v1/files/src/%2e%2e/run.sh", "GET /v1/files/src//a/x",
			"GET /v1/files/src/", "GET /v1/files/a%00", "GET /v1/files/.GIT/config", "GET /v1/files/empty?at=-1", "GET /v1/files/empty?position=1",
			"GET /v1/files/empty?at=1&at=2", "GET /v1/head?timeout=5", "GET /v1/head?at=%zz", "GET /v1/head?at=99999999999999999999",
			"GET /v1/tree?prefix=../x", "GET /v1/archive?prefix=/x", "GET /v1/diff", "GET /v1/history?follow=maybe", "GET /v1/history?limit=-1",
			"GET /v1/history?follow=true&agent=a%20b", "GET /v1/history?follow=true&reverse=true", "POST /v1/archive", "POST /v1/archive {}",
			`POST /v1/archive {"paths":[]}x`, `POST /v1/archive {"path":["a"]}`, "PUT /v1/tags/a {}",
			`PUT /v1/tags/7 {"position":1}`, "DELETE /v1/tags",
		},
		client.ErrNotFound: {
			"GET /v1/files/src/ab", "GET /v1/files/src", "GET /v1/files/empty?at=0", "GET /v1/tree?at=unknown", "GET /v1/history/0",
			"GET /v1/history/2/files/src/ab", `POST /v1/archive {"paths":["src/ab"]}`, "DELETE /v1/tags/unknown", "GET /v2/head", "DELETE /v1/head",
		},
		client.ErrPositionNotPublished: {
			"GET /v1/files/empty?at=4&timeout=0s", "GET /v1/tree?at=4&timeout=10ms",
			"GET /v1/archive?at=4&timeout=0s", "GET /v1/diff?from=4&timeout=0s",
			"GET /v1/history?to=4&timeout=0s", "GET /v1/history/18446744073709551615?timeout=0s", `PUT /v1/tags/a?timeout=0s {"position":4}`,
		},
		client.ErrLimitExceeded: {"GET /v1/files/" + strings.Repeat("a", 256), "PUT /v1/tags/a " + strings.Repeat("1", 5000)},
	} {
		for _, request := range requests {
			fields := append(strings.Fields(request), "")
			response := f.sendRequest(t, fields[0], fields[1], fields[2])
			require.Equal(t, code.HTTPStatus(), response.status, "%s: %s", request, response.body)
			require.Equal(t, "application/json", response.header.Get("Content-Type"), request)
			require.Contains(t, response.body, fmt.Sprintf(`{"error":{"code":%q`, string(code)), request)
		}
	}
}

func (f readFixture) testWaitingForPosition(t *testing.T) {
	follow := f.openResponse(t, "GET", "/v1/history?from=4&follow=true", "")
	defer follow.Body.Close()
	lines := bufio.NewScanner(follow.Body)
	require.True(t, lines.Scan())
	require.JSONEq(t, `{"progress":3}`, lines.Text())

	_, err := f.alice.Submit(client.Change{Files: []client.Operation{client.Put("src/a/x", []byte("three"), client.BaseVersion(2))}})
	require.NoError(t, err)
	require.Equal(t, "three", f.getOK(t, "/v1/files/src/a/x?at=4&timeout=3m").body)
	for lines.Scan() && lines.Text() == `{"progress":3}` {
	}
	require.Contains(t, lines.Text(), `"position":4`)
	require.True(t, lines.Scan())
	require.JSONEq(t, `{"progress":4}`, lines.Text())
}

// testDeltas edits, over HTTP, files that the gateway has never seen. A base that
// arrives late is not used, so it repeats until one is on time.
func (f readFixture) testDeltas(t *testing.T) {
	ctx, connected, text := testcluster.NewContext(t), f.Dial(), strings.Repeat("0123456789", 200_000)
	require.Equal(t, http.StatusOK, f.sendRequest(t, "POST", "/v1/agents/carol/open", "").status)
	sequence := 0
	testcluster.WaitUntil(t, func() error {
		sequence++
		path := fmt.Sprint("edited/", sequence)
		version := saveOperations(t, f.alice, client.Put(path, []byte(path+text), client.Base{}))
		body := fmt.Sprintf(`{"epoch":1,"files":[{"op":"put","path":%q,"base_version":%d,"content":%q}]}`, path, version, text+"edit")
		require.Contains(t, f.sendRequest(t, "PUT", fmt.Sprint("/v1/agents/carol/changes/", sequence), body).body, "applied")
		file, err := connected.ReadFile(ctx, path)
		require.NoError(t, err)
		require.True(t, string(file.Content) == text+"edit")
		if file.Locator.Encoding != change.EncodingBaseDelta {
			return fmt.Errorf("encoding is %d, expected a delta", file.Locator.Encoding)
		}
		return nil
	})
}

func (f readFixture) testStalledReaders(t *testing.T) {
	const fileCount = 40
	var operations []client.Operation
	for index := range fileCount {
		operations = append(operations, client.Put(fmt.Sprint("large/", index), append(make([]byte, 1<<20), byte(index)), client.Base{}))
	}
	saveOperations(t, f.alice, operations...)
	// Together these exhaust the gateway's read-ahead budget.
	for range 20 {
		defer f.openResponse(t, "GET", "/v1/archive?prefix=large", "").Body.Close()
	}
	saveOperations(t, f.alice, client.Put("large/new", nil, client.Base{}))
	require.Len(t, describeArchive(t, f.getOK(t, "/v1/archive?prefix=large")), fileCount+1)
}

func (f readFixture) testNoIndexer(t *testing.T) {
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Kill()
	}
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(t, "GET", "/v1/tree?at=1&timeout=0s", "").status)
}

func TestOnlyWritersAndAdminsChangeTags(t *testing.T) {
	secured := testcluster.Start(t, "--tls")
	ctx := testcluster.NewContext(t)
	roots, err := auth.LoadRoots(secured.CAFile)
	require.NoError(t, err)
	httpClient := &http.Client{Transport: testcluster.CheckResponses(&http.Transport{TLSClientConfig: auth.NewClientTLS(roots)})}
	sendRequest := func(token, method, target string) (int, []byte) {
		var requestBody io.Reader
		if method == http.MethodPut {
			requestBody = strings.NewReader(`{"position":0}`)
		}
		request, err := http.NewRequestWithContext(ctx, method, secured.Servers[0]+target, requestBody)
		require.NoError(t, err)
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		response, err := httpClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return response.StatusCode, body
	}
	createToken := func(query string) string {
		var created struct{ Token string }
		_, body := sendRequest(secured.Token, "POST", "/v1/tokens?"+query)
		require.NoError(t, json.Unmarshal(body, &created))
		return created.Token
	}
	for token, expected := range map[string][3]int{
		"": {401, 401, 401}, createToken("role=reader"): {200, 403, 403}, createToken("role=writer&agent=a"): {200, 200, 200},
		secured.Token: {200, 200, 200},
	} {
		var statuses [3]int
		statuses[0], _ = sendRequest(token, "GET", "/v1/tags")
		statuses[1], _ = sendRequest(token, "PUT", "/v1/tags/a")
		statuses[2], _ = sendRequest(token, "DELETE", "/v1/tags/a")
		require.Equal(t, expected, statuses)
	}
}
