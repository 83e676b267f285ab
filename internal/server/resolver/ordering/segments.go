package ordering

import (
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// headerOverheadBytes is charged for each header, so that small ones are bounded too.
	headerOverheadBytes = 48
	// largeHeaderBytes is about 300 operations, or 200 microseconds of parsing.
	largeHeaderBytes = 32 << 10
)

// recordHeader is an encoded header, which is never nil, and the running hash at its record.
type recordHeader struct {
	data []byte
	hash change.RunningHash
	// isAliased means that data retains the rest of a receive buffer.
	isAliased bool
}

func (h recordHeader) detachFromBuffer() recordHeader {
	if h.isAliased {
		h.data, h.isAliased = slices.Clone(h.data), false
	}
	return h
}

// segment is what the machine knows about one segment.
// taken <= held and taken <= cut; held, cut and durable are otherwise independent.
type segment struct {
	id       protocol.SegmentID
	log      protocol.LogID
	logState *logState
	shard    cluster.ShardID
	// taken is the last sequence handed out, and cut the last in a received cut.
	taken, cut uint64
	// primaryDurable is the part of durable that did not come from a standby aggregator.
	durable, primaryDurable uint64
	// These are the running hashes at taken (or 0 if it is not known), cut and durable.
	takenHash, cutHash, durableHash change.RunningHash
	// headers holds the sequences taken+1 through held, and early some later ones.
	held    uint64
	headers []recordHeader
	early   map[uint64]recordHeader
	// inlineHeaders backs headers while it suffices, which saves a cache miss.
	inlineHeaders [2]recordHeader
	// prepared has the handles of large headers; unprepared lists those still in work, ascending.
	prepared   map[uint64]any
	unprepared []uint64

	lastUsed  time.Duration
	isEvicted bool
	// isRetired means that the segment ends at cut.
	isRetired bool
	requestState
	fetchState
}

func (s *segment) lacksHeaders() bool {
	return s.held < max(s.cut, s.durable) && !s.isEvicted
}

// getHash returns the running hash at a sequence from taken through held.
func (s *segment) getHash(sequence uint64) change.RunningHash {
	if sequence == s.taken {
		return s.takenHash
	}
	return s.headers[sequence-s.taken-1].hash
}

// segmentTable holds the recently active segments and their headers.
type segmentTable struct {
	byID map[protocol.SegmentID]*segment
	// list has the same segments, in an order that does not depend on the map's.
	list        []*segment
	logs        map[protocol.LogID]*logState
	headerBytes int
	prepare     func(protocol.SegmentID, uint64, []byte) any
}

func newSegmentTable(prepare func(protocol.SegmentID, uint64, []byte) any) segmentTable {
	return segmentTable{byID: map[protocol.SegmentID]*segment{}, logs: map[protocol.LogID]*logState{}, prepare: prepare}
}

// findOrAdd returns a segment of a log that the table has. A new one expects sequence next.
func (t *segmentTable) findOrAdd(id protocol.SegmentID, log protocol.LogID, shard cluster.ShardID, next uint64) *segment {
	state := t.byID[id]
	if state == nil {
		state = &segment{id: id, log: log, logState: t.logs[log], shard: shard, taken: next - 1, cut: next - 1, held: next - 1}
		state.logState.segmentCount++
		t.byID[id], t.list = state, append(t.list, state)
	}
	return state
}

// prefetchLength segments are loaded at a time, before their reports or cut entries are handled.
const prefetchLength = 32

// prefetchSegments overlaps the cache misses of up to prefetchLength segments and of their logs.
func (t *segmentTable) prefetchSegments(count int, getID func(index int) protocol.SegmentID) {
	var found [prefetchLength]*segment
	for index := range min(count, prefetchLength) {
		found[index] = t.byID[getID(index)]
		prefetch.Object(found[index])
	}
	for _, state := range found {
		if state != nil {
			prefetch.Object(state.logState)
		}
	}
}

// isCuttable reports whether the log's next uncut sequence is this segment's.
func (t *segmentTable) isCuttable(state *segment) bool {
	return state.cut == state.logState.cut && !t.isSuperseded(state)
}

// isSuperseded reports whether the log's cut has moved on to a later segment.
func (t *segmentTable) isSuperseded(state *segment) bool {
	return state.id < state.logState.segment
}

// addHeader keeps header, unless it is known already.
func (t *segmentTable) addHeader(state *segment, sequence uint64, header []byte, hash change.RunningHash) {
	if sequence <= state.held || state.early[sequence].data != nil {
		return
	}
	t.headerBytes += len(header) + headerOverheadBytes
	if len(header) == 0 {
		header = []byte{}
	}
	added := recordHeader{header, hash, len(header) < largeHeaderBytes}
	if sequence > state.held+1 {
		if state.early == nil {
			state.early = map[uint64]recordHeader{}
		}
		state.early[sequence] = added
		return
	}
	for next := added; next.data != nil; next = state.early[state.held+1] {
		if len(state.headers) == 0 {
			state.headers = state.inlineHeaders[:0]
		}
		previous := state.headers
		if state.headers = append(previous, next); len(previous) == cap(previous) {
			clear(previous) // it may be inlineHeaders, which would retain receive buffers
		}
		state.held++
		delete(state.early, state.held)
		if len(next.data) >= largeHeaderBytes && t.prepare != nil {
			if state.prepared == nil {
				state.prepared = map[uint64]any{}
			}
			state.prepared[state.held] = t.prepare(state.id, state.held, next.data)
			state.unprepared = append(state.unprepared, state.held)
		}
	}
}

// takeHeader removes and returns the header of sequence taken+1, which is held.
func (t *segmentTable) takeHeader(state *segment) (header recordHeader, prepared any) {
	header, prepared = state.headers[0], state.prepared[state.taken+1]
	delete(state.prepared, state.taken+1)
	state.headers[0] = recordHeader{}
	state.headers = state.headers[1:]
	state.taken, state.takenHash = state.taken+1, header.hash
	t.headerBytes -= len(header.data) + headerOverheadBytes
	return header, prepared
}

// dropHeaders forgets every header that has not been handed out.
func (t *segmentTable) dropHeaders(state *segment) { t.dropHeadersAfter(state, state.taken) }

// dropHeadersAfter takes a sequence from taken through held.
func (t *segmentTable) dropHeadersAfter(state *segment, last uint64) {
	keptCount := last - state.taken
	for _, header := range state.headers[keptCount:] {
		t.headerBytes -= len(header.data) + headerOverheadBytes
	}
	for _, header := range state.early {
		t.headerBytes -= len(header.data) + headerOverheadBytes
	}
	clear(state.headers[keptCount:])
	state.held, state.headers, state.early = last, state.headers[:keptCount], nil
	maps.DeleteFunc(state.prepared, func(sequence uint64, _ any) bool { return sequence > last })
	state.unprepared = slices.DeleteFunc(state.unprepared, func(sequence uint64) bool { return sequence > last })
}

// detachHeaders copies the headers that are still held. Most are handed out before that, and are never copied.
// So the memory beyond headerBytes is at most what was received since the last call.
func (t *segmentTable) detachHeaders() {
	for _, state := range t.list {
		for index, header := range state.headers {
			state.headers[index] = header.detachFromBuffer()
		}
		for sequence, header := range state.early {
			state.early[sequence] = header.detachFromBuffer()
		}
	}
}

// retireSegments drops the headers past the ends of fully cut segments, which a writer has closed below their durable tails.
func (t *segmentTable) retireSegments(ids []protocol.SegmentID) {
	for _, id := range ids {
		if state := t.byID[id]; state != nil {
			state.isRetired, state.durable, state.durableHash, state.requested = true, state.cut, state.cutHash, state.cut
			t.dropHeadersAfter(state, min(state.held, state.cut))
		}
	}
}

// evictIdleSegments drops the segments that no received cut needs and that nobody reports.
// A requested tail stays: the leader may cut it at any time, even while no log server can supply its headers.
func (t *segmentTable) evictIdleSegments(now time.Duration) {
	t.list = slices.DeleteFunc(t.list, func(state *segment) bool {
		isActive := now-state.lastUsed < round.Retention || state.requested > state.cut
		if state.taken < state.cut || isActive && !t.isSuperseded(state) {
			return false
		}
		t.dropHeaders(state)
		state.isEvicted = true
		delete(t.byID, state.id)
		state.logState.segmentCount--
		return true
	})
}
