package retention

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueCollectionKeepsTheHashOfTheLastReplacedVersion(t *testing.T) {
	f, secret := startFixture(t), []byte("guessable secret")
	f.putFile("other", nil, 0)
	f.putFile("key", []byte("clean"), f.putFile("key", secret, 0))
	f.Run("gc", "--before", "3", "--now", "--force")
	f.sendRequest(http.StatusGone, "GET", "/v1/tree?at=2", "")
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.Servers[0]+"/v1/diff?from=2&to=3", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, []int{http.StatusOK, http.StatusGone}, response.StatusCode, "%s", body)
	hasHash := strings.Contains(string(body), fmt.Sprintf("%x", sha256.Sum256(secret)))
	knownissue.ExpectFailure(t, !hasHash, "no response has the SHA-256 of the collected version", string(body))
}
