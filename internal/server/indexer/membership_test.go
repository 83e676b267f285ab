package indexer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestResolversAreRemovedAndAddedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--resolvers", "1")
	stop := f.startCounters()
	f.RemoveNode(f.GetNode("resolver-1"))
	f.AddNode("resolver-2", cluster.Resolver)
	f.AddNode("resolver-3", cluster.Resolver)
	testcluster.WaitUntil(t, func() error {
		f.dialer.RefreshView()
		view := f.dialer.Views.Get()
		if added := view.ListNodes(cluster.Resolver); len(added) != 2 || !slices.Equal(added, view.ListResolvers()) {
			return fmt.Errorf("the resolvers are %v, expected the two added ones", view.ListResolvers())
		}
		return nil
	})
	f.WaitUntilHealthy()
	stop()
}

func TestGroupIsRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--indexers", "4")
	stop := f.startCounters()
	require.Contains(t, f.Invoke(testcluster.Invocation{Arguments: []string{"status"}}).Stdout, "group 2: 512 slots on indexer-3, indexer-4\n")
	f.RemoveNode(f.indexers[0])
	f.RemoveNode(f.indexers[1])
	f.waitForGroups(1)
	f.WaitUntilHealthy()
	f.indexers[2].Kill()
	stop()
}

func TestAllIndexersAndResolversAreReplacedAtOnce(t *testing.T) {
	t.Parallel()
	for name, counts := range map[string]struct{ resolvers, addedResolvers int }{
		"embedded resolvers": {0, 0}, "resolver nodes": {2, 2}, "resolver nodes without successors": {2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, "--indexers", "4", "--resolvers", fmt.Sprint(counts.resolvers))
			f.save(makeCreation("before"))
			lost := slices.Concat(f.indexers, f.ListNodes(cluster.Resolver))
			for _, node := range lost {
				node.Kill()
				node.Wipe()
			}
			added := f.AddNode("added-1", cluster.Indexer)
			f.AddNode("added-2", cluster.Indexer)
			for number := range counts.addedResolvers {
				f.AddNode(fmt.Sprint("added-resolver-", number), cluster.Resolver)
			}
			require.Equal(t, change.StatusApplied, f.save(makeCreation("after")).Status)
			for _, node := range lost {
				f.DrainNode(node)
				f.WaitForRemoval(node)
			}
			f.WaitUntilHealthy()
			require.Equal(t, change.StatusConflict, f.save(makeCreation("before")).Status)
			require.Equal(t, "before", f.Run("cat", "before"))
			f.waitForFile(added, "after")
			f.waitForReceipts(added)
		})
	}
}
