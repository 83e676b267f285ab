// Package security tests who may do what, on every port of a real cluster.
package security

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func createToken(t *testing.T, c *testcluster.Cluster, arguments ...string) (token auth.Token) {
	require.NoError(t, json.Unmarshal([]byte(c.Run(append([]string{"token", "create", "--json"}, arguments...)...)), &token))
	return token
}

func newHTTPClient(t *testing.T, c *testcluster.Cluster) *http.Client {
	roots, err := auth.LoadRoots(c.CAFile)
	require.NoError(t, err)
	httpClient := &http.Client{
		Transport: testcluster.CheckResponses(&http.Transport{TLSClientConfig: auth.NewClientTLS(roots)}), Timeout: testcluster.Timeout,
	}
	t.Cleanup(httpClient.CloseIdleConnections)
	return httpClient
}

func sendRequest(t *testing.T, httpClient *http.Client, method, url, token string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	require.NoError(t, err)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return httpClient.Do(request)
}

func getStatusCode(t *testing.T, httpClient *http.Client, method, url, token string) (int, error) {
	response, err := sendRequest(t, httpClient, method, url, token)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	return response.StatusCode, nil
}

func revokeEverywhere(t *testing.T, c *testcluster.Cluster, httpClient *http.Client, token auth.Token) {
	c.Run("token", "revoke", token.ID)
	for _, node := range c.Nodes {
		testcluster.WaitUntil(t, func() error {
			// The revocation closes the connection of a request that it overtakes.
			if code, err := getStatusCode(t, httpClient, http.MethodGet, "https://"+node.Address+"/metrics",
				token.Token); code != http.StatusUnauthorized {
				return errors.Join(fmt.Errorf("%s responds %d", node.Name, code), err)
			}
			return nil
		})
	}
}

type route struct {
	method, path string
	access       auth.Access
}

var commonRoutes = []route{
	{"GET", "/metrics", auth.Reader}, {"GET", transport.ViewPath, auth.Reader}, {"GET", transport.StreamPath, auth.Reader},
	{"GET", "/debug/pprof/", auth.Admin}, {"PUT", "/debug/flush-latency", auth.Admin},
}

var routesByRole = map[cluster.Role][]route{
	cluster.Gateway: {
		{"GET", "/v1/head", auth.Reader}, {"GET", "/v1/files/a", auth.Reader},
		{"GET", "/v1/files/a/../b", auth.Reader}, {"GET", "/v1/tree", auth.Reader},
		{"GET", "/v1/archive", auth.Reader}, {"POST", "/v1/archive", auth.Reader}, {"GET", "/v1/diff?from=0&to=0", auth.Reader},
		{"GET", "/v1/search?pattern=a", auth.Reader},
		{"GET", "/v1/history", auth.Reader}, {"GET", "/v1/history/0", auth.Reader},
		{"GET", "/v1/tags", auth.Reader}, {"GET", "/v1/status", auth.Reader},
		{"GET", "/v1/agents/own-1/changes/1", auth.Reader}, {"GET", "/v1/agents/own-1", auth.Reader},
		{"PUT", "/v1/tags/a", auth.Writer}, {"DELETE", "/v1/tags/a", auth.Writer},
		{"POST", "/v1/agents/own-1/open", auth.Writer}, {"PUT", "/v1/agents/own-1/changes/1", auth.Writer},
		{"GET", "/v1/agents/other/changes/1/rebase", auth.Reader},
		{"POST", "/v1/agents/own-1/changes/1/turn", auth.Writer}, {"POST", "/v1/agents/other/changes/1/turn", auth.Admin},
		{"POST", "/v1/agents/other/open", auth.Admin}, {"PUT", "/v1/agents/other/changes/1", auth.Admin},
		{"POST", "/v1/tokens", auth.Admin},
		// The tunnel must not lend the gateway's certificate. Node 2 is a sequencer.
		{"PUT", "/v1/tunnel/2/debug/flush-latency", auth.Admin},
	},
}

func TestEachTokenCanDoOnlyWhatItsRoleAllowsOnEveryPort(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	httpClient := newHTTPClient(t, c)
	reader, revoked := createToken(t, c, "--role", "reader"), createToken(t, c, "--role", "admin")
	revokeEverywhere(t, c, httpClient, revoked)
	foreign, err := auth.CreateToken([]byte("the key of another cluster"), auth.TokenRequest{Role: "admin"})
	require.NoError(t, err)
	for _, credential := range []struct {
		name, token string
		access      auth.Access
	}{
		{"no token", "", auth.Public}, {"revoked", revoked.Token, auth.Public}, {"foreign", foreign.Token, auth.Public},
		{"edited", strings.Replace(reader.Token, ":reader:", ":admin:", 1), auth.Public},
		{"reader", reader.Token, auth.Reader},
		{"writer", createToken(t, c, "--role", "writer", "--agent", "own-*").Token, auth.Writer},
		{"admin", c.Token, auth.Admin},
	} {
		for _, node := range c.Nodes {
			for _, route := range append(routesByRole[node.Role], commonRoutes...) {
				code, err := getStatusCode(t, httpClient, route.method, "https://"+node.Address+route.path, credential.token)
				require.NoError(t, err)
				description := fmt.Sprint(credential.name, " on ", node.Name, " ", route)
				switch {
				case credential.access == auth.Public:
					require.Equal(t, http.StatusUnauthorized, code, description)
				case credential.access < route.access:
					require.Equal(t, http.StatusForbidden, code, description)
				default:
					require.NotContains(t, []int{http.StatusUnauthorized, http.StatusForbidden}, code, description)
				}
			}
		}
	}
	logPaths, err := filepath.Glob(filepath.Join(c.Directory, "*.log"))
	require.NoError(t, err)
	for _, path := range logPaths {
		log, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(log), "cutlog1:", "%s holds a token", path)
	}
}

func TestRevocationEndsOpenConnections(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	ctx, httpClient := testcluster.NewContext(t), newHTTPClient(t, c)
	token := createToken(t, c, "--role", "writer", "--agent", "rogue")
	rogue, err := client.Dial(ctx, client.Config{Servers: c.Servers, CAFile: c.CAFile, Token: token.Token})
	require.NoError(t, err)
	defer rogue.Close()
	_, err = rogue.OpenAgent(ctx, "rogue2")
	require.ErrorIs(t, err, apierror.PermissionDenied)
	agent, err := rogue.OpenAgent(ctx, "rogue")
	require.NoError(t, err)
	savePath := func(path string) error {
		_, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, nil, client.BaseVersion(0))}})
		return err
	}
	require.NoError(t, savePath("before"))
	follow, err := sendRequest(t, httpClient, http.MethodGet, c.Servers[0]+"/v1/history?follow=true", token.Token)
	require.NoError(t, err)
	defer follow.Body.Close()

	revokeEverywhere(t, c, httpClient, token)

	_, err = io.Copy(io.Discard, follow.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.ErrorContains(t, savePath("after"), "is revoked")
	require.NoError(t, ctx.Err())
	// Opening the agent recovers whatever its replicas hold.
	reopened, err := c.Dial().OpenAgent(ctx, "rogue")
	require.NoError(t, err)
	require.EqualValues(t, 2, reopened.NextSequence())
}
