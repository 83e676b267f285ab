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

// restartWithAddress restarts source, which has a cluster file of its own, with another address for the node moved.
func restartWithAddress(t *testing.T, c *testcluster.Cluster, source, moved *testcluster.Node, address string, keepsFormerPort bool) {
	path := filepath.Join(c.Directory, source.Name+".toml")
	file, err := clusterfile.Load(path)
	require.NoError(t, err)
	file.Nodes[slices.IndexFunc(file.Nodes, func(node clusterfile.Node) bool { return node.Name == moved.Name })].Address = address
	require.NoError(t, file.Save(path))
	source.Stop()
	markers, err := filepath.Glob(filepath.Join(source.DataDirectory, "node.moved-*")) // they would bypass the proxies
	require.NoError(t, err)
	for _, marker := range markers {
		require.NoError(t, os.Remove(marker))
	}
	source.Start()
	require.Equal(t, http.StatusOK, waitForDecision(t, c, source, c.Token))
	if !keepsFormerPort {
		restartWithAddress(t, c, source, moved, address, true)
	}
}

// listAddressSources returns the nodes from which the command takes its addresses.
func listAddressSources(c *testcluster.Cluster) []*testcluster.Node {
	return slices.Concat(c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.Gateway))
}

// startWithIsolatedNode returns a node that dials nobody, and that listAddressSources cannot dial, and a token that it accepts.
func startWithIsolatedNode(t *testing.T) (c *testcluster.Cluster, isolated *testcluster.Node, token auth.Token) {
	c = testcluster.Start(t, "--tls")
	network, isolated := c.InterposeNetwork(), c.GetNode("aggregator-1")
	token = createToken(t, c, "--role", "admin")
	network.BlockDials(listAddressSources(c), []*testcluster.Node{isolated})
	isolateNode(c, network, isolated)
	return c, isolated, token
}

func TestRevokeFindsANodeThatHasYetToRestartInAPortMove(t *testing.T) {
	t.Parallel()
	for _, isPortReused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPortReused=", isPortReused), func(t *testing.T) {
			t.Parallel()
			c, isolated, revoked := startWithIsolatedNode(t)
			newAddress := net.JoinHostPort(c.Host, "1")
			if isPortReused {
				newAddress = c.GetNode("logserver-1").Address
			}
			for _, source := range listAddressSources(c) {
				restartWithAddress(t, c, source, isolated, newAddress, true)
			}
			c.Run("token", "revoke", revoked.ID)
			require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, isolated, revoked.Token))
		})
	}
}

// moveNodeInPartition restarts moved on a port that only peer learns, and returns a token that moved accepts.
func moveNodeInPartition(t *testing.T, c *testcluster.Cluster, network *testcluster.Network, moved, peer *testcluster.Node) auth.Token {
	token := createToken(t, c, "--role", "admin")
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return node == moved || node == peer })
	network.BlockDials([]*testcluster.Node{moved}, others)
	formerAddress := moved.Address
	for _, source := range append(others, peer) { // unlike a proxy, the former port will refuse connections
		restartWithAddress(t, c, source, moved, formerAddress, false)
	}
	moved.Address = net.JoinHostPort(c.Host, "7399")
	restartWithAddress(t, c, moved, moved, moved.Address, true)
	require.Equal(t, http.StatusOK, waitForDecision(t, c, moved, token.Token))
	return token
}

func TestRevokeFindsANodeThatRestartedOnItsNewPortInAPartition(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	// One aggregator opens no stream to another, so only its polls reach the peer.
	network, moved, peer := c.InterposeNetwork(), c.GetNode("aggregator-1"), c.GetNode("aggregator-2")
	revoked := moveNodeInPartition(t, c, network, moved, peer)
	c.Run("token", "revoke", revoked.ID)
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, moved, revoked.Token))
}

// requireUnconfirmed checks that the command names a running node that it cannot reach, and that its remedy works once it is stopped.
func requireUnconfirmed(t *testing.T, c *testcluster.Cluster, isolated *testcluster.Node, revoked auth.Token) {
	result := invokeRevoke(c, revoked.ID)
	require.Equal(t, http.StatusOK, waitForDecision(t, c, isolated, revoked.Token))
	require.Equal(t, 1, result.ExitCode)
	isolated.Kill()
	runRemedy(t, c, result, "token revoke "+revoked.ID+" --assume-stopped "+isolated.Name)
}

// runRemedy runs the command on the last line of an error.
func runRemedy(t *testing.T, c *testcluster.Cluster, refusal testcluster.Result, expectedArguments string) {
	t.Helper()
	_, remedy, _ := strings.Cut(refusal.Stderr, ":\n  cutlog ")
	remedy, _, _ = strings.Cut(remedy, "\n")
	require.Equal(t, expectedArguments, remedy, refusal.Stderr)
	c.Run(strings.Fields(remedy)...)
}

func TestRevokeFailsForANodeBehindResets(t *testing.T) {
	t.Parallel()
	c, isolated, revoked := startWithIsolatedNode(t)
	for _, source := range c.Nodes { // a closed port responds like a firewall that sends resets
		if source != isolated {
			restartWithAddress(t, c, source, isolated, net.JoinHostPort(c.Host, "1"), false)
		}
	}
	requireUnconfirmed(t, c, isolated, revoked)
}

func TestRevokeFailsForAPortThatNoRespondingNodeKnows(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	network, moved, peer := c.InterposeNetwork(), c.GetNode("aggregator-1"), c.GetNode("aggregator-2")
	revoked := moveNodeInPartition(t, c, network, moved, peer)
	network.BlockDials([]*testcluster.Node{moved}, []*testcluster.Node{peer})
	peer.Stop() // announced ports are only in memory
	peer.Start()
	require.Equal(t, http.StatusOK, waitForDecision(t, c, peer, c.Token))
	requireUnconfirmed(t, c, moved, revoked)
}

func TestRevokeFailsForASilentRemovedNode(t *testing.T) {
	t.Parallel()
	c, isolated, revoked := startWithIsolatedNode(t)
	silent, err := net.Listen("tcp", net.JoinHostPort(c.Host, "0"))
	require.NoError(t, err)
	defer silent.Close()
	for _, source := range c.Nodes {
		if source != isolated {
			restartWithAddress(t, c, source, isolated, silent.Addr().String(), false)
		}
	}
	c.Run("node", "remove", isolated.Name)
	requireUnconfirmed(t, c, isolated, revoked)
}
