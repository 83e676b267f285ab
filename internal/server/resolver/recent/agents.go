package recent

import (
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
)

type agent struct {
	logtable.Log
	id           protocol.LogID
	slot         cluster.Slot
	isReferenced bool
}

// agentCache has the last change of agents that saved recently. It evicts by the clock
// algorithm, because a list in order of use costs four cache misses for each change.
type agentCache struct {
	byID     map[protocol.LogID]*agent
	byName   map[string]*agent
	ring     []*agent
	capacity int
	hand     int
	// isComplete means that an agent which is absent has never saved.
	isComplete bool
}

func newAgentCache(capacity int) agentCache {
	return agentCache{byID: map[protocol.LogID]*agent{}, byName: map[string]*agent{}, capacity: capacity}
}

// findOrAdd copies name. The result is valid until the next call.
func (c *agentCache) findOrAdd(id protocol.LogID, name string) *agent {
	if found := c.byID[id]; found != nil {
		found.isReferenced = true
		return found
	}
	added := &agent{Log: logtable.Log{Agent: strings.Clone(name)}, id: id, slot: cluster.GetAgentSlot(name)}
	if len(c.ring) < c.capacity {
		c.ring = append(c.ring, added)
	} else {
		c.replaceUnreferenced(added)
	}
	c.byID[id], c.byName[added.Agent] = added, added
	return added
}

func (c *agentCache) replaceUnreferenced(added *agent) {
	for ; c.ring[c.hand].isReferenced; c.hand = (c.hand + 1) % c.capacity {
		c.ring[c.hand].isReferenced = false
	}
	delete(c.byID, c.ring[c.hand].id)
	delete(c.byName, c.ring[c.hand].Agent)
	c.ring[c.hand], c.hand, c.isComplete = added, (c.hand+1)%c.capacity, false
}
