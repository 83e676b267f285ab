// Package pipeline resolves ordered changes into blocks, and replays a history.
package pipeline

import (
	"runtime"
	"slices"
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
	// prefetchedChangeCount changes have their state loaded before any of them is resolved, so that their cache misses overlap.
	prefetchedChangeCount = 16
	// Of the jobCount blocks in the pipeline, up to parseAheadCount are parsed ahead of the one that is resolved.
	jobCount, parseAheadCount = 24, 8
)

// job turns some changes into one block. Its memory is reused.
type job struct {
	changes     []ordering.Change
	headerBytes uint64
	// parsed points into buffers, except for a large change, whose memory must not be kept.
	parsed  []*rule.Parsed
	buffers []rule.Parsed
	parsing sync.WaitGroup
	block   block.Block
}

func ParseLargeHeader(seed rule.Seed, header []byte, sequence uint64) *rule.Parsed {
	parsed := &rule.Parsed{Seed: seed}
	parsed.Parse(header, sequence)
	return parsed
}

func (j *job) parseChanges(seed rule.Seed) {
	j.buffers = append(j.buffers, make([]rule.Parsed, max(len(j.changes)-len(j.buffers), 0))...)
	for index := range j.changes {
		next, parsed := &j.changes[index], &j.buffers[index]
		switch {
		case next.Prepared != nil:
			parsed = next.Prepared.(func() *rule.Parsed)()
		case len(next.Header) > blockHeaderBytes:
			parsed = ParseLargeHeader(seed, next.Header, next.Sequence)
		default:
			parsed.Seed = seed
			parsed.Parse(next.Header, next.Sequence)
		}
		j.parsed, j.headerBytes = append(j.parsed, parsed), j.headerBytes+uint64(max(len(next.Header), minChargedBytes))
	}
}

func (j *job) resolveChanges(state *rule.Resolver) {
	built := &j.block
	built.After, built.CutNumber = state.GetHead(), j.changes[0].CutNumber
	built.Records = slices.Grow(built.Records[:0], len(j.changes))[:len(j.changes)]
	for index := range j.changes {
		for ahead := index; index%prefetchedChangeCount == 0 && ahead < min(index+prefetchedChangeCount, len(j.changes)); ahead++ {
			state.Prefetch(j.parsed[ahead])
		}
		state.Logs.CheckNext(j.changes[index].Log, j.changes[index].Sequence)
		ResolveRecord(&built.Records[index], state, &j.changes[index], j.parsed[index])
	}
	built.Through = state.GetHead()
}

// publishBlock withholds the block if a log could not be read, because it may then be wrong.
func (p *Pipeline) publishBlock(resolved *job, publish publishFunc) {
	if p.State.Logs.GetError() == nil {
		publish(&resolved.block)
	}
	resolved.releaseChanges()
}

// releaseChanges drops the references to the headers, which alias receive buffers.
func (j *job) releaseChanges() {
	for index := range j.block.Records {
		j.block.Records[index].EncodedHeader, j.block.Records[index].Header = nil, nil
		j.buffers[index].Header.Reset()
	}
	clear(j.parsed)
	j.changes, j.parsed, j.headerBytes = nil, j.parsed[:0], 0
}

// SplitIntoBlocks appends the changes of each block to blocks.
func SplitIntoBlocks(blocks [][]ordering.Change, changes []ordering.Change) [][]ordering.Change {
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

// Pipeline resolves changes in three stages. Only the second needs the live state, and so is serial:
// parsing and hashing; the conflict rule and the history hash; and whatever the caller does with a block.
type Pipeline struct {
	State *rule.Resolver
	// StateMutex is held while a block is resolved. A snapshot takes it too.
	StateMutex sync.Mutex
	// ReplayBytes counts the headers that a restart would resolve again. FileCount is that of state, for other goroutines.
	ReplayBytes, FileCount atomic.Uint64
	jobs                   [jobCount]job
	blocks                 [][]ordering.Change
}

// publishFunc takes the blocks in order, one at a time, on any goroutine. It must not keep them.
type publishFunc = func(*block.Block)

// ResolveChanges returns once publish has had every change, or State.Logs has failed.
func (p *Pipeline) ResolveChanges(changes []ordering.Change, publish publishFunc) {
	// Waking other processors costs more than they would save on a few blocks.
	// With two, the other one serves the network, and the stages' cold memory would only add to a backlog.
	if p.blocks = SplitIntoBlocks(p.blocks[:0], changes); len(p.blocks) > 2 && runtime.GOMAXPROCS(0) > 2 {
		p.resolveInParallel(p.blocks, publish)
	} else {
		p.ResolveSerially(p.blocks, publish)
	}
	clear(p.blocks)
}

func (p *Pipeline) resolveJob(next *job) {
	p.StateMutex.Lock()
	defer p.StateMutex.Unlock()
	next.resolveChanges(p.State)
	p.ReplayBytes.Add(next.headerBytes)
	p.FileCount.Store(uint64(p.State.GetFileCount()))
}

func (p *Pipeline) ResolveSerially(blocks [][]ordering.Change, publish publishFunc) {
	next := &p.jobs[0]
	for _, next.changes = range blocks {
		next.parseChanges(p.State.GetSeed())
		p.resolveJob(next)
		p.publishBlock(next, publish)
	}
}

func (p *Pipeline) resolveInParallel(blocks [][]ordering.Change, publish publishFunc) {
	// The capacity leaves room for the job being resolved and the one being published, so a job is free before it is reused.
	resolved := make(chan *job, jobCount-parseAheadCount-2)
	var publisher sync.WaitGroup
	publisher.Go(func() {
		for next := range resolved {
			p.publishBlock(next, publish)
		}
	})
	for index, startedCount := 0, 0; index < len(blocks); index++ {
		for ; startedCount < min(index+1+parseAheadCount, len(blocks)); startedCount++ {
			started := &p.jobs[startedCount%jobCount]
			started.changes = blocks[startedCount]
			started.parsing.Go(func() { started.parseChanges(p.State.GetSeed()) })
		}
		next := &p.jobs[index%jobCount]
		next.parsing.Wait()
		p.resolveJob(next)
		resolved <- next
	}
	close(resolved)
	publisher.Wait()
}

// MakeCursor returns where the ordering resumes after a history that ends with last.
func (p *Pipeline) MakeCursor(last block.Bounds) ordering.Cursor {
	return ordering.Cursor{Position: last.Through.Position, CutNumber: last.CutNumber, Logs: p.State.Logs}
}
