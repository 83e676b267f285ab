package failover

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The second group starts after the saves were published, and half of the agents have their receipts in the first.
func TestOutcomesContinueAfterSavesThatNoIndexerSaw(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, "--indexers", "4", "--resolvers", "2")
	store, indexers := c.Dial(), c.ListNodes(cluster.Indexer)
	var agents []*client.Agent
	for index := range 16 {
		agents = append(agents, failovertest.OpenAgent(t, store, fmt.Sprint("agent-", index)))
	}
	for _, node := range indexers {
		node.Kill()
	}
	for _, agent := range slices.Repeat(agents, 2) {
		pending, err := agent.Submit(client.Change{Files: []client.Operation{client.Put("shared", nil, client.BaseVersion(0))}})
		require.NoError(t, err)
		_, err = pending.WaitUntilDurable(testcluster.NewContext(t))
		require.NoError(t, err)
	}
	c.WaitForStatus(func(status *cluster.Status) error {
		if status.Position < uint64(2*len(agents)) {
			return fmt.Errorf("the position is %d, expected %d", status.Position, 2*len(agents))
		}
		return nil
	})
	failovertest.StartNodes(indexers[2:])
	for _, agent := range agents {
		failovertest.CreateFile(t, agent, agent.Name(), "content")
	}
}
