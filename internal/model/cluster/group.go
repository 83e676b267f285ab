package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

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
func (g *Group) Code(c *codec.Coder) { g.codeFields(c, (*SlotSet).Code) }

func (g *Group) codeFields(c *codec.Coder, codeSlots func(*SlotSet, *codec.Coder)) {
	codec.Uint(c, &g.ID)
	codec.Slice(c, &g.Members, codec.Uint)
	codec.Slice(c, &g.Joining, codec.Uint)
	codeSlots(&g.Slots, c)
	codeSlots(&g.IncomingSlots, c)
}

// ListIndexers returns the members, then the joining indexers.
func (g Group) ListIndexers() []NodeID { return slices.Concat(g.Members, g.Joining) }

// Contains reports whether an indexer is a member, or joining.
func (g Group) Contains(id NodeID) bool {
	return slices.Contains(g.Members, id) || slices.Contains(g.Joining, id)
}

// IsAcquiring reports whether the group has joining indexers or incoming slots.
func (g Group) IsAcquiring() bool { return len(g.Joining) > 0 || !g.IncomingSlots.IsEmpty() }

// Equal reports whether all fields are equal.
func (g Group) Equal(other Group) bool {
	return g.ID == other.ID && g.Slots == other.Slots && g.IncomingSlots == other.IncomingSlots &&
		slices.Equal(g.Members, other.Members) && slices.Equal(g.Joining, other.Joining)
}

// Remove takes an indexer out of the group, if it is there. It changes no copy of the group.
func (g *Group) Remove(id NodeID) {
	g.Members, g.Joining = deleteNode(g.Members, id), deleteNode(g.Joining, id)
}

// Add makes an indexer a member if the group owns no slot, and otherwise joining.
func (g *Group) Add(id NodeID) {
	if g.Slots.IsEmpty() {
		g.Members = append(g.Members, id)
	} else {
		g.Joining = append(g.Joining, id)
	}
}

func deleteNode(ids []NodeID, deleted NodeID) []NodeID {
	if index := slices.Index(ids, deleted); index >= 0 {
		return slices.Concat(ids[:index], ids[index+1:])
	}
	return ids
}

func cloneGroups(groups []Group) []Group {
	groups = slices.Clone(groups)
	for index := range groups {
		group := &groups[index]
		group.Members, group.Joining = slices.Clone(group.Members), slices.Clone(group.Joining)
	}
	return groups
}

// ListGroups returns v.Groups, which the caller must not modify. A view without groups gets them from its indexers.
func (v *View) ListGroups() []Group {
	if len(v.Groups) > 0 {
		return v.Groups
	}
	groups := v.PlanGroups(AllowLeaving)
	for index := range groups {
		groups[index].Slots = NewSlotRange(index*SlotCount/len(groups), (index+1)*SlotCount/len(groups))
	}
	return groups
}

// GetSlotOwner returns the group that owns slot.
func (v *View) GetSlotOwner(slot Slot) Group {
	groups := v.ListGroups()
	for index := range groups {
		if groups[index].Slots.Contains(slot) {
			return groups[index]
		}
	}
	return Group{}
}

// FindGroupOf returns the group of which an indexer is a member, or which it is joining.
func (v *View) FindGroupOf(indexer NodeID) (Group, bool) {
	for _, group := range v.ListGroups() {
		if group.Contains(indexer) {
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
