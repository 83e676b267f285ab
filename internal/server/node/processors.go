package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

// With a second processor, each message also wakes a second thread, which finds no work. So a
// quiet node runs on one (journal/aligned-batches.md).
const (
	processorSampleInterval = 200 * time.Millisecond
	// A node becomes quiet after quietSampleCount successive samples below quietCores, and stays so below busyCores.
	quietCores, busyCores, quietSampleCount = 0.45, 0.75, 3
	// A node is never quiet while a goroutine waits for maxQuietDelay, as behind a long computation or a read from the disk.
	maxQuietDelay = 8 * time.Millisecond
	// A blocking system call holds its processor until the runtime's monitor thread next wakes, which can take 10 ms. So a quiet
	// node has a second processor while flushes take over maxFlushShare of the time, as a moving average with flushSampleWeight.
	maxFlushShare, flushSampleWeight = 0.05, 0.125
)

// baseProcessorCounts has the roles whose work is short steps. With a processor for each core, every step
// wakes another thread, whose caches are cold (journal/save-path.md). Sequencers and gateways need
// theirs for the burst of a gateway's failover, which ends before a sample (journal/gateway-failover.md).
var baseProcessorCounts = map[cluster.Role]int{cluster.Aggregator: 2, cluster.Sequencer: 8, cluster.LogServer: 4, cluster.Gateway: 16}

// quietSampleIntervals has the roles that need their processors at once, as for a search or a build. Their ticks wake them anyway.
var quietSampleIntervals = map[cluster.Role]time.Duration{
	cluster.Indexer: 25 * time.Millisecond, cluster.Resolver: 50 * time.Millisecond, cluster.Sequencer: 50 * time.Millisecond,
}

// processorTuner selects GOMAXPROCS: 1 or 2 while the node is quiet, and otherwise from base to limit.
type processorTuner struct {
	count, base, limit int
	role               cluster.Role
	quietCount         int
	flushShare         float64
}

func newProcessorTuner(role cluster.Role, limit int) *processorTuner {
	base, hasBase := baseProcessorCounts[role]
	if !hasBase || base > limit || os.Getenv("GOMAXPROCS") != "" {
		base = limit
	}
	return &processorTuner{count: base, base: base, limit: limit, role: role}
}

func (t *processorTuner) isQuiet() bool { return t.quietCount >= quietSampleCount }

func (t *processorTuner) addSample(usedCores, flushShare float64, delay time.Duration) {
	maxCores := quietCores
	if t.isQuiet() {
		maxCores = busyCores
	}
	if t.quietCount++; t.role == cluster.Gateway || usedCores > maxCores || delay >= maxQuietDelay {
		t.quietCount = 0
	}
	switch t.flushShare += flushSampleWeight * (flushShare - t.flushShare); {
	case !t.isQuiet():
		t.count = min(max(selectProcessorCount(t.count, usedCores), t.base), t.limit)
	case t.flushShare > maxFlushShare:
		t.count = 2
	default:
		t.count = 1
	}
}

func (t *processorTuner) getSampleInterval() time.Duration {
	if interval, isSet := quietSampleIntervals[t.role]; isSet && t.isQuiet() {
		return interval
	}
	return processorSampleInterval
}

// tuneProcessors sets GOMAXPROCS until ctx ends.
func tuneProcessors(ctx context.Context, tuner *processorTuner) {
	if tuner.limit == 1 {
		return
	}
	defer runtime.GOMAXPROCS(tuner.limit)
	previousFlushes := load.Flushes.GetHistogram()
	for previousTime, previousUsage := time.Now(), cputime.GetProcessTime(); ; {
		runtime.GOMAXPROCS(tuner.count) // stops the world only if the count differs
		interval := tuner.getSampleInterval()
		dueTime := FindNextTick(interval/2, interval)
		if !retry.Sleep(ctx, time.Until(dueTime)) {
			return
		}
		runtime.Gosched() // a timer's goroutine passes the others
		now, usage, flushes := time.Now(), cputime.GetProcessTime(), load.Flushes.GetHistogram()
		seconds := now.Sub(previousTime).Seconds()
		tuner.addSample((usage-previousUsage).Seconds()/seconds, flushes.Subtract(previousFlushes).TotalSeconds/seconds, now.Sub(dueTime))
		previousTime, previousUsage, previousFlushes = now, usage, flushes
	}
}

// selectProcessorCount doubles a count that is nearly used up, and halves one that is mostly idle.
func selectProcessorCount(current int, usedCores float64) int {
	switch utilization := usedCores / float64(current); {
	case utilization > 0.85:
		return 2 * current
	case utilization < 0.35:
		return current / 2
	}
	return current
}
