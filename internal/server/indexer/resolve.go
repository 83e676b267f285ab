package indexer

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

const (
	// takeBatchBytes of headers are taken under one lock. Overload makes the other
	// holders slow, and a small batch would starve the resolver (journal/overload.md).
	takeBatchBytes = 4 << 20
	// resolveBatchBytes of headers, about a millisecond of work, are resolved before their outcomes are sent.
	resolveBatchBytes = 48 << 10
	// prefetchedChangeCount changes are parsed before any of them is resolved, so that their cache misses overlap.
	prefetchedChangeCount = 16
	// An outcome with more than maxImmediateConflictCount conflicts is read from the index, off the save path.
	maxImmediateConflictCount = 4096
	// The first indexer to request a cut makes the others resolve it. So after a long parse it
	// waits as long again, within these bounds, for theirs to end (journal/isolation.md).
	minPeerDelay, maxPeerDelay = 5 * time.Millisecond, 200 * time.Millisecond
)

// prepareHeader implements ordering.Config.Prepare.
func (r *replica) prepareHeader(segment protocol.SegmentID, sequence uint64, header []byte) any {
	parse := sync.OnceValue(func() *rule.Parsed {
		parsed := new(rule.Parsed)
		parsed.Parse(header, sequence)
		return parsed
	})
	go func() {
		r.prepareSlots <- struct{}{}
		startTime := time.Now()
		parse()
		<-r.prepareSlots
		if duration := time.Since(startTime); duration >= minPeerDelay {
			time.Sleep(min(duration, maxPeerDelay))
		}
		r.stepMachine(func(now time.Duration) { r.machine.MarkPrepared(now, segment, sequence) })
	}()
	return parse
}

// resolveBuffers is the memory that runResolver reuses.
type resolveBuffers struct {
	changes  []ordering.Change
	parsed   [prefetchedChangeCount]rule.Parsed
	outcomes []protocol.LogOutcome
	counts   batchCounts
}

func (r *replica) runResolver(ctx context.Context) {
	var buffers resolveBuffers
	for r.index.WaitForCapacity(ctx) == nil {
		select {
		case <-r.hasChanges:
		case <-ctx.Done():
			return
		}
		r.waitWhileCopying(ctx)
		r.stepMachine(func(now time.Duration) {
			buffers.changes = r.machine.TakeChanges(now, buffers.changes[:0], takeBatchBytes)
		})
		for rest := buffers.changes; len(rest) > 0; {
			count := getBatchLength(rest)
			r.resolveBatch(&buffers, rest[:count])
			rest = rest[count:]
		}
	}
}

// getBatchLength returns how many of changes it takes to reach resolveBatchBytes.
func getBatchLength(changes []ordering.Change) (count int) {
	for byteCount := 0; count < len(changes) && byteCount < resolveBatchBytes; count++ {
		byteCount += len(changes[count].Header)
	}
	return count
}

func (r *replica) resolveBatch(buffers *resolveBuffers, batch []ordering.Change) {
	for group := range slices.Chunk(batch, prefetchedChangeCount) {
		r.resolveGroup(buffers, group)
	}
	r.sendOutcomes(buffers)
	r.index.Publish()
	r.metrics.addBatch(&buffers.counts)
	r.statistics.addBatch(r.environment.Now(), &buffers.counts, r.state.GetFileCount())
	buffers.counts = batchCounts{}
	clear(batch)
}

func (r *replica) resolveGroup(buffers *resolveBuffers, group []ordering.Change) {
	r.index.Prefetch(group)
	for offset := range group {
		r.state.PrefetchLog(group[offset].Log)
		if group[offset].Prepared == nil {
			buffers.parsed[offset].Parse(group[offset].Header, group[offset].Sequence)
			r.state.Prefetch(&buffers.parsed[offset])
		}
	}
	for offset := range group {
		next, parsed := &group[offset], &buffers.parsed[offset]
		if next.Prepared != nil {
			// The outcomes so far need not wait for a large change.
			r.sendOutcomes(buffers)
			parsed = next.Prepared.(func() *rule.Parsed)()
		}
		result := r.state.Resolve(next.Log, next.Agent, next.Sequence, parsed)
		r.index.Append(next, result)
		var outcome change.Outcome
		if len(result.Conflicts) <= maxImmediateConflictCount {
			outcome = makeOutcome(r.state, &parsed.Header, result)
		}
		buffers.outcomes = append(buffers.outcomes, protocol.LogOutcome{Log: next.Log, Sequence: next.Sequence, Outcome: outcome})
		buffers.counts.addChange(&parsed.Header, result)
	}
}

func (r *replica) sendOutcomes(buffers *resolveBuffers) {
	r.subscriptionMutex.Lock()
	defer r.subscriptionMutex.Unlock()
	r.subscriptions.sendNew(buffers.outcomes)
	clear(buffers.outcomes)
	buffers.outcomes = buffers.outcomes[:0]
}
