package resources

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func countOpenFiles(t *testing.T) int {
	descriptors, err := os.ReadDir("/dev/fd")
	require.NoError(t, err)
	return len(descriptors)
}

// A connection for each slow read makes slowness cause handshakes, and handshakes cause slowness.
func TestSlowReadsOpenNoConnections(t *testing.T) {
	c := testcluster.Start(t, "--tls")
	ctx, store := testcluster.NewContext(t), c.Dial()
	agent, err := store.OpenAgent(ctx, "agent")
	require.NoError(t, err)
	_, err = agent.Save(ctx, client.Change{Files: []client.Operation{client.Put("file", []byte("content"), client.BaseVersion(0))}})
	require.NoError(t, err)

	indexers, initialCount := c.ListNodes(cluster.Indexer), countOpenFiles(t)
	for _, indexer := range indexers {
		indexer.Pause()
	}
	var reads sync.WaitGroup
	for range 300 {
		reads.Go(func() {
			file, err := store.ReadFile(ctx, "file")
			assert.NoError(t, err)
			assert.Equal(t, "content", string(file.Content))
		})
	}
	time.Sleep(500 * time.Millisecond) // every read becomes due for a hedge
	addedCount := countOpenFiles(t) - initialCount
	for _, indexer := range indexers {
		indexer.Resume()
	}
	reads.Wait()
	require.LessOrEqual(t, addedCount, len(c.Nodes))
}
