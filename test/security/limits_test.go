package security

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func sendBody(t *testing.T, c *testcluster.Cluster, token, method, path, body string) (statusCode int, text string) {
	request, err := http.NewRequestWithContext(t.Context(), method, c.Servers[0]+path, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := newHTTPClient(t, c).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(data)
}

func invokeWithToken(c *testcluster.Cluster, token, directory string, arguments ...string) testcluster.Result {
	return c.Invoke(testcluster.Invocation{
		Arguments: arguments, Directory: directory, Stdin: "text\n", Environment: []string{"CUTLOG_TOKEN=" + token},
	})
}

func TestWritePrefixesLimitEveryCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	token := createToken(t, c, "--role", "writer", "--agent", "*", "--write-prefix", "src/a/", "--write-prefix", "docs").Token
	require.Zero(t, invokeWithToken(c, c.Token, "", "put", "ci.yml", "--agent", "ci").ExitCode)
	repository, checkout := gittest.InitRepository(t), filepath.Join(t.TempDir(), "work")
	gittest.WriteFile(t, repository, "docs/imported", "text\n")
	for _, arguments := range [][]string{
		{"put", "src/a/x"}, {"mv", "src/a/x", "docs/x"}, {"revert", "3"}, {"checkout", checkout},
		{"export", gittest.InitRepository(t), "--branch", "night"},
	} {
		result := invokeWithToken(c, token, "", arguments...)
		require.Zero(t, result.ExitCode, "%q: %s", arguments, result.Stderr)
	}
	head := c.Run("head")
	for _, arguments := range [][]string{
		{"put", "src/ab"}, {"put", "src/ab/x"}, {"put", "docs"}, {"put", "ci.yml", "--force"}, {"rm", "ci.yml", "--force"},
		{"put", "ci.yml", "--base-version", "0", "--rebase"}, {"mv", "ci.yml", "docs/ci.yml"}, {"mv", "src/a/x", "x"}, {"revert", "1"},
		{"import", repository, "--directory"}, {"tag", "release"}, {"tag", "--delete", "release"},
	} {
		result := invokeWithToken(c, token, "", arguments...)
		require.Equal(t, 1, result.ExitCode, "%q", arguments)
		require.Regexp(t, `permission_denied: .* may write only below \["src/a" "docs"\]`, result.Stderr, "%q", arguments)
	}
	for _, path := range []string{"ci.yml", "src/a/x"} {
		require.NoError(t, os.WriteFile(filepath.Join(checkout, path), []byte("edited\n"), 0o600))
	}
	require.Contains(t, invokeWithToken(c, token, checkout, "save", "-m", "Edit").Stderr, `would put "ci.yml"`)
	require.Equal(t, head, c.Run("head"))
	require.Empty(t, c.Run("tag"))
	require.Zero(t, invokeWithToken(c, token, checkout, "save", "-m", "Edit", "src").ExitCode)
}

func TestGatewaysAndLogServersEnforceWritePrefixes(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	var token auth.Token
	_, response := sendBody(t, c, c.Token, "POST", "/v1/tokens?role=writer&agent=*&write_prefix=src&write_prefix=docs&expires=100h", "")
	require.NoError(t, json.Unmarshal([]byte(response), &token))
	requireResponse := func(method, path, body string, expectedStatus int) {
		t.Helper()
		statusCode, response := sendBody(t, c, token.Token, method, path, body)
		require.Equal(t, expectedStatus, statusCode, response)
	}
	const change = `{"epoch":1,"files":[{"op":"put","path":"docs/x","base_version":0,"content":""},{"op":%q,"path":"a","base_version":0}]}`
	requireResponse("POST", "/v1/agents/http/open", "", http.StatusOK)
	requireResponse("PUT", "/v1/agents/http/changes/1", fmt.Sprintf(change, "delete"), http.StatusForbidden)
	requireResponse("PUT", "/v1/agents/http/changes/1", fmt.Sprintf(change, "assert"), http.StatusOK)
	requireResponse("PUT", "/v1/tags/release", `{"position":1}`, http.StatusForbidden)

	// A client that checks nothing itself deletes the path "a", with its own grant and with an admin's.
	dialer, logServer := c.Connect(token.Token), c.GetNode("logserver-1")
	for expectedDetail, grant := range map[string]protocol.Grant{
		`would delete "a"`: openSegment(t, c, dialer, "own"), "for this token": openSegment(t, c, c.Connect(c.Token), "admin"),
	} {
		refusal := exchangeMessage(t, dialer, logServer, newAppend(t, grant))
		require.Contains(t, refusal.(*protocol.RefuseAppend).Detail, expectedDetail)
	}
	require.Equal(t, "1\n", c.Run("head"))
}

// useUntilExpiry saves and follows with a new token. It reports false if the token expired before its first save.
func useUntilExpiry(t *testing.T, c *testcluster.Cluster, lifetime time.Duration) bool {
	ctx, config := testcluster.NewContext(t), c.GetConfig()
	config.Token = createToken(t, c, "--role", "writer", "--agent", "*", "--expires", lifetime.String()).Token
	principal, err := auth.ParseToken(config.Token)
	require.NoError(t, err)
	expiry, name := principal.Scope.GetExpiry(), "agent-"+principal.TokenID
	follow, err := sendRequest(t, newHTTPClient(t, c), http.MethodGet, c.Servers[0]+"/v1/history?follow=true", config.Token)
	var store *client.Client
	if err == nil {
		defer follow.Body.Close()
		store, err = client.Dial(ctx, config)
	}
	var agent *client.Agent
	if err == nil {
		defer store.Close()
		agent, err = store.OpenAgent(ctx, name)
	}
	var acknowledged uint64
	for err == nil {
		startTime, put := time.Now(), client.Put(fmt.Sprint(name, "/", acknowledged), nil, client.BaseVersion(0))
		if _, err = agent.Save(ctx, client.Change{Files: []client.Operation{put}}); err == nil {
			acknowledged++
			require.True(t, startTime.Before(expiry), "a save that began after the expiry was acknowledged")
		}
	}
	require.False(t, time.Now().Before(expiry), "the token failed before its expiry: %v", err)
	if acknowledged == 0 {
		return false
	}
	require.ErrorContains(t, err, "the token expired at")
	_, err = io.Copy(io.Discard, follow.Body)
	require.Error(t, err)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	statusCode, _ := sendBody(t, c, config.Token, "GET", "/v1/head", "")
	require.Equal(t, http.StatusUnauthorized, statusCode)
	successor, err := c.Dial().OpenAgent(ctx, name)
	require.NoError(t, err)
	require.Greater(t, successor.NextSequence(), acknowledged)
	return true
}

func TestExpiryEndsConnectionsAndSaves(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	for lifetime := 2 * time.Second; !useUntilExpiry(t, c, lifetime); {
		lifetime *= 2
	}
	admin := createToken(t, c, "--role", "admin", "--expires", "2d").Token
	for query, expectedStatus := range map[string]int{
		"": http.StatusForbidden, "&expires=49h": http.StatusForbidden, "&expires=24h": http.StatusOK,
		"&expires=0s": http.StatusBadRequest, "&expires=1h&write_prefix=src": http.StatusBadRequest,
	} {
		statusCode, response := sendBody(t, c, admin, "POST", "/v1/tokens?role=admin"+query, "")
		require.Equal(t, expectedStatus, statusCode, response)
	}
	for _, option := range []string{"--expires=-1h", "--expires=soon", "--write-prefix=", "--write-prefix=/", "--write-prefix=src/*",
		"--write-prefix=../a", "--write-prefix=" + strings.Repeat("a/", protocol.MaxScopeBytes)} {
		require.Equal(t, 2, invokeWithToken(c, c.Token, "", "token", "create", "--role", "writer", "--agent", "a", option).ExitCode, option)
	}
}

func TestAgentContinuesWhenItsProxyChangesTokens(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	createLimitedToken := func(lifetime string) auth.Token {
		return createToken(t, c, "--role", "writer", "--agent", "*", "--write-prefix", "src", "--expires", lifetime)
	}
	first := createLimitedToken("1d")
	ctx, proxy := testcluster.NewContext(t), c.StartProxy(first.Token)
	store, err := client.Dial(ctx, client.Config{Servers: []string{proxy.Server}})
	require.NoError(t, err)
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "night")
	require.NoError(t, err)
	saveFile := func(path string) error {
		_, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, nil, client.BaseVersion(0))}})
		return err
	}
	require.NoError(t, saveFile("src/1"))
	require.ErrorIs(t, saveFile("ci.yml"), client.ErrPermissionDenied)
	proxy.Kill()
	require.NoError(t, os.WriteFile(proxy.TokenFile, []byte(createLimitedToken("2d").Token), 0o600))
	proxy.Start()
	require.NoError(t, saveFile("src/2"))
}
