package security

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestNodeThatMissedARevocationInItsViewConfirmsNoStartingNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	network, running, starting := c.InterposeNetwork(), c.GetNode("aggregator-1"), c.GetNode("aggregator-2")
	revoked, zone := createToken(t, c, "--role", "admin"), []*testcluster.Node{running, starting}
	require.Equal(t, http.StatusOK, waitForDecision(t, c, running, revoked.Token))
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(other *testcluster.Node) bool { return slices.Contains(zone, other) })
	network.Partition(zone, others)
	// The command may dial the zone only through the blocked proxies, so its delivery is repeated at the node's own port.
	c.Run("token", "revoke", revoked.ID, "--assume-stopped", running.Name+","+starting.Name)
	code, err := getStatusCode(t, newHTTPClient(t, c), http.MethodPut, "https://"+running.Address+node.RevocationPath+revoked.ID, c.Token)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, code)
	starting.Stop()
	// The nodes share their credentials' directory, but the starting one stands for a host that was down.
	require.NoError(t, os.RemoveAll(filepath.Join(c.Directory, auth.RevocationsDirectory)))
	starting.Start()
	waitForPort(t, c, starting)

	// Each request waits for the confirmation, during which the starting node polls the running one.
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		code, err := getStatusCode(t, newHTTPClient(t, c), http.MethodGet, "https://"+starting.Address+"/debug/pprof/", revoked.Token)
		require.NoError(t, err)
		require.NotEqual(t, http.StatusOK, code)
	}
	network.Heal()
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, starting, revoked.Token))
	require.Equal(t, http.StatusOK, waitForDecision(t, c, starting, c.Token))
}
