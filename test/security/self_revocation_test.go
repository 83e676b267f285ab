package security

import (
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestRevokedTokenGetsNoAddressesFromItsOwnRevocation(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--tls")
	revoked := createToken(t, c, "--role", "admin")
	c.Run("token", "revoke", revoked.ID)
	response, err := sendRequest(t, newHTTPClient(t, c), http.MethodPut, c.Servers[0]+node.RevocationPath+revoked.ID, revoked.Token)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	var receipt node.RevocationReceipt
	require.NoError(t, json.NewDecoder(response.Body).Decode(&receipt))
	require.Equal(t, node.RevocationReceipt{Node: c.GetNode("gateway-1").GetID()}, receipt)
}

func TestTokenThatRevokesItselfFindsANodeInAPortMove(t *testing.T) {
	t.Parallel()
	c, isolated, revoked := startWithIsolatedNode(t)
	for _, source := range listAddressSources(c) {
		restartWithAddress(t, c, source, isolated, net.JoinHostPort(c.Host, "1"), true)
	}
	tokenFile := filepath.Join(t.TempDir(), "admin.token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(revoked.Token), 0o600))
	c.Run("token", "revoke", revoked.ID, "--token-file", tokenFile)
	require.Equal(t, http.StatusUnauthorized, waitForDecision(t, c, isolated, revoked.Token))
}
