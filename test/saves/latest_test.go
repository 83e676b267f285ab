package saves

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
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

func TestLatestIsNoOlderThanAnyPositionShown(t *testing.T) {
	t.Parallel()
	ctx, c := testcluster.NewContext(t), testcluster.Start(t)
	network, indexers := c.InterposeNetwork(), c.ListNodes(cluster.Indexer)
	lagging, current := indexers[0], indexers[1]
	saveContent := func(content string) {
		result := c.Invoke(testcluster.Invocation{Arguments: []string{"put", "file", "--force"}, Stdin: content})
		require.Zero(t, result.ExitCode, result.Stderr)
	}
	saveContent("1")
	firstPosition := protocol.PositionSelector{Position: 1, Wait: testcluster.Timeout}
	testcluster.WaitUntil(t, func() error {
		// The content arrives after the position, from the log servers.
		_, _, err := indexquery.NewNodeClient(c.Connect(""), lagging.GetID()).
			ReadFiles(ctx, firstPosition, []protocol.FileQuery{{Path: "file"}}, true)
		return err
	})
	network.Partition(indexers[:1], slices.Concat(
		indexers[1:], c.ListNodes(cluster.Sequencer), c.ListNodes(cluster.Aggregator), c.ListNodes(cluster.LogServer)))
	saveContent("2")
	c.Run("tag", "second", "2")

	stores := map[string]*client.Client{"tags": c.Dial(), "status": c.Dial(), "error": c.Dial(), "history": c.Dial()}
	_, err := stores["tags"].ListTags(ctx)
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		status, err := stores["status"].GetStatus(ctx)
		if err == nil && status.Position != 2 {
			err = fmt.Errorf("the status has position %d, expected 2", status.Position)
		}
		return err
	})
	stores["listing"] = c.Dial()
	for _, err := range stores["listing"].NewSnapshot(2).ListDirectory(ctx, "") {
		require.NoError(t, err)
	}
	_, err = stores["history"].GetChange(ctx, 2)
	require.NoError(t, err)
	testcluster.WaitUntil(t, func() error {
		shortContext, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		if _, err := stores["error"].GetChange(shortContext, 3); !strings.Contains(err.Error(), "the head is 2") {
			return err
		}
		return nil
	})

	current.Kill()
	var reads sync.WaitGroup
	for name, store := range stores {
		reads.Go(func() {
			file, err := store.ReadLatestFile(ctx, "file")
			assert.NoError(t, err, name)
			assert.Equal(t, "2", string(file.Content), name)
		})
	}
	assert.Equal(t, "1", c.Run("cat", "file", "--at", "latest"), "a client that has seen no position")
	current.Start()
	reads.Wait()
}
