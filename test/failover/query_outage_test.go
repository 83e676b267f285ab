package failover

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const creationBody = `{"epoch":1,"files":[{"op":"put","path":"file","base_version":0,"content":"x"}]}`

func TestDurableChangeIsQueryableAfterAnIndexerRestartedWithoutSequencers(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	c.GetNode("sequencer-1").Kill()
	c.GetNode("indexer-2").Kill()
	c.GetNode("indexer-2").Start()
	sequence := 1
	testcluster.WaitUntil(t, func() error { // only a change that follows the indexer's announcement can be queried
		sequence++
		url := fmt.Sprint(c.Servers[0], "/v1/agents/a/changes/", sequence)
		failovertest.WaitForResponse(t, http.MethodPut, url+"?wait=durable", creationBody, http.StatusOK, `"durable"`)
		statusCode, response, err := failovertest.SendRequest(t, http.MethodGet, url+"?timeout=2s", "")
		require.NoError(t, err)
		if statusCode != http.StatusOK {
			return fmt.Errorf("the query returned %d %s, expected 200", statusCode, response)
		}
		return nil
	})
}

func TestQueryWithoutALeaderNeedsEveryResolver(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1", "--resolvers", "2")
	network := c.InterposeNetwork()
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	// These two still publish, and could serve another gateway's followers.
	publishers := []*testcluster.Node{c.GetNode("sequencer-1"), c.GetNode("resolver-2")}
	network.Partition(publishers, append(c.ListNodes(cluster.Indexer), c.GetNode("gateway-1"), c.GetNode("resolver-1")))
	url := c.Servers[0] + "/v1/agents/a/changes/2"
	failovertest.WaitForResponse(t, http.MethodPut, url+"?wait=durable", creationBody, http.StatusOK, `"durable"`)
	statusCode, response, err := failovertest.SendRequest(t, http.MethodGet, url+"?timeout=5s", "")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, statusCode, response)
}

// To the gateway, the killed nodes look like nodes that publish the change behind a partition.
func TestKnownIssueDurableChangeIsNotQueryableWithoutSequencersAndAnIndexer(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--sequencers", "1")
	failovertest.OpenHTTPAgent(t, c.Servers[0], "a").SaveAndRead(c.Servers[0])
	c.GetNode("sequencer-1").Kill()
	c.GetNode("indexer-2").Kill()
	url := c.Servers[0] + "/v1/agents/a/changes/2"
	failovertest.WaitForResponse(t, http.MethodPut, url+"?wait=durable", creationBody, http.StatusOK, `"durable"`)
	statusCode, response, err := failovertest.SendRequest(t, http.MethodGet, url+"?timeout=2s", "")
	require.NoError(t, err)
	require.Contains(t, []int{http.StatusOK, http.StatusServiceUnavailable}, statusCode, response)
	failovertest.WaitForResponse(t, http.MethodPut, url+"?wait=durable", creationBody, http.StatusOK, `"durable"`) // the way around
	knownissue.ExpectFailure(t, statusCode == http.StatusOK, "the query returns durable", response)
}
