package checkpoints

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
)

// diskPressure brings the next attempt forward when a node has used a quarter of its free space since the last one began.
// It follows the fall of that space and not its level, so a disk that other data keeps full causes no further checkpoints.
type diskPressure struct {
	// peakFreeBytes has each node's maximum since attempt began.
	attempt       uint64
	peakFreeBytes map[cluster.NodeID]uint64
	nextCheck     time.Duration
}

func (p *diskPressure) advanceNextAttempt(a *Archiver) {
	if a.Now < p.nextCheck {
		return
	}
	if p.nextCheck = a.Now + round.RenewInterval; p.peakFreeBytes == nil || p.attempt != a.State.LastAttempt {
		p.attempt, p.peakFreeBytes = a.State.LastAttempt, map[cluster.NodeID]uint64{}
	}
	for _, node := range a.State.View.Nodes {
		if peer := a.Peers.GetPeer(node.ID); peer.IsUp(a.Now) {
			p.peakFreeBytes[node.ID] = max(p.peakFreeBytes[node.ID], peer.Health.DiskFreeBytes)
			if peer.Health.DiskFreeBytes < p.peakFreeBytes[node.ID]/4*3 {
				a.nextAttempt = min(a.nextAttempt, a.Now)
			}
		}
	}
}
