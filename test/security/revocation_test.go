package security

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// waitForDecision returns the status code of a node's first response to token that is not 503.
func waitForDecision(t *testing.T, c *testcluster.Cluster, node *testcluster.Node, token string) (code int) {
	t.Helper()
	httpClient := newHTTPClient(t, c)
	testcluster.WaitUntil(t, func() (err error) {
		code, err = getStatusCode(t, httpClient, http.MethodGet, "https://"+node.Address+"/debug/pprof/", token)
		if code == http.StatusServiceUnavailable {
			err = fmt.Errorf("%s is unavailable", node.Name)
		}
		return err
	})
	return code
}

func waitForPort(t *testing.T, c *testcluster.Cluster, node *testcluster.Node) {
	t.Helper()
	httpClient := newHTTPClient(t, c)
	testcluster.WaitUntil(t, func() error {
		_, err := getStatusCode(t, httpClient, http.MethodGet, "https://"+node.Address+"/healthz", "")
		return err
	})
}

func TestNewNodeRefusesRevokedToken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	revoked, valid := createToken(t, c, "--role", "admin"), createToken(t, c, "--role", "admin")
	c.Run("token", "revoke", revoked.ID)
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Indexer, cluster.LogServer, cluster.Aggregator, cluster.Sequencer} {
		added := c.AddNode("new-"+string(role), role)
		require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, added, revoked.Token), role)
		require.Equal(t, http.StatusOK, waitForDecision(t, c, added, valid.Token), role)
	}
}

func TestRevocationIsInEffectOnEveryNodeWhenCommandReturns(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	revoked := createToken(t, c, "--role", "admin")
	c.Run("token", "revoke", revoked.ID)
	for _, node := range c.Nodes {
		require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, node, revoked.Token), node.Name)
	}
	caller, err := auth.ParseToken(c.Token)
	require.NoError(t, err)
	require.Contains(t, c.Run("token", "revoke", caller.TokenID), "revoked token")
}

func TestRolledBackNodeRefusesRevokedToken(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	gateway, revoked := c.GetNode("gateway-1"), createToken(t, c, "--role", "admin")
	gateway.Stop()
	oldDisk := gateway.CopyDisk()
	gateway.Start()
	c.WaitUntilHealthy()
	revokeEverywhere(t, c, newHTTPClient(t, c), revoked)

	gateway.Kill()
	for _, node := range c.Nodes {
		node.Pause()
	}
	gateway.RestoreDisk(oldDisk)
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "revoked-tokens-v1")))
	gateway.Start()
	waitForPort(t, c, gateway)
	code, err := getStatusCode(t, newHTTPClient(t, c), http.MethodGet, c.Servers[0]+"/metrics", revoked.Token)
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, code)

	// One node that has kept running suffices, so a restart during an outage of the sequencers does not stop reads.
	c.GetNode("indexer-1").Resume()
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, gateway, revoked.Token))
	require.Equal(t, http.StatusOK, waitForDecision(t, c, gateway, c.Token))
}

func TestOperatorCanOverrideGateAfterRestartWithoutOneVoter(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	c.Stop()
	for _, node := range c.Nodes {
		if node.Name != "sequencer-3" {
			node.Start()
		}
	}
	for _, arguments := range [][]string{
		{"node", "override-gate", "sequencer-1", "--force"}, {"node", "override-gate", "sequencer-2", "--force"}, {"head"},
	} {
		testcluster.WaitUntil(t, func() error {
			if result := c.Invoke(testcluster.Invocation{Arguments: arguments}); result.ExitCode != 0 {
				return errors.New(result.Stderr)
			}
			return nil
		})
	}
}

func TestRevokedTokensStayRevokedAfterWipeAndBootstrap(t *testing.T) {
	t.Parallel()
	c := testcluster.StartWithoutArchive(t, "--tls")
	online, offline := createToken(t, c, "--role", "admin"), createToken(t, c, "--role", "admin", "--cluster-dir", c.Directory)
	// With a copy of the CA file, only the nodes can record the revocations.
	certificate, err := os.ReadFile(c.CAFile)
	require.NoError(t, err)
	caFile := filepath.Join(t.TempDir(), auth.CAFile)
	require.NoError(t, os.WriteFile(caFile, certificate, 0o600))
	c.Run("token", "revoke", offline.ID, "--ca-file", caFile)
	c.Run("token", "revoke", online.ID, "--ca-file", caFile)
	c.Stop()

	// A token that the cluster issued needs no record.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "revoked-tokens-v1", online.ID)))
	for _, node := range c.Nodes {
		node.Wipe()
		c.Run("cluster", "bootstrap", "--cluster", filepath.Join(c.Directory, "cluster.toml"),
			"--data-dir", c.Directory, "--host", node.Name)
	}
	c.Resume()
	for _, node := range c.Nodes {
		require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, node, online.Token), node.Name)
		require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, node, offline.Token), node.Name)
		require.Equal(t, http.StatusOK, waitForDecision(t, c, node, c.Token), node.Name)
	}

	// The new history has adopted the record, for hosts that lack it.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, "revoked-tokens-v1")))
	gateway := c.GetNode("gateway-1")
	gateway.Kill()
	gateway.Start()
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, gateway, offline.Token))
}

func TestRevocationIsRecordedInCredentialsOfEveryHost(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	token := createToken(t, c, "--role", "admin", "--cluster-dir", c.Directory)
	c.Run("cluster", "add-host", c.Directory, "earlier.example")
	c.Run("token", "revoke", token.ID)
	c.Run("cluster", "add-host", c.Directory, "later.example")
	for _, host := range []string{"earlier.example", "later.example"} {
		require.FileExists(t, filepath.Join(c.Directory, "hosts", host, "revoked-tokens-v1", token.ID))
	}
}
