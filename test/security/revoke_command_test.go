package security

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRevokeReportsWhatItCannotConfirm(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	revokeToken := func(id string) testcluster.Result {
		return c.Invoke(testcluster.Invocation{Arguments: []string{"token", "revoke", id}})
	}
	id := createToken(t, c, "--role", "reader").ID
	mistyped := map[bool]string{true: "1", false: "0"}[id[0] == '0'] + id[1:]
	assert.Equal(t, 2, revokeToken(mistyped).ExitCode)
	assert.Contains(t, revokeToken(strings.Repeat("a", 16)).Stderr, "no check digits")

	aggregator := c.GetNode("aggregator-1")
	aggregator.Pause()
	result := revokeToken(id)
	assert.Equal(t, 1, result.ExitCode)
	assert.Contains(t, result.Stderr, aggregator.Name)
	aggregator.Kill()
	runRemedy(t, c, revokeToken(id), "token revoke "+id+" --assume-stopped "+aggregator.Name)
	assert.Equal(t, 1, revokeToken(id).ExitCode, "a member can start again, so the cluster does not remember it as stopped")
	assert.Equal(t, 2, invokeRevoke(c, id, "--assume-stopped", "aggregator-9").ExitCode)

	admin := createToken(t, c, "--role", "admin")
	result = invokeRevoke(c, admin.ID, "--token-file", writeTokenFile(t, admin.Token), "--ca-file", c.CAFile)
	assert.Contains(t, result.Stderr, "another admin token")
	runRemedy(t, c, result, "token revoke "+admin.ID+" --ca-file "+c.CAFile+" --assume-stopped "+aggregator.Name)

	info, err := os.Stat(c.CAFile)
	require.NoError(t, err)
	assert.EqualValues(t, 0o644, info.Mode(), "the certificate is public")
}

func TestRevokeReachesANodeThatIsCutOffFromTheOthers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	network, isolated := c.InterposeNetwork(), c.GetNode("aggregator-1")
	revoked := createToken(t, c, "--role", "admin")
	// The command shares the leader's proxy, so that stays open. The leader sends no view to a node that it does not hear.
	network.BlockDials([]*testcluster.Node{isolated}, c.Nodes)
	c.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(fmt.Sprint(status.Problems), isolated.Name+" is down") {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
	c.Run("token", "revoke", revoked.ID)
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, isolated, revoked.Token))
}

func TestRevokeAsksAboutARemovedNodeAtMostOnce(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	id := createToken(t, c, "--role", "reader").ID
	acknowledging, dead, named := c.GetNode("aggregator-1"), c.GetNode("aggregator-2"), c.AddNode("aggregator-3", cluster.Aggregator)
	c.WaitUntilHealthy()
	c.RemoveNode(acknowledging)
	c.Run("token", "revoke", id)

	dead.Kill()
	c.Run("node", "remove", dead.Name)
	named.Kill()
	testcluster.WaitUntil(t, func() error { // until it counts as down
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"node", "remove", named.Name, "--force", "--assume-stopped", named.Name}})
		if result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	runRemedy(t, c, invokeRevoke(c, id), "token revoke "+id+" --assume-stopped "+dead.Name)

	for _, sequencer := range c.ListNodes(cluster.Sequencer) {
		sequencer.Kill()
	}
	for _, sequencer := range c.ListNodes(cluster.Sequencer) {
		sequencer.Start()
	}
	c.WaitUntilHealthy()
	c.Run("token", "revoke", createToken(t, c, "--role", "reader").ID)
}

func TestRemovedLeaderAcknowledgesItsRemoval(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	c.AddNode("sequencer-4", cluster.Sequencer)
	c.WaitUntilHealthy()
	c.RemoveNode(c.WaitForLeader())
	c.Run("token", "revoke", createToken(t, c, "--role", "reader").ID)
}

func TestRevokeReachesNodesThroughTheGateway(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	hidden, gateway := c.GetNode("aggregator-1"), c.GetNode("gateway-1")
	c.InterposeNetwork()
	for _, source := range c.ListNodes(cluster.Sequencer) { // the command has the leader's addresses, and tries no other host
		restartWithAddress(t, c, source, hidden, "127.0.0.1:1", false)
	}
	revoked := createToken(t, c, "--role", "admin")
	c.Run("token", "revoke", revoked.ID, "--server", "https://"+gateway.Address)
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, hidden, revoked.Token))
}

func TestAcceptingDataLossNeedsTheServerNamedAsStopped(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	c.AddNode("logserver-9", cluster.LogServer)
	c.WaitUntilHealthy()
	c.GetNode("logserver-1").Kill()
	c.WaitForStatus(func(status *cluster.Status) error {
		if !strings.Contains(fmt.Sprint(status.Problems), "logserver-1 is down") {
			return fmt.Errorf("the problems are %q", status.Problems)
		}
		return nil
	})
	arguments := strings.Fields("node remove logserver-1 --force --accept-data-loss")
	require.Equal(t, 2, c.Invoke(testcluster.Invocation{Arguments: append(arguments, "--assume-stopped", "logserver-2")}).ExitCode)
	refusal := c.Invoke(testcluster.Invocation{Arguments: arguments})
	require.Equal(t, 2, refusal.ExitCode)
	runRemedy(t, c, refusal, "node remove logserver-1 --accept-data-loss --force --assume-stopped logserver-1")
	c.Run("token", "revoke", createToken(t, c, "--role", "reader").ID)
}
