// Package pipeline resolves ordered changes into blocks, and replays a history.
package pipeline

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

const (
	// A block has up to blockHeaderBytes of headers, or one change. A reader of one change decodes its whole block.
	blockHeaderBytes = 16 << 10
	// minChargedBytes bounds the number of empty headers in a block.
	minChargedBytes = 64
	// Waking a processor is worth its cost for blocksPerWorker blocks.
	blocksPerWorker, maxWorkerCount = 2, 8
	// Up to backlogBlockCount blocks, about two rounds of 60,000 changes a second, one processor is left to the network.
	backlogBlockCount = 24
)

// splitIntoBlocks appends the changes of each block to blocks.
func splitIntoBlocks(blocks [][]ordering.Change, changes []ordering.Change) [][]ordering.Change {
	for len(changes) > 0 {
		count := 1
		for byteCount := len(changes[0].Header); count < len(changes); count++ {
			if byteCount += max(len(changes[count].Header), minChargedBytes); byteCount > blockHeaderBytes {
				break
			}
		}
		blocks, changes = append(blocks, changes[:count]), changes[count:]
	}
	return blocks
}

// Pipeline takes each block through four stages: parse, resolve, prepare and publish.
// Several blocks are parsed or prepared at once. The other two stages take them in order.
type Pipeline struct {
	State *rule.Resolver
	// StateMutex is held while a block is resolved. A snapshot takes it too.
	StateMutex sync.Mutex
	// ReplayBytes counts the headers that a restart would resolve again. FileCount is that of state, for other goroutines.
	ReplayBytes, FileCount atomic.Uint64
	// freeJobs is a stack, so that the next job has memory that is still in the cache.
	freeJobs []*job
	blocks   [][]ordering.Change
}

// PrepareFunc does the work on a block that needs no order, and may run concurrently for several.
// The functions that it returns run one at a time, in position order. The block is valid until its function has returned.
type PrepareFunc = func(*block.Block) (publish func())

// PublishInOrder returns a PrepareFunc that leaves all work to publish.
func PublishInOrder(publish func(*block.Block)) PrepareFunc {
	return func(resolved *block.Block) func() { return func() { publish(resolved) } }
}

// DiscardBlock is the PrepareFunc of a caller that needs only the state.
func DiscardBlock(*block.Block) (publish func()) { return func() {} }

// ResolveChanges returns once every change is published, or State.Logs has failed.
func (p *Pipeline) ResolveChanges(changes []ordering.Change, prepare PrepareFunc) {
	p.blocks = splitIntoBlocks(p.blocks[:0], changes)
	processorCount := runtime.GOMAXPROCS(0)
	if len(p.blocks) <= backlogBlockCount {
		processorCount--
	}
	p.runWorkers(min(len(p.blocks)/blocksPerWorker, processorCount, maxWorkerCount), prepare)
}

// ResolveSerially is ResolveChanges on the caller's goroutine alone.
func (p *Pipeline) ResolveSerially(changes []ordering.Change, prepare PrepareFunc) {
	p.blocks = splitIntoBlocks(p.blocks[:0], changes)
	p.runWorkers(1, prepare)
}

// runWorkers counts the caller as a worker.
func (p *Pipeline) runWorkers(workerCount int, prepare PrepareFunc) {
	s := &scheduler{pipeline: p, prepare: prepare}
	s.hasTask.L = &s.mutex
	var workers sync.WaitGroup
	for range workerCount - 1 {
		workers.Go(s.runTasks)
	}
	s.runTasks()
	workers.Wait()
	clear(p.blocks)
}

func (p *Pipeline) resolveJob(next *job) {
	p.StateMutex.Lock()
	defer p.StateMutex.Unlock()
	next.resolveChanges(p.State)
	p.ReplayBytes.Add(next.headerBytes)
	p.FileCount.Store(uint64(p.State.GetFileCount()))
}

// publishJob withholds the block if a log could not be read, because it may then be wrong.
func (p *Pipeline) publishJob(prepared *job) {
	if p.State.Logs.GetError() == nil {
		prepared.publish()
	}
	prepared.releaseChanges()
}

// MakeCursor returns where the ordering resumes after a history that ends with last.
func (p *Pipeline) MakeCursor(last block.Bounds) ordering.Cursor {
	return ordering.Cursor{Position: last.Through.Position, CutNumber: last.CutNumber, Logs: p.State.Logs}
}
