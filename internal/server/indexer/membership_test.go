package indexer_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.Contains(t, f.Invoke(testcluster.Invocation{Arguments: []string{"status"}}).Stdout, "group 2: 64 slots on indexer-3, indexer-4\n")
	f.RemoveNode(f.indexers[0])
	f.RemoveNode(f.indexers[1])
	f.waitForGroups(1)
	f.WaitUntilHealthy()
	f.indexers[2].Kill()
	stop()
}
