// Package proxy tests `cutlog proxy` on real processes. test/promises has its test under faults.
package proxy

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/apitest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// httpClient uses one proxy or gateway.
type httpClient struct {
	t                 *testing.T
	transport         http.RoundTripper
	server, historyID string
}

type response struct {
	statusCode      int
	body, historyID string
}

func newProxyClient(t *testing.T, proxy *testcluster.Proxy) httpClient {
	checked, err := apitest.NewTransport(filepath.Join(testcluster.GetModuleRoot(), "api", "openapi.yaml"), proxy.NewTransport())
	require.NoError(t, err)
	return httpClient{t: t, transport: checked, server: "http://localhost"}
}

func (c httpClient) sendOnce(method, path, body string) (response, error) {
	request, err := http.NewRequestWithContext(testcluster.NewContext(c.t), method, c.server+path, strings.NewReader(body))
	require.NoError(c.t, err)
	request.Header.Set("Cutlog-History", c.historyID)
	received, err := c.transport.RoundTrip(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	data, err := io.ReadAll(received.Body)
	return response{received.StatusCode, string(data), received.Header.Get("Cutlog-History")}, err
}

// sendRequest repeats a request until its result is definite.
func (c httpClient) sendRequest(method, path, body string) (result response) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() (err error) {
		if result, err = c.sendOnce(method, path, body); result.statusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("%s", result.body)
		}
		return err
	})
	return result
}

func (c httpClient) requireResponse(method, path, body string, expectedStatusCode int, expectedText string) {
	c.t.Helper()
	result := c.sendRequest(method, path, body)
	require.Equal(c.t, expectedStatusCode, result.statusCode, "%.300s", result.body)
	require.Contains(c.t, result.body, expectedText)
}

func (c httpClient) waitForStatusCode(path string, expected int) (result response) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if result = c.sendRequest("GET", path, ""); result.statusCode != expected {
			return fmt.Errorf("the status code is %d, expected %d: %s", result.statusCode, expected, result.body)
		}
		return nil
	})
	return result
}

func formatCreation(path string) string {
	return fmt.Sprintf(`{"epoch":1,"files":[{"op":"put","path":%q,"base_version":0,"content":"text"}]}`, path)
}

func (c httpClient) requireSave(sequence int) {
	c.t.Helper()
	c.requireResponse("PUT", fmt.Sprint("/v1/agents/a/changes/", sequence), formatCreation(fmt.Sprint("file-", sequence)),
		http.StatusOK, fmt.Sprintf(`"position":%d`, sequence))
}

func invokeThrough(t *testing.T, proxy *testcluster.Proxy, stdin string, arguments ...string) testcluster.Result {
	return testcluster.Invoke(t, testcluster.Invocation{Arguments: arguments, Stdin: stdin, Environment: proxy.GetEnvironment()})
}

func TestLogMovesBetweenProxiesAndGateways(t *testing.T) {
	t.Parallel()
	testcluster.MarkAsSmokeTest(t)
	c := testcluster.Start(t)
	proxy := c.StartProxy("")
	local, gateway := newProxyClient(t, proxy), httpClient{t: t, transport: http.DefaultTransport, server: c.Servers[0]}
	local.requireResponse("POST", "/v1/agents/a/open", "", http.StatusOK, `"epoch":1`)
	local.requireSave(1)

	proxy.Kill()
	proxy.Start()
	local.requireSave(1)
	local.requireSave(2)

	proxy.Pause()
	gateway.requireSave(3)
	proxy.Resume()
	local.requireResponse("PUT", "/v1/agents/a/changes/3", formatCreation("other"), http.StatusConflict, "sequence_reused")
	local.requireSave(3)
	local.requireSave(4)

	gateway.requireResponse("POST", "/v1/agents/a/open", "", http.StatusOK, `"next_sequence":5`)
	local.requireResponse("PUT", "/v1/agents/a/changes/5", formatCreation("late"), http.StatusConflict, "fenced")
	local.requireResponse("GET", "/v1/search?pattern=tex&glob=*-4", "", http.StatusOK, `"path":"file-4"`)
	local.requireResponse("GET", "/v1/head", "", http.StatusOK, `"position":4`)
}

func TestSearchNeedsADirectoryAsItsPrefix(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	c.Run("put", "src/a")
	for _, server := range []httpClient{newProxyClient(t, c.StartProxy("")), {t: t, transport: http.DefaultTransport, server: c.Servers[0]}} {
		server.requireResponse("GET", "/v1/search?pattern=x&prefix=src", "", http.StatusOK, `{"end":true}`)
		server.requireResponse("GET", "/v1/search?pattern=x&prefix=src/a", "", http.StatusNotFound, "there is no directory")
		server.requireResponse("GET", "/v1/search?pattern=x&prefix=sr", "", http.StatusNotFound, "there is no directory")
	}
}

func TestClientsHaveTheRightsOfTheProxysToken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	createToken := func() string {
		return strings.TrimSpace(c.Run("token", "create", "--role", "writer", "--agent", "night-*"))
	}
	token := createToken()
	proxy := c.StartProxy(token)
	local := newProxyClient(t, proxy)
	local.requireResponse("POST", "/v1/agents/day/open", "", http.StatusForbidden, "permission_denied")
	local.requireResponse("POST", "/v1/tokens?role=admin", "", http.StatusForbidden, "permission_denied")
	require.Contains(t, invokeThrough(t, proxy, "text", "put", "a", "--agent", "day").Stderr, "permission_denied")
	require.Contains(t, invokeThrough(t, proxy, "text", "put", "a").Stdout, "applied at position 1 (agent night-cli,")
	require.Equal(t, testcluster.Result{Stdout: "text"}, invokeThrough(t, proxy, "", "cat", "a"))
	require.Equal(t, testcluster.Result{Stdout: "a\n"}, invokeThrough(t, proxy, "", "ls"))

	principal, err := auth.ParseToken(token)
	require.NoError(t, err)
	admin, tokenID := c.StartProxy(c.Token), principal.TokenID
	newProxyClient(t, admin).requireResponse("POST", "/v1/tokens?role=reader", "", http.StatusOK, `"token"`)
	require.Contains(t, invokeThrough(t, admin, "", "token", "revoke", tokenID).Stderr, "pass a gateway's URL")

	c.Run("token", "revoke", tokenID)
	local.requireResponse("GET", "/v1/files/a?at=1", "", http.StatusUnauthorized, "revoked")
	require.NoError(t, os.WriteFile(proxy.TokenFile, []byte(createToken()), 0o600))
	require.Equal(t, "text", local.waitForStatusCode("/v1/files/a", http.StatusOK).body)
	local.requireResponse("PUT", "/v1/agents/night-cli/changes/2", formatCreation("b"), http.StatusOK, `"position":2`)
}

// These commands use the proxy's HTTP API instead of the Go client.
func TestCatAndPutHaveTheSameResultsThroughAProxy(t *testing.T) {
	t.Parallel()
	direct, proxy := testcluster.Start(t), testcluster.Start(t).StartProxy("")
	const path = "a b/%41?#\xff"
	for _, arguments := range [][]string{
		{"cat", path}, {"put", path, "--mode", "executable", "-m", "\xff"}, {"cat", path, "--json"}, {"put", path},
		{"put", path, "--base-version", "7", "--json"}, {"put", path, "--base-sequence", "1"}, {"put", path, "--force", "--agent", "a.b"},
		{"put", "empty", "/dev/null"}, {"cat", "empty", "--json"}, {"cat", path, "--at", "1"},
		{"cat", path, "--at", "99", "--timeout", "0s"}, {"cat", path, "--at", "no-tag"}, {"cat", path, "--change", "2"},
		{"put", "b", "--agent", "a/b"}, {"put", "b", "--base-sequence", "99"}, {"put", "b", "--agent", ".."}, {"ls", "--long"},
	} {
		stdin := strings.Join(arguments, "\x00")
		expected := direct.Invoke(testcluster.Invocation{Arguments: arguments, Stdin: stdin})
		actual := invokeThrough(t, proxy, stdin, arguments...)
		require.Equal(t, []any{expected.Stdout, expected.ExitCode}, []any{actual.Stdout, actual.ExitCode}, "%q: %s", arguments, actual.Stderr)
		expectedWords, actualWords := strings.Fields(expected.Stderr+" - -"), strings.Fields(actual.Stderr+" - -")
		require.Equal(t, expectedWords[1], actualWords[1], "the error code of %q", arguments)
	}
}

func TestRedactionAppliesToTheCacheAtOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, size := range []int{100, 2 << 20} {
		c.Invoke(testcluster.Invocation{Arguments: []string{"put", "key", "--force"}, Stdin: strings.Repeat("s", size)})
	}
	c.Run("rm", "key", "--force")
	// Each path has a proxy of its own, because one response may update the view for the next.
	clients := map[string]httpClient{}
	for _, path := range []string{"/v1/files/key?at=1", "/v1/history/1/files/key", "/v1/files/key?at=2"} {
		clients[path] = newProxyClient(t, c.StartProxy(""))
		clients[path].requireResponse("GET", path, "", http.StatusOK, "sss")
	}
	c.Run("redact", "key", "--from", "1", "--to", "2", "--force")
	for path, local := range clients {
		local.requireResponse("GET", path, "", http.StatusGone, "content_redacted")
	}
}

func TestFollowWithoutAStartBeginsAtTheOldestPosition(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	for _, text := range []string{"1", "2", "3"} {
		c.Invoke(testcluster.Invocation{Arguments: []string{"put", "file", "--force"}, Stdin: text})
	}
	local := newProxyClient(t, c.StartProxy(""))
	local.requireResponse("GET", "/v1/files/file", "", http.StatusOK, "3")
	c.Run("gc", "--before", "3", "--force")
	local.requireResponse("GET", "/v1/history?follow=true&to=3", "", http.StatusOK, `"end":true`)
}

func TestProxyFollowsARestoreAndRefusesTheEarlierHistory(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t)
	earlier := newProxyClient(t, c.StartProxy(""))
	current := earlier
	earlier.historyID = earlier.sendRequest("POST", "/v1/agents/a/open", "").historyID
	earlier.requireSave(1)
	c.Stop()
	c.RestoreCopies()
	c.Resume()
	restored := current.waitForStatusCode("/v1/head", http.StatusOK)
	require.NotEqual(t, earlier.historyID, restored.historyID)
	earlier.requireResponse("GET", "/v1/head", "", http.StatusConflict, "history_mismatch")
	current.requireResponse("POST", "/v1/agents/b/open", "", http.StatusOK, `"epoch":1`)
	current.requireResponse("PUT", "/v1/agents/b/changes/1", formatCreation("b"), http.StatusConflict, "needs the header")
	current.historyID = restored.historyID
	current.requireResponse("PUT", "/v1/agents/b/changes/1", formatCreation("b"), http.StatusOK, `"position":2`)
}

func TestSocketIsPrivateAndReplacesNoOtherFile(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t)
	proxy := c.StartProxy("")
	information, err := os.Stat(proxy.SocketPath)
	require.NoError(t, err)
	require.Equal(t, os.ModeSocket|0o600, information.Mode())

	directory := filepath.Dir(proxy.SocketPath)
	file, foreignSocket := filepath.Join(directory, "file"), filepath.Join(directory, "foreign")
	require.NoError(t, os.WriteFile(file, []byte("text"), 0o600))
	listener, err := net.Listen("unix", foreignSocket)
	require.NoError(t, err)
	defer listener.Close()
	for address, expected := range map[string]string{
		proxy.Server: "another proxy listens", "unix:" + file: "is not a socket", "unix:" + foreignSocket: "another program listens",
		"127.0.0.1:0": "expected unix:PATH", "unix:" + filepath.Join(directory, strings.Repeat("x", 120)): "may have about 100",
	} {
		require.Contains(t, c.Invoke(testcluster.Invocation{Arguments: []string{"proxy", "--listen", address}}).Stderr, expected)
	}
	require.FileExists(t, file)
	require.Contains(t, invokeThrough(t, proxy, "", "proxy", "--listen", proxy.Server+"2").Stderr, "needs a gateway")
	require.Zero(t, invokeThrough(t, proxy, "", "head").ExitCode)

	proxy.Stop()
	require.NoFileExists(t, proxy.SocketPath)
	require.Contains(t, invokeThrough(t, proxy, "", "head").Stderr, proxy.SocketPath)
}

func TestBenchSpreadsAgentsOverProxies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	proxies := []*testcluster.Proxy{c.StartProxy(c.Token), c.StartProxy(c.Token)}
	result := invokeThrough(t, proxies[0], "", "bench", "--server", proxies[0].Server+","+proxies[1].Server, "--interface", "http",
		"--agents", "8", "--files", "64", "--rate", "40", "--duration", "1s", "--json")
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, `"verified":true`)
	for _, proxy := range proxies {
		newProxyClient(t, proxy).requireResponse("GET", "/metrics", "", http.StatusOK, "cutlog_gateway_save_seconds_count")
	}
}
