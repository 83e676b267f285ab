package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Replacement is a node that the leader has drained by itself. Its ID is removed for good, because its data is outdated.
// But if it returns, it rejoins under its name, with a new ID and an empty directory.
type Replacement struct {
	Node NodeID `json:"node"`
	// IsVacant means that no spare has taken its duty yet. Only indexers and gateways are drained without one.
	IsVacant bool `json:"vacant,omitempty"`
}

// Code implements codec.Value.
func (r *Replacement) Code(c *codec.Coder) {
	codec.Uint(c, &r.Node)
	c.Bool(&r.IsVacant)
}

// FindReplacement returns the entry of a node that may rejoin.
func (v *View) FindReplacement(id NodeID) (Replacement, bool) {
	if index := slices.IndexFunc(v.Replacements, func(entry Replacement) bool { return entry.Node == id }); index >= 0 {
		return v.Replacements[index], true
	}
	return Replacement{}, false
}

// IsReplaced reports whether a node may rejoin after its removal.
func (v *View) IsReplaced(id NodeID) bool {
	_, found := v.FindReplacement(id)
	return found
}

// ShouldRun reports whether a launcher starts node: it is a member, or may rejoin.
func (v *View) ShouldRun(node Node) bool { return !node.Removed || v.IsReplaced(node.ID) }

// DeleteReplacement makes the removal of a node final.
func (v *View) DeleteReplacement(id NodeID) {
	v.Replacements = slices.DeleteFunc(v.Replacements, func(entry Replacement) bool { return entry.Node == id })
}

// IsReserve reports whether node is a spare that waits for a failure, and not an added resolver that is catching up.
func (v *View) IsReserve(node Node) bool {
	return node.Spare && (node.Role != Resolver || slices.Contains(v.ReserveResolvers, node.ID))
}

// RetiredShards describes the shards that a repair has removed. Only the archive has their records.
type RetiredShards struct {
	// Count is the number of those that no new shard has replaced.
	Count uint32 `json:"count"`
	// MaxID keeps their IDs from being reused.
	MaxID ShardID `json:"max_id"`
}

// Code implements codec.Value.
func (r *RetiredShards) Code(c *codec.Coder) {
	codec.Uint(c, &r.Count)
	codec.Uint(c, &r.MaxID)
}
