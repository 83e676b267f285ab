package failover

import (
	"fmt"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestGoFollowersContinueWithoutGatewaysAndWithOneResolver(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--aggregators", "0", "--gateways", "2", "--resolvers", "2")
	agent, err := c.Dial().OpenAgent(testcluster.NewContext(t), "a")
	require.NoError(t, err)
	var followers []func() (client.HistoryEvent, error, bool)
	for _, filter := range []client.HistoryFilter{{}, {Agent: "a"}} {
		next, stop := iter.Pull2(c.Dial().FollowHistory(testcluster.NewContext(t), filter))
		defer stop()
		followers = append(followers, next)
	}
	saveAndFollow := func(phase string) {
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
