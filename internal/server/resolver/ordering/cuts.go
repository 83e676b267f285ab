package ordering

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// run is the part of a cut entry that has not been handed out.
type run struct {
	segment   *segment
	last      uint64
	hash      change.RunningHash
	cutNumber uint64
	agent     string
}

// cutQueue holds the received positions that have not been handed out.
type cutQueue struct {
	runs []run
	// spareRuns is empty, and has the memory that runs uses again once it is empty too.
	spareRuns []run
	// earlyCuts has, by number, the cuts that came before their predecessors.
	earlyCuts map[uint64]*protocol.Cut
	// nextNumber is the first cut that has not been received.
	nextNumber       uint64
	takenPosition    uint64
	receivedPosition uint64
	// resolvedPosition is takenPosition as of the start of the last TakeChanges.
	resolvedPosition uint64
	lastProgress     time.Duration
	err              error
}

func newCutQueue(cursor Cursor) cutQueue {
	// The cursor may lie in the middle of its cut, so that cut is read again.
	return cutQueue{
		nextNumber:       max(cursor.CutNumber, 1),
		takenPosition:    cursor.Position,
		receivedPosition: cursor.Position,
		earlyCuts:        map[uint64]*protocol.Cut{},
	}
}

func (q *cutQueue) getBacklog() uint64 { return q.receivedPosition - q.takenPosition }

// keepEarlyCut copies cut if it starts within windowPositions, so that a rewind only has to fill the gaps.
func (q *cutQueue) keepEarlyCut(cut *protocol.Cut, windowPositions uint64) {
	if cut.FirstPosition <= q.takenPosition+windowPositions && q.earlyCuts[cut.Number] == nil {
		copied := *cut
		copied.Entries = slices.Clone(cut.Entries)
		q.earlyCuts[cut.Number] = &copied
	}
}

// isVerified reports whether the run's headers are held, and lead to the hash that its cut fixed.
func (r *run) isVerified() bool {
	if r.hash == 0 {
		return r.segment.held > r.segment.taken
	}
	return r.segment.held >= r.last && r.segment.getHash(r.last) == r.hash
}

func (q *cutQueue) isBlocked() bool { return len(q.runs) > 0 && !q.runs[0].isVerified() }

// refetchMismatchedRun discards the headers of the next run if they contradict its cut.
func (m *Machine) refetchMismatchedRun(now time.Duration) {
	if m.cuts.isBlocked() && m.cuts.runs[0].segment.held >= m.cuts.runs[0].last {
		m.segments.dropHeaders(m.cuts.runs[0].segment)
		m.observeProgress(now, m.cuts.runs[0].segment)
	}
}

// prefetchRuns loads the segment of a later run.
func (q *cutQueue) prefetchRuns() {
	const distance = 12
	if len(q.runs) > distance {
		prefetch.Object(q.runs[distance].segment)
	}
}

// acceptCut queues the positions of cut number nextNumber.
func (m *Machine) acceptCut(now time.Duration, cut *protocol.Cut) {
	queue, position := &m.cuts, cut.FirstPosition-1
	if len(queue.runs) == 0 {
		queue.spareRuns = slices.Grow(queue.spareRuns, len(cut.Entries))
		queue.runs, queue.lastProgress = queue.spareRuns, now
	}
	for index := range cut.Entries {
		if rest := cut.Entries[index:]; index%prefetchLength == 0 {
			m.segments.prefetchSegments(len(rest), func(offset int) protocol.SegmentID { return rest[offset].Segment })
		}
		entry := &cut.Entries[index]
		if position += entry.Count; position <= queue.receivedPosition {
			continue
		}
		last := entry.First + entry.Count - 1
		first := last + 1 - (position - queue.receivedPosition)
		log := m.findOrAddLog(entry, first)
		if first != log.cut+1 || first < entry.First {
			queue.err = fmt.Errorf("cut %d continues log %d at sequence %d, expected %d", cut.Number, entry.Log, entry.First, log.cut+1)
			return
		}
		state := m.segments.findOrAdd(entry.Segment, entry.Log, entry.Shard, first)
		state.cut, state.cutHash, state.lastUsed, state.uncutSince = last, entry.Hash, now, now
		log.cut, log.segment, log.position = last, entry.Segment, position
		if log.hasWaitingSegment {
			log.hasWaitingSegment, m.requests.hasUnblocked = false, true
		}
		queue.runs = append(queue.runs, run{state, last, entry.Hash, cut.Number, entry.Agent})
		queue.receivedPosition = position
		m.observeProgress(now, state)
	}
	queue.nextNumber++
}

// GetError returns why the committed cuts contradict Config.Cursor, or nil. The machine then makes no more progress.
func (m *Machine) GetError() error { return m.cuts.err }

// HasChanges reports whether TakeChanges would return something.
func (m *Machine) HasChanges() bool { return len(m.cuts.runs) > 0 && !m.cuts.isBlocked() }

// TakeChanges appends the next changes to buffer, in position order, until their
// headers reach maxBytes. A caller that does not take them slows the ordering down.
// It must have resolved the changes of its earlier calls.
func (m *Machine) TakeChanges(now time.Duration, buffer []Change, maxBytes int) []Change {
	queue := &m.cuts
	queue.resolvedPosition = queue.takenPosition
	for byteCount := 0; byteCount < maxBytes && m.HasChanges(); {
		queue.prefetchRuns()
		next := &queue.runs[0]
		state := next.segment
		header, prepared := m.segments.takeHeader(state)
		byteCount += len(header.data) + headerOverheadBytes
		queue.takenPosition++
		queue.lastProgress = now
		prefetch.Slice(header.data)
		buffer = append(
			buffer,
			Change{
				queue.takenPosition, next.cutNumber, state.log, state.id, state.shard, state.taken, next.agent,
				header.data, header.hash, prepared,
			},
		)
		if state.taken == next.last {
			*next = run{}
			queue.runs = queue.runs[1:]
		}
	}
	m.sendFetches(now)
	m.renewWatchesIfConsumed(now)
	return buffer
}
