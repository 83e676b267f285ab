package ordering

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	sweepInterval = time.Second
	// segmentExpiry far exceeds the interval at which log servers repeat a tail
	// that is not cut. A tail that they stop repeating lies past its segment's end.
	segmentExpiry = 10 * time.Second
	// headerOverheadBytes is charged for each header, so that small ones are bounded too.
	headerOverheadBytes = 48
	// largeHeaderBytes is about 300 operations, or 200 microseconds of parsing.
	largeHeaderBytes = 32 << 10
)

// segment is what the machine knows about one segment.
// taken <= held and taken <= cut; held, cut and durable are otherwise independent.
type segment struct {
	id    protocol.SegmentID
	log   protocol.LogID
	shard cluster.ShardID
	// taken is the last sequence handed out, and cut the last in a received cut.
	taken, cut uint64
	durable    uint64
	// headers holds the sequences taken+1 through held, and early some later ones.
	held    uint64
	headers [][]byte
	early   map[uint64][]byte
	// prepared has the handles of large headers; unprepared lists those still in work, ascending.
	prepared   map[uint64]any
	unprepared []uint64

	lastUsed  time.Duration
	isEvicted bool
	requestState
	fetchState
}

func (s *segment) lacksHeaders() bool {
	return s.held < max(s.cut, s.durable) && !s.isEvicted
}

type logState struct {
	// cut is the log's last sequence in a received cut, and segment the one that holds it, if known.
	cut     uint64
	segment protocol.SegmentID
	// hasWaitingSegment means that a later segment waits for this log's cut to reach it.
	hasWaitingSegment bool
}

// segmentTable holds the recently active segments and their headers.
type segmentTable struct {
	byID map[protocol.SegmentID]*segment
	// list has the same segments, in an order that does not depend on the map's.
	list        []*segment
	logs        []logState // indexed by LogID
	headerBytes int
	prepare     func(protocol.SegmentID, uint64, []byte) any
}

func newSegmentTable(sequences []uint64, prepare func(protocol.SegmentID, uint64, []byte) any) segmentTable {
	logs := make([]logState, len(sequences))
	for log, sequence := range sequences {
		logs[log].cut = sequence
	}
	return segmentTable{byID: map[protocol.SegmentID]*segment{}, logs: logs, prepare: prepare}
}

func (t *segmentTable) getLog(log protocol.LogID) *logState {
	if missingCount := int(log) + 1 - len(t.logs); missingCount > 0 {
		t.logs = append(t.logs, make([]logState, missingCount)...)
	}
	return &t.logs[log]
}

func (t *segmentTable) prefetchSegment(id protocol.SegmentID, log protocol.LogID) {
	prefetch.Object(t.byID[id])
	prefetch.Element(t.logs, int(log))
}

// findOrAdd returns a segment. A new one expects sequence next.
func (t *segmentTable) findOrAdd(id protocol.SegmentID, log protocol.LogID, shard cluster.ShardID, next uint64) *segment {
	state := t.byID[id]
	if state == nil {
		state = &segment{id: id, log: log, shard: shard, taken: next - 1, cut: next - 1, held: next - 1}
		t.byID[id], t.list = state, append(t.list, state)
	}
	return state
}

// findReported returns the segment of a report, or nil if the report is of no use.
func (t *segmentTable) findReported(report *protocol.SegmentReport) *segment {
	if state := t.byID[report.Segment]; state != nil {
		return state
	}
	log := t.getLog(report.Log)
	if report.Segment < log.segment || max(report.Durable+1, report.HeadersFirst+uint64(len(report.Headers))) <= log.cut+1 {
		return nil
	}
	return t.findOrAdd(report.Segment, report.Log, report.Shard, max(report.First, log.cut+1))
}

// isCuttable reports whether the log's next uncut sequence is this segment's.
func (t *segmentTable) isCuttable(state *segment) bool {
	log := &t.logs[state.log]
	return state.cut == log.cut && !t.isSuperseded(state)
}

// isSuperseded reports whether the log's cut has moved on to a later segment.
func (t *segmentTable) isSuperseded(state *segment) bool {
	return state.id < t.logs[state.log].segment
}

// addHeader keeps a copy of header, unless it is known already.
func (t *segmentTable) addHeader(state *segment, sequence uint64, header []byte) {
	if sequence <= state.held || state.early[sequence] != nil {
		return
	}
	t.headerBytes += len(header) + headerOverheadBytes
	if len(header) < largeHeaderBytes {
		// The copy is never nil, and does not pin the connection's read buffer.
		header = append([]byte{}, header...)
	}
	if sequence > state.held+1 {
		if state.early == nil {
			state.early = map[uint64][]byte{}
		}
		state.early[sequence] = header
		return
	}
	for ; header != nil; header = state.early[state.held+1] {
		state.headers = append(state.headers, header)
		state.held++
		delete(state.early, state.held)
		if len(header) >= largeHeaderBytes && t.prepare != nil {
			if state.prepared == nil {
				state.prepared = map[uint64]any{}
			}
			state.prepared[state.held] = t.prepare(state.id, state.held, header)
			state.unprepared = append(state.unprepared, state.held)
		}
	}
}

// takeHeader removes and returns the header of sequence taken+1, which is held.
func (t *segmentTable) takeHeader(state *segment) (header []byte, prepared any) {
	header, prepared = state.headers[0], state.prepared[state.taken+1]
	delete(state.prepared, state.taken+1)
	state.headers[0] = nil
	if len(state.headers) == 1 {
		state.headers = state.headers[:0] // keeps the capacity for the next header
	} else {
		state.headers = state.headers[1:]
	}
	state.taken++
	t.headerBytes -= len(header) + headerOverheadBytes
	return header, prepared
}

// evictIdleSegments drops the segments that no received cut needs and that nobody reports.
func (t *segmentTable) evictIdleSegments(now time.Duration) {
	t.list = slices.DeleteFunc(t.list, func(state *segment) bool {
		if state.taken < state.cut || now-state.lastUsed < segmentExpiry && !t.isSuperseded(state) {
			return false
		}
		for _, header := range state.headers {
			t.headerBytes -= len(header) + headerOverheadBytes
		}
		for _, header := range state.early {
			t.headerBytes -= len(header) + headerOverheadBytes
		}
		state.headers, state.early, state.prepared, state.isEvicted = nil, nil, nil, true
		delete(t.byID, state.id)
		return true
	})
}
