package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestClientWithItsOwnCacheSharesNoContent(t *testing.T) {
	t.Parallel()
	servers, ctx := testcluster.Start(t), testcluster.NewContext(t)
	dialPrivate := func() *client.Client {
		config := servers.GetConfig()
		config.CacheBytes = 1 << 20
		connected, err := client.Dial(ctx, config)
		require.NoError(t, err)
		t.Cleanup(connected.Abort)
		return connected
	}
	first, second := dialPrivate(), dialPrivate()
	agent, err := first.OpenAgent(ctx, "writer")
	require.NoError(t, err)
	creation := client.Change{Files: []client.Operation{client.Put("a", []byte("content"), client.BaseVersion(0))}}
	_, err = agent.Save(ctx, creation)
	require.NoError(t, err)
	file, err := first.ReadFile(ctx, "a")
	require.NoError(t, err)
	for _, node := range append(servers.ListNodes(cluster.Indexer), servers.ListNodes(cluster.LogServer)...) {
		node.Kill()
	}

	cached, err := first.ReadContent(ctx, file.Entry)
	require.NoError(t, err)
	require.Equal(t, file.Content, cached)
	shortContext, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	_, err = second.ReadContent(shortContext, file.Entry)
	require.ErrorIs(t, err, client.ErrUnavailable)

	pending, err := agent.Submit(creation)
	require.NoError(t, err)
	first.Abort()
	_, err = pending.WaitUntilDurable(ctx)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NoError(t, ctx.Err())
}
