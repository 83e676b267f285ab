package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Commands on logs and segments. Each checks its own preconditions and does
// nothing if they fail, because the leader proposed it against an older state.

// acquireLog changes a log's owner by compare-and-swap on the generation.
func (s *State) acquireLog(store raftstore.Transaction, acquire *Command) {
	log := s.Logs[acquire.Agent]
	if log == nil {
		if acquire.Generation != 0 || acquire.Epoch != 0 {
			return
		}
		s.lastLog++
		s.writeCounters(store)
		log = &Log{ID: s.lastLog, agent: acquire.Agent}
		s.Logs[log.agent] = log
	}
	isTakeover := acquire.Epoch != 0
	if log.Owner == acquire.Writer || log.Generation != acquire.Generation || isTakeover && log.Epoch != acquire.Epoch {
		return
	}
	if !isTakeover {
		log.Epoch++
	}
	log.Generation++
	log.Owner, log.Gateway = acquire.Writer, acquire.Gateway
	s.writeLog(store, log)
}

// openStep is what an OpenSegment needs next.
type openStep uint8

const (
	// OpenNothing: the writer is not the owner, or already has a newer segment.
	OpenNothing openStep = iota
	OpenAfterRecovery
	OpenNow
)

// ClassifyOpen accepts a nil log.
func (l *Log) ClassifyOpen(writer protocol.WriterID, previous protocol.SegmentID) openStep {
	if l == nil || l.Owner != writer {
		return OpenNothing
	}
	last := l.Last
	switch {
	case last == nil:
		return OpenNow
	case last.Writer == writer && last.ID > previous:
		return OpenNothing
	case last.Closed || last.Writer == writer && last.ID == previous:
		return OpenNow
	}
	return OpenAfterRecovery
}

// openSegment starts the log's next segment. It returns the segment that it closed, or nil.
func (s *State) openSegment(store raftstore.Transaction, open *Command) (closed *Segment) {
	log := s.Logs[open.Agent]
	if log.ClassifyOpen(open.Writer, open.Segment) != OpenNow || !s.matchesShard(open) || log.HasLostSegment() {
		return nil
	}
	first := uint64(1)
	if log.Last != nil {
		closed = s.closeSegment(store, log.Last.ID, open.getEnd())
		first = log.Last.End + 1
	}
	s.LastSegment++
	opened := &Segment{Writer: open.Writer, AgentLog: log}
	opened.Segment = protocol.Segment{
		Agent: log.agent, ID: s.LastSegment, Log: log.ID, Shard: open.Shard, First: first, Replicas: open.Replicas,
	}
	opened.Cut = first - 1
	log.Live, log.Last = append(log.Live, opened), opened
	s.addLiveSegment(opened)
	s.NewestSegments[opened.Shard] = opened.ID

	s.writeRow(store, makeKey(prefixNewestSegment, uint64(opened.Shard)), (*integerRow)(&opened.ID))
	s.writeSegment(store, opened)
	s.writeLog(store, log)
	s.writeCounters(store)
	return closed
}

// matchesShard reports whether the replicas of open are still the members of its shard.
func (s *State) matchesShard(open *Command) bool {
	shard, found := s.View.FindShard(open.Shard)
	for index, replica := range open.Replicas {
		found = found && replica.Node == shard.Members[index]
	}
	return found
}

// HasOpenSegmentOf accepts a nil log.
func (l *Log) HasOpenSegmentOf(writer protocol.WriterID, id protocol.SegmentID) bool {
	return l != nil && l.Last != nil && l.Last.Writer == writer && l.Last.ID == id && !l.Last.Closed
}

// CanRelease accepts a nil log.
func (l *Log) CanRelease(writer protocol.WriterID, id protocol.SegmentID) bool {
	return l.HasOpenSegmentOf(writer, id) && l.Owner == writer
}

// releaseSegment closes the owner's segment. It returns that segment, or nil.
func (s *State) releaseSegment(store raftstore.Transaction, release *Command) *Segment {
	if !s.Logs[release.Agent].CanRelease(release.Writer, release.Segment) {
		return nil
	}
	return s.closeSegment(store, release.Segment, release.getEnd())
}

// closeSegment fixes a segment's end, never below what is cut. The first close
// wins: it returns nil if the segment was closed already.
func (s *State) closeSegment(store raftstore.Transaction, id protocol.SegmentID, end protocol.Prefix) *Segment {
	closed := s.Segments[id]
	if closed == nil || closed.Closed {
		return nil
	}
	if end.Last <= closed.Cut {
		end = closed.GetCutPrefix()
	}
	closed.Closed, closed.End, closed.EndHash = true, end.Last, end.Hash
	s.addOpenCount(closed, -1)
	s.ClosedSegments[id] = closed
	s.storeClosedSegment(store, closed)
	return closed
}

// storeClosedSegment writes a closed segment, and drops it from memory if it is fully cut.
func (s *State) storeClosedSegment(store raftstore.Transaction, closed *Segment) {
	log := closed.AgentLog
	if !closed.isLive() {
		log.Live = slices.DeleteFunc(log.Live, func(live *Segment) bool { return live == closed })
		s.removeLiveSegment(closed)
	}
	s.writeSegment(store, closed)
	s.writeLog(store, log)
}

func (s *State) markSegmentLost(store raftstore.Transaction, id protocol.SegmentID) {
	if closed := s.Segments[id]; closed != nil && closed.Closed {
		closed.IsLost = true
		s.storeClosedSegment(store, closed)
	}
}

// FindLostSegment returns the log's first live segment that is marked as lost, or nil.
func (l *Log) FindLostSegment() *Segment {
	for _, live := range l.Live {
		if live.IsLost {
			return live
		}
	}
	return nil
}

// HasLostSegment reports whether the log must have no open segment, because its records could not be published.
func (l *Log) HasLostSegment() bool { return l.FindLostSegment() != nil }

// With one replica down and another restarted, a segment's end is unknown. A partial attempt still publishes what the two hold.
//
// It makes a restarted replica copy records from a single peer. If that replica has lost its disk, it may have agreed on
// a broken writer's other records with the third, and resolvers or the writer may still present that agreement.
// So the segment is first frozen: from then on, only prefixes that a recovery has compared with the cut are committed.

func (s *State) freezeSegment(store raftstore.Transaction, id protocol.SegmentID) {
	if open := s.Segments[id]; open != nil && !open.Closed {
		open.IsFrozen = true
		s.writeSegment(store, open)
		s.writeLog(store, open.AgentLog)
	}
}
