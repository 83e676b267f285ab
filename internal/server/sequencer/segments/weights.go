package segments

import (
	"cmp"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// weighInterval is that at which nodes sample their load. A cost is the moving average of about costSampleCount samples.
	weighInterval   = time.Second
	costSampleCount = 8
	// Below minMedianUtilization, background work hides the cost of the segments.
	minMedianUtilization = 0.1
	// A ratio of costs below minSlowWeight is noise. maxWeight keeps enough segments on a shard to measure it.
	minSlowWeight = 1.3
	maxWeight     = 4
)

// shardWeights makes a segment count for more on a shard where it takes a larger share of a server.
// Unlike utilization, that ratio stays the same when segments move, so they do not move back.
type shardWeights struct {
	// costs has the utilization of a shard's busiest member, per open segment.
	costs map[cluster.ShardID]float64
	// slow has the cost relative to the median shard's, if that is at least minSlowWeight.
	slow         map[cluster.ShardID]float64
	nextSampleAt time.Duration
}

// weighCount returns the number of segments that load the median shard as much as segmentCount load this one.
func (w *shardWeights) weighCount(shard cluster.ShardID, segmentCount int) int {
	return int(float64(segmentCount) * cmp.Or(w.slow[shard], 1))
}

func (p *Placer) weighShards() {
	if p.Now < p.weights.nextSampleAt {
		return
	}
	next := shardWeights{map[cluster.ShardID]float64{}, map[cluster.ShardID]float64{}, p.Now + weighInterval}
	var utilizations, costs []float64
	for _, shard := range p.State.View.Shards {
		// A member that copies old records is busy for another reason.
		var utilization float64
		for _, member := range shard.Members {
			if server := p.Peers.GetPeer(member); server.IsUp(p.Now) && !server.Health.Backfilling {
				utilization = max(utilization, server.Health.Load.ComputeUtilization())
			}
		}
		if openCount := p.State.OpenCounts[shard.ID]; openCount > 0 && utilization > 0 {
			sample := utilization / float64(openCount)
			cost := cmp.Or(p.weights.costs[shard.ID], sample)
			next.costs[shard.ID] = cost + (sample-cost)/costSampleCount
			utilizations, costs = append(utilizations, utilization), append(costs, next.costs[shard.ID])
		}
	}
	if p.weights = next; len(costs) == 0 || computeLowerMedian(utilizations) < minMedianUtilization {
		clear(next.costs)
		return
	}
	medianCost := computeLowerMedian(costs)
	for shard, cost := range next.costs {
		if cost >= minSlowWeight*medianCost {
			next.slow[shard] = min(cost/medianCost, maxWeight)
		}
	}
}

func computeLowerMedian(values []float64) float64 {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
