package liveness

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// DuplicateDetail is the status of a node for which IsDuplicated holds.
const DuplicateDetail = "two processes run as this node; stop `cutlog serve` on the machine that was replaced"

// duplicateState detects processes that share a node ID. A restart never returns to an earlier boot ID, but their heartbeats alternate.
type duplicateState struct {
	// previousBoots has the newest first.
	previousBoots   [4]protocol.BootID
	duplicatedUntil time.Duration
}

// IsDuplicated reports whether two processes have recently sent heartbeats as this node.
func (s *duplicateState) IsDuplicated(now time.Duration) bool { return now < s.duplicatedUntil }

// admitHeartbeat returns false for a process that receives nothing while another one at the node's address does.
// Its boot ID must not enter new segments, because no writer reaches it.
func (p *Peer) admitHeartbeat(now time.Duration, heartbeat *protocol.Heartbeat) bool {
	if p.Boot == 0 || p.Boot == heartbeat.Boot {
		return true
	}
	isIgnored := heartbeat.UnacknowledgedCount >= protocol.MaxUnacknowledgedCount && !p.IsUnacknowledged && !p.IsSuspect(now)
	if isIgnored || slices.Contains(p.previousBoots[:], heartbeat.Boot) {
		p.duplicatedUntil = now + p.tracker.ScaleTimeout(DownTimeout)
	}
	if !isIgnored {
		copy(p.previousBoots[1:], p.previousBoots[:])
		p.previousBoots[0] = p.Boot
	}
	return !isIgnored
}
