package segments

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// RemovalRecoveryTimeout is how long a forced removal waits for a recovery before it is refused.
const RemovalRecoveryTimeout = 5 * FillTimeout

// MayHoldLastCopy is false if the open segments seem recoverable without leaving. It says nothing about committed records.
func (c *Recoverer) MayHoldLastCopy(leaving cluster.NodeID) bool {
	return slices.ContainsFunc(c.State.LiveSegments, func(live *state.Segment) bool {
		r := getProgress(live).recovery
		isStalled := r != nil && c.Now-r.since >= RemovalRecoveryTimeout
		return !live.Closed && live.FindReplica(leaving) >= 0 && (isStalled || !c.IsRecoverable(live))
	})
}

// RecoverSegmentsOf starts the recovery of each open segment that replica may have acknowledged, and reports whether there is any.
// Only a finished recovery shows that the other replicas hold the acknowledged records intact.
func (c *Recoverer) RecoverSegmentsOf(replica cluster.NodeID) (hasOpenSegment bool) {
	for _, live := range c.State.LiveSegments {
		// New segments list a member that is down with Boot 0. Waiting for those would not end while writers reopen.
		if index := live.FindReplica(replica); !live.Closed && index >= 0 && live.Replicas[index].Boot != 0 {
			c.StartRecovery(live)
			hasOpenSegment = true
		}
	}
	return hasOpenSegment
}

// IsRecoverable reports whether the replicas of an open segment that are up can prove its end.
func (c *Recoverer) IsRecoverable(open *state.Segment) bool {
	return c.assessSegment(open).isRecoverable
}
