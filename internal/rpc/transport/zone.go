package transport

import (
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// maxLateCount late calls in a row end the preference for an indexer in the caller's zone, until one is in time again.
// A single one must not: every indexer has outliers (journal/zone-reads.md).
const maxLateCount = 3

// A point read is late if it is overtaken, or takes longer than maxLocalLatency. Under load, healthy indexers often exceed the hedge delay.
const maxLocalLatency = 50 * time.Millisecond

func (d *Dialer) isLocalIndexer(view *cluster.View, id cluster.NodeID) bool {
	if d.Zone == "" {
		return false
	}
	node, _ := view.FindNode(id)
	return node.Role == cluster.Indexer && strings.EqualFold(node.Zone, d.Zone)
}

// isSlow reports whether an indexer in the caller's zone must compete with the others by its expected wait.
// An idle indexer is tried again once its last latency has decayed to maxLocalLatency.
func (s *linkState) isSlow(now time.Time) bool {
	return s.lateCount >= maxLateCount && (now.Before(s.slowUntil) || s.getLatency(now, slowPeriod) > maxLocalLatency)
}

func (s *linkState) recordTimeliness(isLate bool) {
	if s.lateCount = min(s.lateCount+1, maxLateCount); !isLate {
		s.lateCount = 0
	}
}
