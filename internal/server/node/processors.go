package node

import (
	"context"
	"os"
	"runtime"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
)

const processorSampleInterval = 200 * time.Millisecond

// baseProcessorCounts has the roles whose work is short steps. With a processor for each core, every step
// wakes another thread, whose caches are cold (journal/save-path.md). Sequencers and gateways need
// theirs for the burst of a gateway's failover, which ends before a sample (journal/gateway-failover.md).
var baseProcessorCounts = map[cluster.Role]int{cluster.Aggregator: 1, cluster.Sequencer: 8, cluster.LogServer: 4, cluster.Gateway: 16}

// tuneProcessors keeps GOMAXPROCS at the role's base count, except while the node uses more.
// It does nothing if the environment variable GOMAXPROCS is set.
func tuneProcessors(ctx context.Context, role cluster.Role) {
	base, limit := baseProcessorCounts[role], runtime.GOMAXPROCS(0)
	if base == 0 || base >= limit || os.Getenv("GOMAXPROCS") != "" {
		return
	}
	defer runtime.SetDefaultGOMAXPROCS()
	count, previousTime, previousUsage := base, time.Now(), cputime.GetProcessTime()
	runtime.GOMAXPROCS(count)
	ticker := time.NewTicker(processorSampleInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		now, usage := time.Now(), cputime.GetProcessTime()
		count = min(max(selectProcessorCount(count, float64(usage-previousUsage)/float64(now.Sub(previousTime))), base), limit)
		runtime.GOMAXPROCS(count) // stops the world only if the count differs
		previousTime, previousUsage = now, usage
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
