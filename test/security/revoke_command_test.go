package security

import (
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
	assert.Zero(t, revokeToken(id).ExitCode, "a node that starts gets the revocations first")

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
