package security

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestTokenBeyondTheRevocationLimitIsRevokedOnTheHosts(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	revoked := createToken(t, c, "--role", "admin")
	earlierIDs := make([]string, protocol.MaxRevokedTokenCount)
	for index := range earlierIDs {
		earlierIDs[index] = fmt.Sprintf("%016x", index)
	}
	require.NoError(t, auth.RecordRevocations(c.Directory, earlierIDs))
	reporter, probeCount := c.GetNode("aggregator-1"), 0
	reporter.Stop()
	reporter.Start() // it reports its host's record to the sequencers
	testcluster.WaitUntil(t, func() error {
		probeCount++
		if result := invokeRevoke(c, fmt.Sprintf("f%015x", probeCount)); !strings.Contains(result.Stderr, "limit_exceeded") {
			return fmt.Errorf("the cluster has not reached the limit: %s", result.Stderr)
		}
		return nil
	})

	result, recordPath := invokeRevoke(c, revoked.ID), auth.RevocationsDirectory+"/"+revoked.ID
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "create the empty file "+recordPath)
	require.NoError(t, os.WriteFile(filepath.Join(c.Directory, recordPath), nil, 0o600))
	for _, node := range c.Nodes {
		node.Stop()
		node.Start()
		require.Equal(t, http.StatusOK, waitForDecision(t, c, node, c.Token), node.Name)
		require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, node, revoked.Token), node.Name)
	}
	c.WaitUntilHealthy()
	c.Run("tag", "after-revocation")
}
