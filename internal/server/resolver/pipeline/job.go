package pipeline

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// prefetchedChangeCount changes have their state loaded before any of them is resolved, so that their cache misses overlap.
const prefetchedChangeCount = 16

// job turns some changes into one block. Its memory is reused.
type job struct {
	changes     []ordering.Change
	headerBytes uint64
	// parsed points into buffers, except for a large change, whose memory must not be kept.
	parsed  []*rule.Parsed
	buffers []rule.Parsed
	block   block.Block
	// publish is the result of the PrepareFunc.
	publish func()
	// isParsed and isPrepared belong to the scheduler.
	isParsed, isPrepared bool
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

// releaseChanges drops the references to the headers, which alias receive buffers.
func (j *job) releaseChanges() {
	for index := range j.block.Records {
		j.block.Records[index].EncodedHeader, j.block.Records[index].Header = nil, nil
		j.buffers[index].Header.Reset()
	}
	clear(j.parsed)
	j.changes, j.parsed, j.headerBytes, j.publish = nil, j.parsed[:0], 0, nil
}
