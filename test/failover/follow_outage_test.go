package failover

import (
	"bufio"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// saveAfterOutage keeps the named nodes down for longer than the default timeout of a follow.
func saveAfterOutage(c *testcluster.Cluster, names ...string) {
	for _, name := range names {
		c.GetNode(name).Kill()
	}
	time.Sleep(3 * reader.DefaultPublishTimeout)
	for _, name := range names {
		c.GetNode(name).Start()
	}
	c.WaitUntilHealthy()
	c.Run("put", "file", "--force")
}

func TestGoFollowerOutlastsAnOutageOfTheSequencersAndAResolver(t *testing.T) {
	t.Parallel()
	c, ctx := testcluster.Start(t, "--gateways", "2", "--sequencers", "1"), testcluster.NewContext(t)
	config := c.GetConfig()
	config.StreamTimeout = reader.DefaultPublishTimeout
	store, err := client.Dial(ctx, config)
	require.NoError(t, err)
	defer store.Close()
	result := make(chan error, 1)
	go func() {
		for event, err := range store.FollowHistory(ctx, client.HistoryFilter{From: 1}) {
			if err != nil || event.Change != nil {
				result <- err
				return
			}
		}
	}()
	saveAfterOutage(c, "sequencer-1", "indexer-2", "gateway-2")
	require.NoError(t, <-result)
}

func TestHTTPFollowerOutlastsAnOutageOfTheSequencersAndAResolver(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1")
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, c.Servers[1]+"/v1/history?follow=true", nil)
	require.NoError(t, err)
	request.Header.Set("Cutlog-Relayed", "1") // a gateway ends its requests if another regains the leader a second earlier
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	saveAfterOutage(c, "sequencer-1", "indexer-2")
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() && strings.HasPrefix(lines.Text(), `{"progress"`) {
		continue
	}
	require.Contains(t, lines.Text(), `"applied"`)
}

func TestFollowFailsBesideEveryResolverIfASilentIndexerMaySubstitute(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--gateways", "2", "--sequencers", "1", "--resolvers", "1")
	isolated := []*testcluster.Node{c.GetNode("gateway-1"), c.GetNode("indexer-1"), c.GetNode("resolver-1")}
	others := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *testcluster.Node) bool { return slices.Contains(isolated, node) })
	c.InterposeNetwork().Partition(isolated, others)
	failovertest.WaitForResponse(t, http.MethodGet, c.Servers[0]+"/v1/history?follow=true&timeout=0s", "", http.StatusOK, `"unavailable"`)
}
