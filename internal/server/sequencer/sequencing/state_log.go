package sequencing

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Commands on logs and segments. Each checks its own preconditions and does
// nothing if they fail, because the leader proposed it against an older state.

// acquireLog changes a log's owner by compare-and-swap on the generation.
func (s *state) acquireLog(store raftstore.Transaction, acquire *command) {
	log := s.logs[acquire.agent]
	if log == nil {
		if acquire.generation != 0 || acquire.epoch != 0 {
			return
		}
		s.lastLog++
		s.writeCounters(store)
		log = &agentLog{id: s.lastLog, agent: acquire.agent}
		s.logs[log.agent] = log
	}
	isTakeover := acquire.epoch != 0
	if log.owner == acquire.writer || log.generation != acquire.generation || isTakeover && log.epoch != acquire.epoch {
		return
	}
	if !isTakeover {
		log.epoch++
	}
	log.generation++
	log.owner, log.gateway = acquire.writer, acquire.gateway
	s.writeLog(store, log)
}

// openStep is what an OpenSegment needs next.
type openStep uint8

const (
	// openNothing: the writer is not the owner, or already has a newer segment.
	openNothing openStep = iota
	openAfterRecovery
	openNow
)

// classifyOpen accepts a nil log.
func (l *agentLog) classifyOpen(writer protocol.WriterID, previous protocol.SegmentID) openStep {
	if l == nil || l.owner != writer {
		return openNothing
	}
	last := l.last
	switch {
	case last == nil:
		return openNow
	case last.writer == writer && last.ID > previous:
		return openNothing
	case last.Closed || last.writer == writer && last.ID == previous:
		return openNow
	}
	return openAfterRecovery
}

// openSegment starts the log's next segment. It returns the segment that it closed, or nil.
func (s *state) openSegment(store raftstore.Transaction, open *command) (closed *segment) {
	log := s.logs[open.agent]
	if log.classifyOpen(open.writer, open.segment) != openNow || !s.matchesShard(open) || log.hasLostSegment() {
		return nil
	}
	first := uint64(1)
	if log.last != nil {
		closed = s.closeSegment(store, log.last.ID, open.getEnd())
		first = log.last.End + 1
	}
	s.lastSegment++
	opened := &segment{writer: open.writer, log: log}
	opened.Segment = protocol.Segment{
		Agent: log.agent, ID: s.lastSegment, Log: log.id, Shard: open.shard, First: first, Replicas: open.replicas,
	}
	opened.Cut = first - 1
	log.live, log.last = append(log.live, opened), opened
	s.addLiveSegment(opened)
	s.newestSegments[opened.Shard] = opened.ID

	s.writeRow(store, makeKey(prefixNewestSegment, uint64(opened.Shard)), (*integerRow)(&opened.ID))
	s.writeSegment(store, opened)
	s.writeLog(store, log)
	s.writeCounters(store)
	return closed
}

// matchesShard reports whether the replicas of open are still the members of its shard.
func (s *state) matchesShard(open *command) bool {
	shard, found := s.view.FindShard(open.shard)
	for index, replica := range open.replicas {
		found = found && replica.Node == shard.Members[index]
	}
	return found
}

// hasOpenSegmentOf accepts a nil log.
func (l *agentLog) hasOpenSegmentOf(writer protocol.WriterID, id protocol.SegmentID) bool {
	return l != nil && l.last != nil && l.last.writer == writer && l.last.ID == id && !l.last.Closed
}

// canRelease accepts a nil log.
func (l *agentLog) canRelease(writer protocol.WriterID, id protocol.SegmentID) bool {
	return l.hasOpenSegmentOf(writer, id) && l.owner == writer
}

// releaseSegment closes the owner's segment. It returns that segment, or nil.
func (s *state) releaseSegment(store raftstore.Transaction, release *command) *segment {
	if !s.logs[release.agent].canRelease(release.writer, release.segment) {
		return nil
	}
	return s.closeSegment(store, release.segment, release.getEnd())
}

// closeSegment fixes a segment's end, never below what is cut. The first close
// wins: it returns nil if the segment was closed already.
func (s *state) closeSegment(store raftstore.Transaction, id protocol.SegmentID, end protocol.Prefix) *segment {
	closed := s.segments[id]
	if closed == nil || closed.Closed {
		return nil
	}
	if end.Last <= closed.Cut {
		end = closed.GetCutPrefix()
	}
	closed.Closed, closed.End, closed.EndHash = true, end.Last, end.Hash
	s.openCounts[closed.Shard]--
	s.storeClosedSegment(store, closed)
	return closed
}

// storeClosedSegment writes a closed segment, and drops it from memory if it is fully cut.
func (s *state) storeClosedSegment(store raftstore.Transaction, closed *segment) {
	log := closed.log
	if !closed.isLive() {
		log.live = slices.DeleteFunc(log.live, func(live *segment) bool { return live == closed })
		s.removeLiveSegment(closed)
	}
	s.writeSegment(store, closed)
	s.writeLog(store, log)
}
