package segments

import (
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// These bound the leader's work in one tick.
const maxSuspendedRecoveriesPerTick, maxRefusalsPerTick = 256, 512

// RecoverSuspendedSegments follows the suspension of pattern. The sweep would find them too, but among 50,000 only after 2 s.
func (c *Recoverer) RecoverSuspendedSegments(pattern agents.Pattern) {
	c.suspended = append(c.suspended, c.State.ListUnownedSegments(pattern, len(c.State.LiveSegments))...)
	c.startSuspendedRecoveries()
}

func (c *Recoverer) startSuspendedRecoveries() {
	count := min(len(c.suspended), maxSuspendedRecoveriesPerTick)
	for _, live := range c.suspended[:count] {
		if !live.Closed {
			c.StartRecovery(live)
		}
	}
	if c.suspended = c.suspended[count:]; len(c.suspended) == 0 {
		c.suspended = nil
	}
}

// refusal is the open of a suspended agent. Such an agent may open itself in a loop, so a refusal
// writes nothing to the Raft log, and waits for the next tick (journal/agent-suspension.md).
type refusal struct {
	from    protocol.Address
	request *state.Command
}

func (o *Ownership) queueRefusal(from protocol.Address, request *state.Command) {
	if len(o.refusals) < maxLogQueryCount {
		o.refusals = append(o.refusals, refusal{from, request})
	}
}

// sendRefusals needs a read index, because a deposed leader could refuse an agent that was resumed.
func (o *Ownership) sendRefusals() {
	if len(o.refusals) == 0 || o.isConfirmingRefusals {
		return
	}
	count := min(len(o.refusals), maxRefusalsPerTick)
	batch := o.refusals[:count:count]
	o.refusals, o.isConfirmingRefusals = o.refusals[count:], true
	o.Raft.ReadIndex(func(err error) {
		if o.isConfirmingRefusals = false; err == nil {
			for _, refused := range batch {
				o.sendLogState(refused.from, refused.request, "")
			}
		}
	})
}
