package failover

import (
	"fmt"
	"io"
	"iter"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// startFollowers returns a function that saves three changes, and checks that two followers get exactly those.
func startFollowers(t *testing.T, c *testcluster.Cluster) func(phase string) {
	agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "a")
	require.NoError(t, err)
	var followers []func() (client.HistoryEvent, error, bool)
	for _, filter := range []client.HistoryFilter{{}, {Agent: "a"}} {
		next, stop := iter.Pull2(c.Dial().FollowHistory(testcluster.NewContext(t), filter))
		t.Cleanup(stop)
		followers = append(followers, next)
	}
	return func(phase string) {
		for index := range 3 {
			path := fmt.Sprint(phase, "/", index)
			files := []client.Operation{client.Put(path, nil, client.BaseVersion(0))}
			_, err := agent.Save(testcluster.NewContext(t), client.Change{Message: path, Files: files})
			require.NoError(t, err)
			for _, next := range followers {
				var event client.HistoryEvent
				for event.Change == nil {
					event, err, _ = next()
					require.NoError(t, err, path)
				}
				require.Equal(t, path, event.Change.Message)
			}
		}
	}
}

func countResolverPageRequests(t *testing.T, node *testcluster.Node) (count int) {
	response, err := http.Get("http://" + node.Address + "/metrics")
	require.NoError(t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	pattern := regexp.MustCompile(`cutlog_messages_total\S*direction="sent"\S*type="FollowBlocks.request"\S* (\d+)`)
	if match := pattern.FindSubmatch(metrics); match != nil {
		count, err = strconv.Atoi(string(match[1]))
		require.NoError(t, err)
	}
	return count
}

func TestGatewayAsksResolversOnlyWhileTheFirstGatewayFails(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "0", "--gateways", "2", "--resolvers", "4")
	network := c.InterposeNetwork()
	first, second := c.GetNode("gateway-1"), c.GetNode("gateway-2")
	first.Kill()
	saveAndFollow := startFollowers(t, c) // they stay on the second gateway
	for index, fault := range []struct{ start, end func() }{
		{func() {}, first.Start},
		{first.Pause, first.Resume},
		{func() { network.Partition([]*testcluster.Node{first}, c.ListNodes(cluster.Resolver)) }, network.Heal},
	} {
		count := countResolverPageRequests(t, second)
		fault.start()
		saveAndFollow(fmt.Sprint("fault-", index))
		require.Greater(t, countResolverPageRequests(t, second), count)
		fault.end()
		for attempt := 0; count != countResolverPageRequests(t, second); attempt++ {
			count = countResolverPageRequests(t, second)
			saveAndFollow(fmt.Sprint("healthy-", index, "-", attempt)) // it fails when the followers' contexts end
		}
	}
}

func TestGoFollowersContinueWithoutGatewaysAndWithOneResolver(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "0", "--gateways", "2", "--resolvers", "2")
	saveAndFollow := startFollowers(t, c)
	saveAndFollow("healthy")
	for _, role := range []cluster.Role{cluster.Resolver, cluster.Gateway} {
		for _, paused := range c.ListNodes(role) {
			paused.Pause()
			saveAndFollow("paused-" + paused.Name)
			paused.Resume()
		}
	}
	for _, killed := range append(c.ListNodes(cluster.Gateway), c.ListNodes(cluster.Indexer)[0], c.ListNodes(cluster.Resolver)[0]) {
		killed.Kill()
		saveAndFollow("killed-" + killed.Name)
	}
}
