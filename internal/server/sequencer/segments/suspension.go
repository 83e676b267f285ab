package segments

import (
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const (
	// maxImmediateRecoveries start when a suspension is applied. The sweep starts the others at its own pace.
	maxImmediateRecoveries = 1024
	maxRefusalsPerTick     = 512
)

// RecoverSuspendedSegments follows the suspension of pattern.
func (c *Recoverer) RecoverSuspendedSegments(pattern agents.Pattern) {
	for _, live := range c.State.ListUnownedSegments(pattern, maxImmediateRecoveries) {
		if !live.Closed {
			c.StartRecovery(live)
		}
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
