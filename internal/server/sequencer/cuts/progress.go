package cuts

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// reportedTails has the tails of each boot that has reported.
type reportedTails map[protocol.Replica]map[protocol.SegmentID]uint64

// PollCuts serves protocol.PollCuts. The goal is the first segment ID that was unused at the first poll.
func PollCuts(current *state.State, request *protocol.CutProgressRequest) *protocol.Progress {
	reported := reportedTails{}
	for _, report := range request.Reports {
		tails := make(map[protocol.SegmentID]uint64, len(report.Tails))
		for _, tail := range report.Tails {
			tails[tail.Segment] = tail.Tail
		}
		reported[protocol.Replica{Node: report.Node, Boot: report.Boot}] = tails
	}
	progress := &protocol.Progress{Goal: cmp.Or(request.Goal, current.LastSegment+1)}
	for _, live := range current.LiveSegments {
		if live.ID < progress.Goal && request.IncludesSegment(live.ID) && reported.getMaxDurable(live) > live.Cut {
			progress.WaitsFor = fmt.Sprintf("the positions of any last saves of agent %s on shard %d", live.Agent, live.Shard)
			break
		}
	}
	return progress
}

// getMaxDurable returns the highest sequence that a quorum can have acknowledged. A replica without a report may have any tail.
func (r reportedTails) getMaxDurable(live *state.Segment) uint64 {
	var bounds [cluster.ReplicaCount]uint64
	for index, replica := range live.Replicas {
		if tails, hasReported := r[replica]; hasReported {
			bounds[index] = tails[live.ID]
		} else if replica.Boot != 0 {
			bounds[index] = math.MaxUint64
		}
	}
	slices.Sort(bounds[:])
	bound := bounds[cluster.ReplicaCount-cluster.Quorum]
	if live.Closed {
		return min(bound, live.End)
	}
	return bound
}
