package sequencing

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const duplicateDetail = "two processes run as this node; stop `cutlog serve` on the machine that was replaced"

// duplicateState detects processes that share a node ID. A restart never returns to an earlier boot ID, but their heartbeats alternate.
type duplicateState struct {
	// previousBoots has the newest first.
	previousBoots   [4]protocol.BootID
	duplicatedUntil time.Duration
}

func (s *duplicateState) isDuplicated(now time.Duration) bool { return now < s.duplicatedUntil }

// admitHeartbeat returns false for a process that receives nothing while another one at the node's address does.
// Its boot ID must not enter new segments, because no writer reaches it.
func (p *peer) admitHeartbeat(now time.Duration, heartbeat *protocol.Heartbeat) bool {
	if p.boot == 0 || p.boot == heartbeat.Boot {
		return true
	}
	isIgnored := heartbeat.UnacknowledgedCount >= protocol.MaxUnacknowledgedCount && !p.isUnacknowledged && !p.isSuspect(now)
	if isIgnored || slices.Contains(p.previousBoots[:], heartbeat.Boot) {
		p.duplicatedUntil = now + p.liveness.applyStride(DownTimeout)
	}
	if !isIgnored {
		copy(p.previousBoots[1:], p.previousBoots[:])
		p.previousBoots[0] = p.boot
	}
	return !isIgnored
}
