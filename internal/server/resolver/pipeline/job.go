package pipeline

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// The files of a change are loaded prefetchDistance changes ahead, so that the cache misses overlap with the work on those.
const prefetchDistance = 4

// job turns some changes into one block. Its memory is reused.
type job struct {
	changes     []ordering.Change
	logs        []protocol.LogID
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
		if ahead := index + prefetchDistance; ahead < len(j.changes) {
			prefetch.Slice(j.changes[ahead].Header)
		}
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
		j.parsed, j.logs = append(j.parsed, parsed), append(j.logs, next.Log)
		j.headerBytes += uint64(max(len(next.Header), minChargedBytes))
	}
}

func (j *job) resolveChanges(state *rule.Resolver) {
	built := &j.block
	built.After, built.CutNumber = state.GetHead(), j.changes[0].CutNumber
	built.Records = slices.Grow(built.Records[:0], len(j.changes))[:len(j.changes)]
	for _, parsed := range j.parsed[:min(prefetchDistance, len(j.parsed))] {
		state.Prefetch(parsed)
	}
	state.Logs.Prefetch(j.logs)
	for index := range j.changes {
		if ahead := index + 2*prefetchDistance; ahead < len(j.parsed) {
			j.parsed[ahead].Prefetch()
			prefetch.Object(&built.Records[ahead])
		}
		if ahead := index + prefetchDistance; ahead < len(j.parsed) {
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
	j.changes, j.parsed, j.logs, j.headerBytes, j.publish = nil, j.parsed[:0], j.logs[:0], 0, nil
}
