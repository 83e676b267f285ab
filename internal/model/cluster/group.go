package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// maxEmbeddedResolverCount indexers resolve in a cluster without resolver nodes.
const maxEmbeddedResolverCount = 3

// GroupID identifies a group of indexers. IDs start at 1.
type GroupID uint32

// Group is a set of indexers, each of which holds all of the group's slots.
type Group struct {
	ID GroupID `json:"id"`
	// Members serve clients. Joining indexers become members when they have proved that they hold Slots.
	Members []NodeID `json:"members"`
	Joining []NodeID `json:"joining,omitempty"`
	// Slots are those that the group owns. Each slot has exactly one owner.
	Slots SlotSet `json:"slots"`
	// IncomingSlots belong to other groups until this group's members have proved that they hold them.
	IncomingSlots SlotSet `json:"incoming_slots,omitzero"`
}

// Code implements codec.Value.
func (g *Group) Code(c *codec.Coder) {
	codec.Uint(c, &g.ID)
	codec.Slice(c, &g.Members, codec.Uint)
	codec.Slice(c, &g.Joining, codec.Uint)
	g.Slots.Code(c)
	g.IncomingSlots.Code(c)
}

func cloneGroups(groups []Group) []Group {
	groups = slices.Clone(groups)
	for index := range groups {
		group := &groups[index]
		group.Members, group.Joining = slices.Clone(group.Members), slices.Clone(group.Joining)
	}
	return groups
}

// ListGroups returns v.Groups, which the caller must not modify. A view without
// groups gets pairs of its indexers; an odd one is the third member of the first group.
func (v *View) ListGroups() []Group {
	if len(v.Groups) > 0 {
		return v.Groups
	}
	indexers := v.ListNodes(Indexer)
	groups := make([]Group, max(len(indexers)/2, 1))
	for index, id := range indexers {
		group := &groups[index/2%len(groups)]
		group.Members = append(group.Members, id)
	}
	for index := range groups {
		groups[index].ID = GroupID(index + 1)
	}
	for slot := range AllSlots.All() {
		groups[int(slot)%len(groups)].Slots.Add(slot)
	}
	return groups
}

// GetSlotOwner returns the group that owns slot.
func (v *View) GetSlotOwner(slot Slot) Group {
	for _, group := range v.ListGroups() {
		if group.Slots.Contains(slot) {
			return group
		}
	}
	return Group{}
}

// FindGroupOf returns the group of which an indexer is a member, or which it is joining.
func (v *View) FindGroupOf(indexer NodeID) (Group, bool) {
	for _, group := range v.ListGroups() {
		if slices.Contains(group.Members, indexer) || slices.Contains(group.Joining, indexer) {
			return group, true
		}
	}
	return Group{}, false
}

// GetAssignedSlots returns the slots that an indexer must hold: its group's own and incoming ones.
func (v *View) GetAssignedSlots(indexer NodeID) SlotSet {
	group, _ := v.FindGroupOf(indexer)
	return group.Slots.Union(group.IncomingSlots)
}

// ListResolvers returns the nodes that resolve: the resolver nodes or, without any, the first three indexers.
func (v *View) ListResolvers() []NodeID {
	if resolvers := v.ListNodes(Resolver); len(resolvers) > 0 {
		return resolvers
	}
	indexers := v.ListNodes(Indexer)
	return indexers[:min(len(indexers), maxEmbeddedResolverCount)]
}
