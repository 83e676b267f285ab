package timeouts

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func checkStatusCode(t *testing.T, url string, expected int) error {
	request, err := http.NewRequestWithContext(testcluster.NewContext(t), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != expected {
		err = fmt.Errorf("GET %s returned %d, expected %d: %s", url, response.StatusCode, expected, body)
	}
	return err
}

// startWithSlotRelays returns a path with an undecodable version, which gateway-1 reaches only through the two other gateways.
func startWithSlotRelays(t *testing.T) (c *testcluster.Cluster, path string) {
	c, path = testcluster.Start(t, "--gateways", "3", "--sequencers", "1", "--indexers", "4"), "broken"
	network, gateways := c.InterposeNetwork(), c.ListNodes(cluster.Gateway)
	c.SaveStored("broken", testcluster.NewStoredPut(path, 0, []byte("declared"), content.Part{Data: []byte("garbage!")}))
	owners := c.Connect(c.Token).Views.Get().GetSlotOwner(cluster.GetPathSlot(path)).Members
	isOwner := func(node *testcluster.Node) bool { return slices.Contains(owners, node.GetID()) }
	otherIndexers := slices.DeleteFunc(c.ListNodes(cluster.Indexer), isOwner)
	ownerIndexers := slices.DeleteFunc(c.ListNodes(cluster.Indexer), func(node *testcluster.Node) bool { return !isOwner(node) })
	network.Partition(gateways[1:], otherIndexers)
	network.Partition(gateways[:1], ownerIndexers)
	testcluster.WaitUntil(t, func() error { return checkStatusCode(t, c.Servers[0]+"/v1/tree?at=1&timeout=1s", http.StatusOK) })
	return c, path
}

func TestRelayedReadMovesToAnotherRelay(t *testing.T) {
	t.Parallel()
	c, _ := startWithSlotRelays(t)
	c.GetNode("gateway-3").Pause()
	require.NoError(t, checkStatusCode(t, c.Servers[0]+"/v1/tree?at=1&timeout=30s", http.StatusOK))
}

func TestRelayedReadNamesAnUndecodableVersion(t *testing.T) {
	t.Parallel()
	c, path := startWithSlotRelays(t)
	require.NoError(t, checkStatusCode(t, c.Servers[0]+"/v1/files/"+path+"?at=1&timeout=30s", http.StatusUnprocessableEntity))
	require.NoError(t, checkStatusCode(t, c.Servers[0]+"/v1/archive?at=1&skip_undecodable=true&timeout=30s", http.StatusOK))
}
