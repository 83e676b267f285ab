package segments

import (
	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// maxImmediateRecoveries start when a suspension is applied. The sweep starts the others at its own pace.
const maxImmediateRecoveries = 1024

// RecoverSuspendedSegments follows the suspension of pattern.
func (c *Recoverer) RecoverSuspendedSegments(pattern agents.Pattern) {
	for _, live := range c.State.ListUnownedSegments(pattern, maxImmediateRecoveries) {
		if !live.Closed {
			c.StartRecovery(live)
		}
	}
}

// refuseSuspendedAgent writes nothing to the Raft log, because such an agent may open itself in a loop.
// The read index keeps a deposed leader from refusing an agent that was resumed.
func (o *Ownership) refuseSuspendedAgent(from protocol.Address, request *state.Command) {
	if o.refusalCount >= maxLogQueryCount {
		return
	}
	o.refusalCount++
	o.Raft.ReadIndex(func(err error) {
		if o.refusalCount--; err == nil {
			o.sendLogState(from, request, "")
		}
	})
}
