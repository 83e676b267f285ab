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

// indexRange holds the operations from first up to, but not including, end.
type indexRange struct{ first, end int }

func getWorkerRange(worker, count int) indexRange {
	return indexRange{count * worker / workerCount, count * (worker + 1) / workerCount}
}

func (p *Parsed) isLarge() bool { return len(p.operations) >= parallelOperationCount }

// partitionOperations gives each worker the operations on its own shards.
func (p *Parsed) partitionOperations() {
	p.partitions = make([][]int32, workerCount)
	for index := range p.operations {
		worker := getShardIndex(p.operations[index].key) * workerCount / shardCount
		p.partitions[worker] = append(p.partitions[worker], int32(index))
	}
}

func runInParallel(work func(worker int)) {
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() { work(worker) })
	}
	workers.Wait()
}

func (r *Resolver) findConflictsInParallel(log protocol.LogID, parsed *Parsed) []Conflict {
	var conflicts [workerCount][]Conflict
	runInParallel(func(worker int) {
		conflicts[worker] = r.appendConflicts(nil, log, parsed, getWorkerRange(worker, len(parsed.operations)))
	})
	return slices.Concat(conflicts[:]...)
}

// applyInParallel does not depend on the workers' order, because the paths are distinct and the digest is a sum.
func (r *Resolver) applyInParallel(log protocol.LogID, sequence uint64, parsed *Parsed) {
	var digestDeltas [workerCount]change.Hash
	runInParallel(func(worker int) {
		var delta change.Hash
		for indexes := range slices.Chunk(parsed.partitions[worker], prefetchCount) {
			for _, index := range indexes {
				r.files.prefetch(parsed.operations[index].key)
			}
			for _, index := range indexes {
				r.applyOperation(log, sequence, parsed, int(index), &delta)
			}
		}
		digestDeltas[worker] = delta
	})
	for _, delta := range digestDeltas {
		r.result.TreeDigest = r.result.TreeDigest.Add(delta)
	}
}
