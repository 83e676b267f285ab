package proxy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestClientsNameTheRevocationOfTheProxysTokenUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--tls"), testcluster.NewContext(t)
	createToken := func() string { return strings.TrimSpace(c.Run("token", "create", "--role", "writer", "--agent", "*")) }
	token := createToken()
	principal, err := auth.ParseToken(token)
	require.NoError(t, err)
	commands := [][]string{{"cat", "a"}, {"head"}, {"put", "b"}}
	proxies := make([]*testcluster.Proxy, len(commands)) // so that each command is its proxy's first request after the revocation
	for index := range proxies {
		proxies[index] = c.StartProxy(token)
	}
	store, err := client.Dial(ctx, client.Config{Servers: []string{proxies[0].Server}})
	require.NoError(t, err)
	defer store.Close()
	agent, err := store.OpenAgent(ctx, "a")
	require.NoError(t, err)
	require.Zero(t, invokeThrough(t, proxies[0], "text", "put", "a").ExitCode)

	c.Run("token", "revoke", principal.TokenID)
	for index, arguments := range commands {
		require.Regexp(t, "^cutlog: .*unauthenticated: .* is revoked\n$", invokeThrough(t, proxies[index], "", arguments...).Stderr, arguments)
	}
	_, err = store.OpenAgent(ctx, "b")
	require.ErrorIs(t, err, client.ErrUnauthenticated)

	require.NoError(t, os.WriteFile(proxies[0].TokenFile, []byte(createToken()), 0o600))
	testcluster.WaitUntil(t, func() error {
		agent, err = store.OpenAgent(ctx, "a")
		return err
	})
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("c", nil, client.Base{})}})
	require.NoError(t, err)
}

func TestCheckoutFindsASocketThatWasNamedByARelativePath(t *testing.T) {
	t.Parallel()
	proxy := testcluster.Start(t).StartProxy("")
	require.Zero(t, invokeThrough(t, proxy, "text", "put", "a").ExitCode)
	directory := filepath.Join(t.TempDir(), "checkout")
	result := testcluster.Invoke(t, testcluster.Invocation{
		Arguments: []string{"checkout", directory, "--server", "unix:" + filepath.Base(proxy.SocketPath)},
		Directory: filepath.Dir(proxy.SocketPath),
	})
	require.Zero(t, result.ExitCode, result.Stderr)
	result = testcluster.Invoke(t, testcluster.Invocation{Arguments: []string{"cat", "a"}, Directory: directory})
	require.Equal(t, testcluster.Result{Stdout: "text"}, result)
}
