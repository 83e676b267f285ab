package logserver

import (
	"fmt"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// roundCounts is what the last round counted. Each round starts from the zero value.
type roundCounts struct {
	closedCount, unloadedCount, unsettledCount int
	// behindCount counts segments that lack durable or overdue records; damagedCount, those with damaged ones.
	behindCount, damagedCount uint64
	// loadFailed defers further loads to the next round.
	loadFailed bool
}

func (c *roundCounts) addSegment(s *segment) {
	if !s.isSettled() {
		c.unsettledCount++
	}
	if s.Closed {
		c.closedCount++
	}
	if !s.loaded {
		c.unloadedCount++
	} else if s.tail < s.getDurable() || s.submitted < s.overdueTarget {
		c.behindCount++
	}
}

// GetHealth returns the state as of the last round.
func (r *Replica) GetHealth() cluster.Health {
	r.applyView() // a heartbeat with a new view version must not carry the old view's health
	health := cluster.Health{
		Ready: !r.stopping && !r.removed, DiskFull: r.diskFull, Backfilling: r.shard != 0 && !r.checkedAll,
		UnderReplicatedSegments: r.roundCounts.behindCount + r.roundCounts.damagedCount,
	}
	var details []string
	addDetail := func(applies bool, format string, arguments ...any) {
		if applies {
			details = append(details, fmt.Sprintf(format, arguments...))
		}
	}
	addDetail(r.removed, "it was removed from the cluster")
	addDetail(r.diskFull, "its disk is full, so it refuses appends")
	addDetail(health.Backfilling, "it is comparing its disk with the sequencers' list of the segments of shard %d", r.shard)
	addDetail(r.roundCounts.behindCount > 0, "it is copying records of %d segments from its peers", r.roundCounts.behindCount)
	addDetail(r.roundCounts.damagedCount > 0, "it is repairing damaged records of %d segments from its peers", r.roundCounts.damagedCount)
	health.Detail = strings.Join(details, "; ")
	return health
}

// GetTail returns the flushed tail of a segment, or 0 if this boot has not seen
// it. The tail is not known for a retired segment, or before the disk is read.
func (r *Replica) GetTail(id protocol.SegmentID) (tail uint64, known bool) {
	if s := r.segments[id]; s != nil {
		return s.tail, s.loaded
	}
	return 0, !r.isRetired(r.shard, id)
}

// isOutsideSegment reports whether sequence is known not to be a record of the segment.
func (r *Replica) isOutsideSegment(id protocol.SegmentID, sequence uint64) bool {
	s := r.segments[id]
	return s != nil && (sequence < s.First || sequence > s.clampToEnd(sequence))
}
