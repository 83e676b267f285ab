package saves

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestLatestSeesOwnSavesAndNeedsNoSequencer(t *testing.T) {
	t.Parallel()
	ctx, c := testcluster.NewContext(t), testcluster.Start(t, "--indexers", "4")
	store := c.Dial()
	agent, err := store.OpenAgent(ctx, "a")
	require.NoError(t, err)
	for _, path := range []string{"d/a", "d/b/c/deep", "d/b.txt", "d/e/f", "top"} {
		_, err := agent.Save(ctx, client.Change{Files: []client.Operation{client.Put(path, []byte(path), client.BaseVersion(0))}})
		require.NoError(t, err)
		file, err := store.ReadLatestFile(ctx, path)
		require.NoError(t, err)
		require.Equal(t, path, string(file.Content))
	}
	require.ErrorIs(t, store.SetTag(ctx, "latest", 1), client.ErrInvalidArgument)
	c.Run("rm", "d/e/f", "--force")
	require.Equal(t, "d/a\nd/b/\nd/b.txt\nd/e/\n", c.Run("ls", "d", "--depth", "1", "--at", "5"))
	for _, node := range c.ListNodes(cluster.Sequencer) {
		node.Kill()
	}

	for query, expectedStatus := range map[string]int{
		"at=latest&min_position=6&depth=1": http.StatusOK, "at=6&min_position=6": http.StatusBadRequest, "depth=2": http.StatusBadRequest,
	} {
		response, err := http.Get(fmt.Sprint(c.Servers[0], "/v1/tree?", query))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, expectedStatus, response.StatusCode, query)
	}
	require.Equal(t, "d/a\nd/b/\nd/b.txt\n", c.Run("ls", "d", "--depth", "1", "--at", "6"))
	require.Equal(t, "top", c.Run("cat", "top", "--at", "latest"))
}
