// Package round has the timing of the ordering path: flush and report, merge, cut.
//
// Each interval is the least time between two sends of one node, so a lone save waits for none of them.
// journal/rounds.md has the measurements.
package round

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	// MinInterval is the resolution of timers. A shorter interval is not kept.
	MinInterval = time.Millisecond
	// BatchTimeout ends the wait for the rest of a batch of flushes.
	BatchTimeout = MaxBatchInterval + MinInterval
	// HedgeDelay exceeds the time that a healthy stage takes at full size. A standby acts after it.
	HedgeDelay = 40 * time.Millisecond
	// A subscription lasts for Lease, and is renewed at most once in RenewInterval.
	RenewInterval, Lease = 100 * time.Millisecond, time.Second
	// After a resolver's WatchHeaders, the primary aggregator omits headers for PrimaryLease, and the standby sends
	// them for StandbyLease. The first ends earlier, so that the return to the primary leaves no gap to fetch.
	PrimaryLease, StandbyLease = Lease / 4, Lease / 2
	// Retention is how long unused soft state is kept. It far exceeds the interval at which log servers repeat uncut tails.
	Retention = 10 * time.Second

	// messageSpacing gives a node 5,000 small messages a second for one stage. Merged reports and the feed count twice.
	messageSpacing = 200 * time.Microsecond
	// maxCutInterval is below MaxBatchInterval, so that the cuts return to the phase of the flushes after a late one.
	maxCutInterval = MaxBatchInterval * 3 / 4
	// Resolvers beyond maxCountedResolvers lower the load of each. A shorter round would raise the message rate of every node.
	maxCountedResolvers = 3
)

// Intervals spaces the stages of a round. The zero value spaces none.
type Intervals struct {
	// Report spaces a log server's flushes, each of which ends with a report.
	Report time.Duration
	// Merge spaces an aggregator's reports, each of which goes to every resolver.
	Merge time.Duration
	// Cut is the length of a round. It spaces the cuts, and so the feed.
	Cut time.Duration
}

// ComputeIntervals gives a round the time that its busiest node needs for one message with each of its peers.
// The stages before the cut wait only as long as their own receivers need.
func ComputeIntervals(view *cluster.View) Intervals {
	aggregatorCount, reportCount := len(view.ListActiveNodes(cluster.Aggregator)), len(view.Shards)*cluster.ReplicaCount
	reportTime := messageSpacing * time.Duration(2*reportCount) / time.Duration(max(aggregatorCount, 2))
	mergeTime := 2 * messageSpacing * time.Duration(aggregatorCount)
	survivorCount := min(max(len(view.ListResolvers())-1, 1), maxCountedResolvers)
	feedTime := 2 * messageSpacing * time.Duration(len(view.ListActiveNodes(cluster.Indexer))) / time.Duration(survivorCount)
	length := min(max(reportTime, feedTime), maxCutInterval)
	return Intervals{
		Report: dropIfShort(max(length/2, reportTime)), Merge: dropIfShort(max(min(length/2, MinInterval), mergeTime)), Cut: dropIfShort(length),
	}
}

func dropIfShort(interval time.Duration) time.Duration {
	if interval < MinInterval {
		return 0
	}
	return interval
}

// HasStandbys reports whether a shard's second aggregator, and all resolvers but one, act only when the first is late.
// A cluster that is too small for rounds can afford to do that work on all of them, and then a failure costs no time.
func (i Intervals) HasStandbys() bool { return i.Cut > 0 }

// FindStandbyAggregator returns the aggregator that gets a shard's tails without their headers, or 0.
func (i Intervals) FindStandbyAggregator(view *cluster.View, shard cluster.ShardID) cluster.NodeID {
	if !i.HasStandbys() || len(view.ListActiveNodes(cluster.Aggregator)) < 2 {
		return 0
	}
	return view.ListAggregators(shard)[1]
}

// Cache holds the intervals of the last view. The zero value is ready for use.
type Cache struct {
	view      *cluster.View
	intervals Intervals
}

// GetIntervals returns ComputeIntervals(view).
func (c *Cache) GetIntervals(view *cluster.View) Intervals {
	if view != c.view {
		c.view, c.intervals = view, ComputeIntervals(view)
	}
	return c.intervals
}
