package cluster

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func addIndexer(view *View, host string) {
	view.Nodes = append(view.Nodes, Node{ID: NodeID(len(view.Nodes) + 1), Role: Indexer, Host: host})
}

func TestDerivedGroupsSpanHosts(t *testing.T) {
	for hosts, expected := range map[string][][]NodeID{
		"a": {{1}}, "aaaa": {{1, 2, 3, 4}}, "abc": {{1, 2, 3}}, "abcde": {{1, 2, 5}, {3, 4}}, "aabb": {{1, 3}, {2, 4}}, "abcc": {{1, 3}, {2, 4}},
	} {
		view := new(View)
		for _, host := range hosts {
			addIndexer(view, string(host))
		}
		var members [][]NodeID
		for _, group := range view.ListGroups() {
			members = append(members, group.Members)
			require.Equal(t, SlotCount/len(expected), group.Slots.Len(), hosts)
		}
		require.Equal(t, expected, members, hosts)
	}
}

// commitRandomGroup does what the leader does on complete proofs.
func commitRandomGroup(view *View, random *rand.Rand) {
	group := &view.Groups[random.IntN(len(view.Groups))]
	for index := range view.Groups {
		view.Groups[index].Slots = view.Groups[index].Slots.Subtract(group.IncomingSlots)
	}
	*group = Group{ID: group.ID, Members: group.ListIndexers(), Slots: group.Slots.Union(group.IncomingSlots)}
	view.Groups = view.PlanGroups(AllowLeaving)
}

func TestPlansConvergeAfterRandomMembershipChanges(t *testing.T) {
	for seed := range uint64(300) {
		random, view := rand.New(rand.NewPCG(seed, 0)), new(View)
		hostCount := 1 + random.IntN(6)
		addIndexer(view, "0")
		view.Groups = view.ListGroups()
		for range random.IntN(30) {
			if remaining := slices.DeleteFunc(view.ListNodes(Indexer), view.IsDraining); len(remaining) > 1 && random.IntN(3) == 0 {
				view.Drains = append(view.Drains, Drain{Node: remaining[random.IntN(len(remaining))]})
			} else {
				addIndexer(view, fmt.Sprint(random.IntN(hostCount)))
			}
			commitRandomGroup(view, random)
		}
		for step := 0; slices.ContainsFunc(view.Groups, Group.IsAcquiring); step++ {
			require.Less(t, step, 1000, "seed %d: %+v", seed, view.Groups)
			commitRandomGroup(view, random)
		}
		require.Equal(t, view.Groups, view.PlanGroups(AllowLeaving), "seed %d", seed)
		remaining := slices.DeleteFunc(view.ListNodes(Indexer), view.IsDraining)
		var members []NodeID
		var owned SlotSet
		for _, group := range view.Groups {
			group.Members = slices.DeleteFunc(group.Members, view.IsDraining) // the leader removes them
			require.InDelta(t, float64(SlotCount)/float64(len(view.Groups)), group.Slots.Len(), 0.99, "seed %d", seed)
			require.GreaterOrEqual(t, len(view.ListHosts(group.Members)), min(2, len(view.ListHosts(remaining))), "seed %d", seed)
			require.True(t, owned.Intersect(group.Slots).IsEmpty(), "seed %d", seed)
			members, owned = append(members, group.Members...), owned.Union(group.Slots)
		}
		require.ElementsMatch(t, remaining, members, "seed %d", seed)
		require.Equal(t, AllSlots, owned, "seed %d", seed)
	}
}

func TestEmbeddedResolversSpanHostsAndGroups(t *testing.T) {
	view := &View{Groups: []Group{{ID: 1, Members: []NodeID{1, 2, 3, 4, 5}}, {ID: 2, Members: []NodeID{6, 7}}}}
	for _, host := range "aaaabab" {
		addIndexer(view, string(host))
	}
	require.Equal(t, []NodeID{1, 2, 3, 5, 6}, view.ListResolvers())
	view.Drains = []Drain{{Node: 1}, {Node: 6}}
	require.Equal(t, []NodeID{1, 2, 3, 4, 5, 6, 7}, view.ListResolvers())
}

func TestLargeClusterHasGroupsOfThreeHoweverItGrew(t *testing.T) {
	grown := new(View)
	for indexerCount := 1; indexerCount <= 100; indexerCount++ {
		addIndexer(grown, fmt.Sprint(indexerCount))
		derived := (&View{Nodes: grown.Nodes}).ListGroups()
		if grown.Groups = grown.ListGroups(); indexerCount == 1 {
			continue
		}
		grown.Groups = grown.PlanGroups(AllowLeaving)
		for _, groups := range [][]Group{derived, grown.Groups} {
			require.Len(t, groups, max(min(indexerCount/2, 16), indexerCount/3))
			for _, group := range groups {
				require.InDelta(t, float64(indexerCount)/float64(len(groups)), len(group.ListIndexers()), 0.99, indexerCount)
			}
		}
	}
}
