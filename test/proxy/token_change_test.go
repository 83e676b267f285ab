package proxy

import (
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func createWriterToken(c *testcluster.Cluster, flags ...string) string {
	return strings.TrimSpace(c.Run(append([]string{"token", "create", "--role", "writer", "--agent", "*"}, flags...)...))
}

func TestUnusableTokenFileIsNoRefusalOfTheRequest(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls", "--sequencers", "1")
	token := createWriterToken(c)
	principal, err := auth.ParseToken(token)
	require.NoError(t, err)
	proxy := c.StartProxy(token)
	requests := newProxyClient(t, proxy)
	requests.requireResponse("POST", "/v1/agents/a/open", "", http.StatusOK, `"epoch":1`)
	require.NoError(t, os.WriteFile(proxy.TokenFile, nil, 0o600))
	c.Run("token", "revoke", principal.TokenID)
	var result response
	testcluster.WaitUntil(t, func() error {
		result, err = requests.sendOnce("PUT", "/v1/agents/a/changes/1?timeout=1s",
			`{"epoch":1,"files":[{"op":"put","path":"a","base_version":0,"content":""}]}`)
		if err == nil && !strings.Contains(result.body, "is empty") {
			err = os.ErrNotExist
		}
		return err
	})
	require.Equal(t, http.StatusServiceUnavailable, result.statusCode, result.body)
}

func TestGoClientFollowsTheWritePrefixesOfTheProxysToken(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--tls", "--sequencers", "1"), testcluster.NewContext(t)
	proxy := c.StartProxy(createWriterToken(c, "--write-prefix", "old"))
	store, err := client.Dial(ctx, client.Config{Servers: []string{proxy.Server}})
	require.NoError(t, err)
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "a")
	require.NoError(t, err)
	newChange := func(path string) client.Change {
		return client.Change{Files: []client.Operation{client.Put(path, nil, client.Base{})}}
	}

	proxy.Kill()
	forbidden, err := agent.Submit(newChange("old/file"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(proxy.TokenFile, []byte(createWriterToken(c, "--write-prefix", "new")), 0o600))
	proxy.Start()
	_, err = forbidden.WaitForOutcome(ctx)
	require.ErrorIs(t, err, client.ErrFenced)
	agent, err = store.OpenAgent(ctx, "a")
	require.NoError(t, err)
	_, err = agent.Save(ctx, newChange("old/file"))
	require.ErrorIs(t, err, client.ErrPermissionDenied)

	proxy.Kill()
	require.NoError(t, os.WriteFile(proxy.TokenFile, []byte(createWriterToken(c)), 0o600))
	proxy.Start()
	receipt, err := agent.Save(ctx, newChange("other/file"))
	require.NoError(t, err)
	require.EqualValues(t, 1, receipt.Sequence)
	require.Equal(t, "other/file\n", c.Run("ls"))
}

func TestNoClientSeesTheEndOfARenewedToken(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--tls", "--sequencers", "1"), testcluster.NewContext(t)
	token := createWriterToken(c)
	principal, err := auth.ParseToken(token)
	require.NoError(t, err)
	httpProxy, tunnelProxy := c.StartProxy(token), c.StartProxy(token) // so that neither client reconnects the other's proxy
	store, err := client.Dial(ctx, client.Config{Servers: []string{tunnelProxy.Server}})
	require.NoError(t, err)
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "a")
	require.NoError(t, err)
	for _, proxy := range []*testcluster.Proxy{httpProxy, tunnelProxy} {
		require.NoError(t, os.WriteFile(proxy.TokenFile, []byte(createWriterToken(c)), 0o600))
	}
	c.Run("token", "revoke", principal.TokenID)

	newProxyClient(t, httpProxy).requireResponse("GET", "/v1/head", "", http.StatusOK, `"position"`)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("file", nil, client.Base{})}})
	require.NoError(t, err)
}

func TestNewClientOfAProxyNeverGetsTheHistoryFromBeforeARestore(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--sequencers", "1")
	paths, proxies := []string{"/v1/head", "/v1/cluster"}, []*testcluster.Proxy{c.StartProxy(""), c.StartProxy("")}
	earlierID := c.Dial().GetHistoryID()
	for _, proxy := range proxies {
		proxy.Pause()
	}
	c.Stop()
	c.RestoreCopies()
	c.Resume()
	for index, proxy := range proxies {
		proxy.Resume()
		requests := newProxyClient(t, proxy)
		for result := (response{}); result.statusCode != http.StatusOK; {
			var err error
			result, err = requests.sendOnce("GET", paths[index], "")
			require.NoError(t, err)
			require.NotEqual(t, earlierID, result.historyID, result.body)
		}
	}
}
