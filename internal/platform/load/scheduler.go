package load

import (
	"runtime/metrics"
	"sync"
	"time"
)

// schedulerCounts are the runtime's counts that Scheduler already has.
var (
	schedulerMutex  sync.Mutex
	schedulerCounts = map[int]uint64{}
)

// updateScheduler adds to Scheduler the times for which runnable goroutines have waited for a processor.
func updateScheduler() {
	schedulerMutex.Lock()
	defer schedulerMutex.Unlock()
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	latencies := samples[0].Value.Float64Histogram()
	for index, count := range latencies.Counts {
		lowerBound := time.Duration(max(latencies.Buckets[index], 0) * float64(time.Second))
		Scheduler.addWaits(lowerBound, count-schedulerCounts[index])
		schedulerCounts[index] = count
	}
}
