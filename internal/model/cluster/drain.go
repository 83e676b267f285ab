package cluster

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// MaxShardDrainCount bounds a shard's draining log servers. It exceeds 1 so that a member
// which dies during a drain, and whose proof that drain needs, can itself be replaced.
const MaxShardDrainCount = 3

// Drain is the first of the two committed steps in which a node leaves. The node keeps
// running, and counts in every quorum that names it, until a later view marks it as removed.
type Drain struct {
	Node NodeID `json:"node"`
	// Shard is the shard in whose Members a spare has replaced Node. It is 0 unless Node is a log server.
	Shard ShardID `json:"shard,omitempty"`
	// LastSegment is the highest segment ID of Shard when the drain was committed. No later segment names Node.
	LastSegment uint64 `json:"last_segment,omitempty"`
}

// Code implements codec.Value.
func (d *Drain) Code(c *codec.Coder) {
	codec.Uint(c, &d.Node)
	codec.Uint(c, &d.Shard)
	codec.Uint(c, &d.LastSegment)
}

// FindDrain returns the drain of a node.
func (v *View) FindDrain(id NodeID) (Drain, bool) {
	index := slices.IndexFunc(v.Drains, func(drain Drain) bool { return drain.Node == id })
	if index < 0 {
		return Drain{}, false
	}
	return v.Drains[index], true
}

// IsDraining reports whether a node has begun to leave, and is not removed yet.
func (v *View) IsDraining(id NodeID) bool {
	_, found := v.FindDrain(id)
	return found
}

// ListShardServers returns the log servers that may hold a shard's records: its members, then the draining ones.
func (v *View) ListShardServers(id ShardID) []NodeID {
	shard, found := v.FindShard(id)
	if !found {
		return nil
	}
	servers := shard.Members[:]
	for _, drain := range v.Drains {
		if drain.Shard == id {
			servers = append(servers, drain.Node)
		}
	}
	return servers
}
