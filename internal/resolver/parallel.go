package resolver

import (
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Every other agent's outcome waits for a large change, whose cost is cache misses
// in the file table. So several goroutines share them (journal/isolation.md).
const (
	parallelOperationCount = 4096
	workerCount            = 8
)

// findFilesInParallel fills r.current.
func (r *Resolver) findFilesInParallel(parsed *Parsed) {
	count := len(parsed.operations)
	r.current = slices.Grow(r.current, count)[:count]
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := count * worker / workerCount; index < count*(worker+1)/workerCount; index++ {
				r.current[index] = r.files.find(parsed.operations[index].key)
			}
		})
	}
	workers.Wait()
}

// applyInParallel gives each goroutine its own shards. The result does not depend
// on their order, because the paths are distinct and the digest is a sum.
func (r *Resolver) applyInParallel(log protocol.LogID, sequence uint64, parsed *Parsed) {
	var workers sync.WaitGroup
	var digestDeltas [workerCount]change.Hash
	for worker := range workerCount {
		workers.Go(func() {
			var delta change.Hash
			for index := range parsed.operations {
				if getShardIndex(parsed.operations[index].key)*workerCount/shardCount == worker {
					r.applyOperation(log, sequence, parsed, index, &delta)
				}
			}
			digestDeltas[worker] = delta
		})
	}
	workers.Wait()
	for _, delta := range digestDeltas {
		r.result.TreeDigest = r.result.TreeDigest.Add(delta)
	}
}
