package rule

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Every other agent's outcome waits for a large change, whose cost is cache misses in the file table.
// So it visits the table in address order, and several goroutines share the work (journal/isolation.md).
const (
	parallelOperationCount = 4096
	workerCount            = 8
	partitionCount         = 64
)

// indexRange holds the operations from first up to, but not including, end.
type indexRange struct{ first, end int }

func (p *Parsed) isLarge() bool { return len(p.operations) >= parallelOperationCount }

// partitionOperations sorts the operations by their home buckets, whose order does not
// depend on the table's size, and gives each partition the operations on its own shards.
func (p *Parsed) partitionOperations() {
	slices.SortFunc(p.operations, func(left, right parsedOperation) int {
		return cmp.Or(getShardIndex(left.key)-getShardIndex(right.key), cmp.Compare(left.key[1], right.key[1]))
	})
	p.partitions = make([]indexRange, partitionCount)
	end := 0
	for partition := range p.partitions {
		first := end
		for end < len(p.operations) && getShardIndex(p.operations[end].key)*partitionCount/shardCount == partition {
			end++
		}
		p.partitions[partition] = indexRange{first, end}
	}
}

// runPartitions calls work once for each partition. The caller takes part, and waits
// for no goroutine that has not started: one may take milliseconds to get a core.
func runPartitions(work func(partition int)) {
	var startedCount atomic.Int32
	var unfinished sync.WaitGroup
	unfinished.Add(partitionCount)
	runWorker := func() {
		for next := startedCount.Add(1); next <= partitionCount; next = startedCount.Add(1) {
			work(int(next - 1))
			unfinished.Done()
		}
	}
	for range workerCount - 1 {
		go runWorker()
	}
	runWorker()
	unfinished.Wait()
}

// findConflictsInParallel returns the conflicts in the order of the header.
func (r *Resolver) findConflictsInParallel(parsed *Parsed) []Conflict {
	var byPartition [partitionCount][]Conflict
	runPartitions(func(partition int) {
		byPartition[partition] = r.appendConflicts(nil, parsed, parsed.partitions[partition])
	})
	var byOperation []Conflict
	for _, conflicts := range byPartition {
		for _, conflict := range conflicts {
			if byOperation == nil {
				byOperation = make([]Conflict, len(parsed.operations))
			}
			byOperation[conflict.Operation] = conflict
		}
	}
	return slices.DeleteFunc(byOperation, func(conflict Conflict) bool { return conflict.Reason == 0 })
}

// applyInParallel does not depend on the workers' order, because the paths are distinct and the digest is a sum.
func (r *Resolver) applyInParallel(log protocol.LogID, sequence uint64, parsed *Parsed) {
	var digestDeltas [partitionCount]change.Hash
	runPartitions(func(partition int) {
		var delta change.Hash
		indexes := parsed.partitions[partition]
		for index := indexes.first; index < indexes.end; index++ {
			r.prefetchAhead(parsed.operations[index:indexes.end])
			r.applyOperation(log, sequence, parsed, &parsed.operations[index], &delta)
		}
		digestDeltas[partition] = delta
	})
	for _, delta := range digestDeltas {
		r.result.TreeDigest = r.result.TreeDigest.Add(delta)
	}
}
