package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	heapSampleInterval = 500 * time.Millisecond
	// The heap may grow by the allocations of collectionInterval, up to maxHeadroomBytes, between collections.
	collectionInterval = time.Second
	maxHeadroomBytes   = 256 << 20
	// An indexer gets this multiple of maxHeadroomBytes, and the allocations of about indexerCollectionInterval.
	// Marking its thousands of connections delays every read (journal/indexer-cpu.md).
	indexerHeadroomFactor     = 4
	indexerCollectionInterval = 16 * time.Second
	defaultGCPercent          = 100
	// The runtime scales this least heap goal by the percentage too.
	minHeapBytes = 4 << 20
	// gatewayMemoryBytes is needed because the budgets of a gateway (gateway/memory.go) count no garbage.
	gatewayMemoryBytes = 1792 << 20
)

// tuneCollector keeps the garbage collector from running many times a second in a node that allocates
// quickly but keeps little (journal/save-path.md). An idle node keeps the default, and GOGC overrides it.
func tuneCollector(ctx context.Context, role cluster.Role) {
	if os.Getenv("GOGC") != "" {
		return
	}
	defer debug.SetGCPercent(defaultGCPercent)
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	ticker := time.NewTicker(heapSampleInterval)
	defer ticker.Stop()
	var previousAllocated, sampledBytes, recentBytes uint64
	for percent, collected := defaultGCPercent, watchNextCollection(); ; {
		select {
		case <-ticker.C:
			metrics.Read(samples)
			sampledBytes, previousAllocated = samples[0].Value.Uint64()-previousAllocated, samples[0].Value.Uint64()
			if role == cluster.Indexer {
				recentBytes = addRecentBytes(recentBytes, sampledBytes)
				sampledBytes = recentBytes / indexerHeadroomFactor / uint64(collectionInterval/heapSampleInterval)
			}
		case <-collected:
			// The percentage now applies to the new live heap, which may be many times larger.
			collected = watchNextCollection()
			metrics.Read(samples)
		case <-ctx.Done():
			return
		}
		live := samples[1].Value.Uint64() + samples[2].Value.Uint64()
		if role == cluster.Indexer {
			live /= indexerHeadroomFactor
		}
		if next := selectGCPercent(percent, sampledBytes, live); next != percent {
			percent = next
			debug.SetGCPercent(percent)
		}
	}
}

// addRecentBytes returns a decaying sum of the samples. A headroom that followed each sample would fall after each
// checkpoint, which starts a collection, and releases memory that the next one needs again.
func addRecentBytes(recentBytes, sampledBytes uint64) uint64 {
	const sampleCount = uint64(indexerCollectionInterval / heapSampleInterval)
	// The limit lets the headroom fall as soon as the load has ended.
	return min(recentBytes-recentBytes/sampleCount+sampledBytes, indexerHeadroomFactor*maxHeadroomBytes)
}

// watchNextCollection returns a channel that closes after the next collection.
func watchNextCollection() <-chan struct{} {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(channel chan struct{}) { close(channel) }, collected)
	return collected
}

// limitGarbage makes the collector keep the process below limitBytes. The limit rises with
// the live data, so that the collector never runs continuously. GOMEMLIMIT overrides it.
func limitGarbage(ctx context.Context, limitBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitBytes))
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	currentLimit := limitBytes
	RunPeriodically(ctx, heapSampleInterval, func() {
		metrics.Read(samples)
		if next := max(limitBytes, int64(samples[0].Value.Uint64()+samples[1].Value.Uint64())*5/4); next != currentLimit {
			currentLimit = next
			debug.SetMemoryLimit(next)
		}
	})
}

// selectGCPercent keeps the current percentage while it is near the ideal one, because each change stops the world.
func selectGCPercent(current int, sampledBytes, liveBytes uint64) int {
	headroom := min(sampledBytes*uint64(collectionInterval/heapSampleInterval), maxHeadroomBytes)
	ideal := max(int(100*headroom/max(liveBytes, minHeapBytes)), defaultGCPercent)
	if uint64(current)*liveBytes/100 > maxHeadroomBytes*5/4 {
		return ideal
	}
	if 2*ideal > current && 2*ideal < 3*current && (ideal > defaultGCPercent || current == defaultGCPercent) {
		return current
	}
	return ideal
}
