package failover

import (
	"crypto/rand"
	"hash/crc32"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestLargeReadOutlastsItsTimeoutWhileTheIndexerFetchesIt(t *testing.T) {
	t.Parallel()
	c, ctx, data := testcluster.Start(t, "--sequencers", "1"), testcluster.NewContext(t), make([]byte, 24<<20)
	network := c.InterposeNetwork()
	rand.Read(data)
	agent, err := c.Dial().OpenAgent(ctx, "a")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("large", data, client.BaseVersion(0))}})
	require.NoError(t, err)
	// Three connections need 16 s for the file, and the default timeout is 12 s.
	network.LimitRate(c.ListNodes(cluster.Indexer), c.ListNodes(cluster.LogServer), 512<<10)
	statusCode, body, err := failovertest.SendRequest(t, http.MethodGet, c.Servers[0]+"/v1/files/large", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, statusCode, "%.200s", body)
	for _, received := range []string{body, c.Run("cat", "large")} {
		require.Equal(t, crc32.ChecksumIEEE(data), crc32.ChecksumIEEE([]byte(received)))
	}
}
