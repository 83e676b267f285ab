package deltas

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

type fixture struct {
	*testcluster.Cluster
	t   *testing.T
	ctx context.Context
	// uncached reads what any other process would.
	uncached *client.Client
}

func startFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, "--sequencers", "1", "--indexers", "2"), t: t, ctx: testcluster.NewContext(t)}
	f.uncached = f.dialWithCache(0)
	return f
}

// dialWithCache returns a client that shares no content with any other.
func (f *fixture) dialWithCache(cacheBytes int) *client.Client {
	config := f.GetConfig()
	config.CacheBytes, config.DisableCache = cacheBytes, cacheBytes == 0
	return f.dialWithConfig(config)
}

func (f *fixture) dialWithConfig(config client.Config) *client.Client {
	connected, err := client.Dial(f.ctx, config)
	require.NoError(f.t, err)
	f.t.Cleanup(connected.Abort)
	return connected
}

func (f *fixture) openAgent(store *client.Client, name string) *client.Agent {
	agent, err := store.OpenAgent(f.ctx, name)
	require.NoError(f.t, err)
	return agent
}

func makePut(path string, data []byte, base client.Base) client.Change {
	return client.Change{Files: []client.Operation{client.Put(path, data, base)}}
}

// putFile returns the new version.
func (f *fixture) putFile(agent *client.Agent, path string, data []byte, baseVersion uint64) uint64 {
	f.t.Helper()
	receipt, err := agent.Save(f.ctx, makePut(path, data, client.BaseVersion(baseVersion)))
	require.NoError(f.t, err)
	require.Equal(f.t, client.StatusApplied, receipt.Status)
	return receipt.Position
}

func (f *fixture) requireContent(store *client.Client, path string, expected []byte) client.Entry {
	f.t.Helper()
	file, err := store.ReadFile(f.ctx, path)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(expected, file.Content), "the content of %s differs", path)
	return file.Entry
}

func (f *fixture) readOverHTTP(path string) (statusCode int, responseBody []byte) {
	return f.getRoute("/v1/files/" + path)
}

func (f *fixture) getRoute(route string) (statusCode int, responseBody []byte) {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.GetConfig().Servers[0]+route, nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	responseBody, err = io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, responseBody
}

func (f *fixture) rebuildIndexers() {
	indexers := f.ListNodes(cluster.Indexer)
	for _, indexer := range indexers {
		indexer.Kill()
		indexer.Wipe()
	}
	for _, indexer := range indexers {
		indexer.Start()
	}
}

func generateRandomBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // it never fails
	return data
}

// makePrefixDelta returns a delta that overwrites the start of a base of size bytes with prefix.
func makePrefixDelta(size int, prefix []byte) content.Part {
	instructions := append(binary.AppendUvarint(nil, uint64(len(prefix))), prefix...)
	instructions = binary.AppendUvarint(binary.AppendUvarint(instructions, uint64(size-len(prefix))), uint64(len(prefix)))
	stored := binary.AppendUvarint(append(binary.AppendUvarint(nil, uint64(size)), 0), uint64(len(instructions)))
	return content.Part{Encoding: change.EncodingBaseDelta, Data: append(stored, instructions...)}
}
