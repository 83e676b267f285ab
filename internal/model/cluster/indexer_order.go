package cluster

import (
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// OrderIndexers yields the members of each group, in the order in which an agent asks them for outcomes. The group that owns its
// receipts is first. All agents of a group continue with the same groups, so that few indexers ask the resolvers on their behalf.
func (v *View) OrderIndexers(agent string) iter.Seq[[]NodeID] {
	return func(yield func([]NodeID) bool) {
		groups, slot := v.ListGroups(), GetAgentSlot(agent)
		owner := max(slices.IndexFunc(groups, func(group Group) bool { return group.Slots.Contains(slot) }), 0)
		// The slot depends on the low bits of the hash.
		rotation := xxhash.Sum64String(agent) >> 32
		for offset := range groups {
			if members := groups[(owner+offset)%len(groups)].Members; len(members) > 0 {
				if first := rotation % uint64(len(members)); !yield(slices.Concat(members[first:], members[:first])) {
					return
				}
			}
		}
	}
}

// ListPreferredIndexers returns the first group of OrderIndexers, or nil.
func (v *View) ListPreferredIndexers(agent string) []NodeID {
	for members := range v.OrderIndexers(agent) {
		return members
	}
	return nil
}
