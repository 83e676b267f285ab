package security

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/clusterfile"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func invokeRevoke(c *testcluster.Cluster, arguments ...string) testcluster.Result {
	return c.Invoke(testcluster.Invocation{Arguments: append([]string{"token", "revoke"}, arguments...)})
}

// isolateNode blocks the connections that isolated dials, and waits until it counts as down.
func isolateNode(c *testcluster.Cluster, network *testcluster.Network, isolated *testcluster.Node) {
	network.BlockDials([]*testcluster.Node{isolated}, c.Nodes)
	c.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(fmt.Sprint(status.Problems), isolated.Name+" is down") {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
}

func TestRevokeFailsIfNoHostRecordsIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	// No directory can be created at a dangling link, not even by root.
	recordPath := filepath.Join(c.Directory, auth.RevocationsDirectory)
	require.NoError(t, os.Symlink("missing/directory", recordPath))
	certificate, err := os.ReadFile(c.CAFile)
	require.NoError(t, err)
	reader, admin := createToken(t, c, "--role", "reader"), createToken(t, c, "--role", "admin")
	caFile, tokenFile := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "admin.token")
	require.NoError(t, os.WriteFile(caFile, certificate, 0o600))
	require.NoError(t, os.WriteFile(tokenFile, []byte(admin.Token), 0o600))

	for _, arguments := range [][]string{{reader.ID}, {admin.ID, "--token-file", tokenFile}} {
		result := invokeRevoke(c, append(arguments, "--ca-file", caFile)...)
		assert.Equal(t, 1, result.ExitCode, arguments)
		assert.Contains(t, result.Stderr, "create the empty file "+auth.RevocationsDirectory+"/"+arguments[0])
	}
	require.NoError(t, os.Remove(recordPath))
	assert.Zero(t, invokeRevoke(c, reader.ID, "--ca-file", caFile).ExitCode)
	assert.FileExists(t, filepath.Join(recordPath, reader.ID))
}

func TestRevokeReachesARemovedNodeThatStillRuns(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	network, isolated := c.InterposeNetwork(), c.GetNode("aggregator-1")
	revoked := createToken(t, c, "--role", "admin")
	isolateNode(c, network, isolated)
	c.Run("node", "remove", isolated.Name)
	c.Run("token", "revoke", revoked.ID)
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, isolated, revoked.Token))
}

func TestKnownIssueRevokeTakesAResetForAStoppedNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	network, isolated := c.InterposeNetwork(), c.GetNode("aggregator-1")
	revoked := createToken(t, c, "--role", "admin")
	network.BlockDials(c.Nodes, []*testcluster.Node{isolated})
	isolateNode(c, network, isolated)
	// The command takes its addresses from a gateway and the leader. A closed port responds like a firewall that sends resets.
	for _, source := range slices.Concat(c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.Gateway)) {
		path := filepath.Join(c.Directory, source.Name+".toml")
		file, err := clusterfile.Load(path)
		require.NoError(t, err)
		for index := range file.Nodes {
			if file.Nodes[index].Name == isolated.Name {
				file.Nodes[index].Address = net.JoinHostPort(c.Host, "1")
			}
		}
		require.NoError(t, file.Save(path))
		source.Stop()
		markers, err := filepath.Glob(filepath.Join(source.DataDirectory, "node.moved-*")) // they would bypass the proxies
		require.NoError(t, err)
		for _, marker := range markers {
			require.NoError(t, os.Remove(marker))
		}
		source.Start()
		require.Equal(t, http.StatusOK, waitForDecision(t, c, source, revoked.Token))
	}
	result := invokeRevoke(c, revoked.ID)
	assert.Regexp(t, "assumed to be stopped.*"+isolated.Name, result.Stderr)
	statusCode := waitForDecision(t, c, isolated, revoked.Token)
	knownissue.ExpectFailure(t, result.ExitCode != 0 || statusCode == http.StatusUnauthorized,
		"the command fails while a running node accepts the token", statusCode)
}
