package loadgen

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync"
	"time"
)

const (
	heapSampleInterval = 50 * time.Millisecond
	// A collection scans the stack of every agent and delays saves by several
	// milliseconds. With a small heap it runs often enough to set the p99.
	ballastBytesPerRate = 24 << 10
	maxBallastBytes     = 1 << 30
	// A campaign's save allocates 700 KB, and a collection also scans each agent's connections to a large cluster (journal/client-cpu.md).
	ballastBytesPerRateAndAgent = 64 << 10
	maxBallastBytesPerProcessor = 1 << 30
)

// computeBallastBytes assumes that each of a campaign's several workers has its own processors, with 2 GiB each.
func (c *Config) computeBallastBytes() int {
	arrivals := c.getSchedule()
	if !c.hasEditors() || c.WorkerCount == 1 {
		return int(min(arrivals.getPeakRate()*ballastBytesPerRate, maxBallastBytes))
	}
	agentCount := float64(c.AgentCount) / float64(c.countAgentWorkers())
	return int(min(arrivals.getPeakRate()*agentCount*ballastBytesPerRateAndAgent, float64(runtime.GOMAXPROCS(0))*maxBallastBytesPerProcessor))
}

// collectGarbageEarly starts each collection well before the heap goal, until ctx ends. The runtime
// would start it a few megabytes before, and then block every agent that allocates
// until it ends, which looks like a stall of the store (journal/isolation.md).
func collectGarbageEarly(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for ctx.Err() == nil {
		metrics.Read(samples)
		live, goal, used := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
		if used > live/3+goal/3*2 {
			runtime.GC()
		}
		time.Sleep(heapSampleInterval)
	}
}

// warmUpHeap allocates and frees byteCount bytes. Otherwise the load takes the page faults
// of the heap and of the collector's first cycle, which are slow in a virtual machine.
func warmUpHeap(byteCount int) {
	const objectBytes = 2 << 10
	workerCount := runtime.GOMAXPROCS(0)
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			objects := make([][]byte, byteCount/workerCount/objectBytes)
			for index := range objects {
				objects[index] = make([]byte, objectBytes)
				objects[index][0] = 1
			}
		})
	}
	workers.Wait()
	runtime.GC()
}
