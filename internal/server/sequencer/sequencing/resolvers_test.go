package sequencing

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// Each removal must end before the next begins, because `cutlog node remove` waits for it.
func TestLostIndexersAndResolversAreRemovedOneAtATime(t *testing.T) {
	for _, counts := range []struct{ indexers, resolvers, addedIndexers, addedResolvers int }{
		{1, 0, 1, 0}, {3, 0, 1, 0}, {3, 0, 3, 0}, {4, 0, 1, 0}, {4, 0, 2, 0},
		{4, 0, 4, 0}, {7, 0, 5, 0}, {8, 0, 8, 2}, {4, 2, 4, 2}, {6, 3, 2, 0},
	} {
		for _, isReversed := range []bool{false, true} {
			t.Run(fmt.Sprint(counts, isReversed), func(t *testing.T) {
				h := startIndexers(t, counts.indexers)
				addNodes := func(role cluster.Role, firstNumber, count int) {
					for offset := range count {
						h.addNode(fmt.Sprint(role, "-", firstNumber+offset), nil)
					}
					h.advanceTime(2 * time.Second)
				}
				addNodes(cluster.Resolver, 1, counts.resolvers)
				lost := slices.Concat(h.views.Get().ListNodes(cluster.Indexer), h.views.Get().ListNodes(cluster.Resolver))
				for _, id := range lost {
					h.stopNode(id)
				}
				h.advanceTime(liveness.DownTimeout)
				addNodes(cluster.Indexer, 11, counts.addedIndexers)
				addNodes(cluster.Resolver, 11, counts.addedResolvers)
				if isReversed {
					slices.Reverse(lost)
				}
				for _, id := range lost {
					require.NoError(t, h.removeNode(h.waitForLeader().env.GetNodeName(id)))
					h.advanceTime(liveness.LongDownTimeout)
					require.True(t, h.waitForLeader().env.State.IsRemoved(id), h.listProblems())
				}
				require.Empty(t, h.views.Get().SubstituteResolvers)
				require.False(t, slices.ContainsFunc(h.views.Get().Groups, cluster.Group.IsAcquiring))
			})
		}
	}
}

func TestSubstituteResolvesUntilTheResolversProveTheirHistory(t *testing.T) {
	h := startIndexers(t, 6)
	regular, indexers := h.views.Get().ListResolvers(), h.views.Get().ListNodes(cluster.Indexer)
	h.requestCut(h.openAgent("a").ID, 3)
	h.waitForLeader().env.ReplaceAfter = 0 // a repair would give the dead group's duties to the others
	heartbeats := maps.Clone(h.heartbeats)
	for _, id := range regular {
		h.stopNode(id)
	}
	requireSubstitutesAfter := func(duration time.Duration, expected ...cluster.NodeID) {
		t.Helper()
		h.advanceTime(duration)
		require.Equal(t, slices.Concat(regular, expected), h.views.Get().ListResolvers())
	}
	requireSubstitutesAfter(liveness.LongDownTimeout / 2)
	requireSubstitutesAfter(2*liveness.LongDownTimeout, indexers[5])
	h.stopNode(indexers[5])
	requireSubstitutesAfter(2*liveness.LongDownTimeout, indexers[5], indexers[4])

	h.heartbeats = heartbeats
	requireSubstitutesAfter(liveness.LongDownTimeout, indexers[5], indexers[4])
	for _, id := range regular {
		h.heartbeats[id].Health.Position = 3
	}
	requireSubstitutesAfter(time.Second)
}

func TestResolverThatAViewDisplacesContinuesUntilTheOthersProveTheirHistory(t *testing.T) {
	h := startIndexers(t, 5)
	h.requestCut(h.openAgent("a").ID, 3)
	h.advanceTime(time.Second)
	l := h.waitForLeader().leader
	indexers := l.term.State.View.ListNodes(cluster.Indexer)
	splitGroups := func(firstGroupSize int) {
		view := l.term.State.CloneNextView()
		view.Groups[0].Members, view.Groups[1].Members = indexers[:firstGroupSize], indexers[firstGroupSize:]
		require.NoError(t, l.reconciler.Proposer.ProposeView(&state.Command{Kind: state.CommandSetView, View: view}, func(error) {}))
		h.advanceTime(time.Second)
	}
	splitGroups(3)
	require.Equal(t, indexers[:4], h.views.Get().ListRegularResolvers())
	splitGroups(2)
	require.Equal(t, indexers[:3], h.views.Get().ListRegularResolvers())
	require.Equal(t, indexers[:4], h.views.Get().ListResolvers())

	for _, id := range indexers[:3] {
		h.heartbeats[id].Health.Position = 3
	}
	h.advanceTime(time.Second)
	require.Equal(t, indexers[:3], h.views.Get().ListResolvers())
}
