package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A restore skips these many values, which the lost part of the history may have given out.
const (
	RestoreSegmentGap = 1 << 32
	RestoreViewGap    = 1 << 20
	restoreEpochGap   = 1_000_000
)

// applyRestore begins the history of restore.view, and fences every writer.
func (s *State) applyRestore(store raftstore.Transaction, restore *Command) error {
	if restore.DropsUncut {
		if err := s.truncateHistory(store, restore.ShortSegments); err != nil {
			return err
		}
	}
	for _, log := range slices.SortedFunc(maps.Values(s.Logs), func(a, b *Log) int { return cmp.Compare(a.ID, b.ID) }) {
		log.fenceWriters(1)
		s.writeLog(store, log)
	}
	s.restoreCount++
	s.writeRow(store, []byte{prefixEvictions}, &s.EvictionCounters)
	s.StoredCut, s.LastSegment, s.View = s.LastCut, restore.Segment, restore.View
	if s.View.Anchor.Position > s.LastPosition {
		s.View.Anchor = cluster.Anchor{}
	}
	s.truncateRetention(store)
	s.setFinishedPurges(store, nil) // the copy of the archive may be older
	s.writeCounters(store)
	s.writeRow(store, []byte{prefixView}, s.View)
	s.setLoss(store, "")
	if s.Begun.Number != 0 && (!s.IsPrepared() || s.Begun.Cut > s.LastCut) {
		clearCoverage(store, &s.Begun) // its position may have been dropped
		s.writeCheckpointState(store)
	}
	return nil
}

func readCut(store raftstore.Reader, number uint64) (*protocol.Cut, error) {
	cut := new(protocol.Cut)
	found, err := readRow(store, makeKey(prefixCut, number), cut)
	if err == nil && !found {
		err = fmt.Errorf("the sequencer state lacks cut %d", number)
	}
	return cut, err
}

// truncateHistory deletes the cuts from the first that passes a tail of ShortSegments, and ends every log at its last remaining position.
func (s *State) truncateHistory(store raftstore.Transaction, shortSegments []protocol.SegmentTail) error {
	firstDeleted, err := s.deleteCuts(store, shortSegments)
	if err != nil {
		return err
	}
	if err := s.reviveSegments(store, firstDeleted); err != nil {
		return err
	}
	for _, agent := range slices.Sorted(maps.Keys(s.Logs)) {
		log := s.Logs[agent]
		if len(log.Live) > 0 {
			log.Last = log.Live[0] // the later segments become empty, and begin past the log's end
		}
		for _, live := range log.Live {
			if !live.Closed {
				s.addOpenCount(live, -1)
			}
			live.Closed, live.End, live.EndHash = true, live.Cut, live.CutHash
			s.removeLiveSegment(live)
			s.writeSegment(store, live)
		}
		log.Live = nil
	}
	for name, position := range s.Tags {
		if max(position, protocol.ParseRecordedPosition(name)) > s.LastPosition {
			_ = s.deleteTag(store, name) // the tag exists
		}
	}
	return nil
}

// Truncation finds the end of a restored history: it walks back over the cuts until none passes the tail of a short segment.
type Truncation struct {
	// LastCut and LastPosition are the last that it has not passed.
	LastCut, LastPosition uint64
	storedTails           map[protocol.SegmentID]uint64
}

// StartTruncation takes the segments that lack cut records, each with its last stored record.
func (s *State) StartTruncation(shortSegments []protocol.SegmentTail) *Truncation {
	started := &Truncation{s.LastCut, s.LastPosition, map[protocol.SegmentID]uint64{}}
	for _, short := range shortSegments {
		started.storedTails[short.Segment] = short.Tail
	}
	return started
}

// IsComplete reports whether the cuts through LastCut have only stored records.
func (t *Truncation) IsComplete() bool { return len(t.storedTails) == 0 }

// PassCut returns the cut LastCut, and moves before it.
func (t *Truncation) PassCut(store raftstore.Reader) (*protocol.Cut, error) {
	cut, err := readCut(store, t.LastCut)
	if err != nil {
		return nil, err
	}
	for _, entry := range cut.Entries {
		if entry.First <= t.storedTails[entry.Segment]+1 {
			delete(t.storedTails, entry.Segment)
		}
	}
	t.LastCut, t.LastPosition = cut.Number-1, cut.FirstPosition-1
	return cut, nil
}

// deleteCuts returns the earliest deleted entry of each segment.
func (s *State) deleteCuts(
	store raftstore.Transaction, shortSegments []protocol.SegmentTail,
) (map[protocol.SegmentID]protocol.CutEntry, error) {
	truncation, firstDeleted := s.StartTruncation(shortSegments), map[protocol.SegmentID]protocol.CutEntry{}
	for !truncation.IsComplete() {
		cut, err := truncation.PassCut(store)
		if err != nil {
			return nil, err
		}
		for _, entry := range cut.Entries {
			firstDeleted[entry.Segment] = entry
		}
		store.Delete(makeKey(prefixCut, cut.Number))
	}
	s.LastCut, s.LastPosition = truncation.LastCut, truncation.LastPosition
	return firstDeleted, nil
}

// reviveSegments makes the segments of firstDeleted live, and cut as far as the remaining cuts say.
func (s *State) reviveSegments(store raftstore.Transaction, firstDeleted map[protocol.SegmentID]protocol.CutEntry) error {
	lacksHash := map[protocol.SegmentID]bool{}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(firstDeleted))) {
		revived, err := s.reviveSegment(store, firstDeleted[id].Shard, id)
		if err != nil {
			return err
		}
		if revived.Cut, revived.CutHash = firstDeleted[id].First-1, 0; revived.Cut >= revived.First {
			lacksHash[id] = true
		}
	}
	for number := s.LastCut; len(lacksHash) > 0 && number > s.Committed.Cut; number-- {
		cut, err := readCut(store, number)
		if err != nil {
			return err
		}
		for _, entry := range cut.Entries {
			if lacksHash[entry.Segment] {
				s.Segments[entry.Segment].CutHash = entry.Hash
				delete(lacksHash, entry.Segment)
			}
		}
	}
	for id := range lacksHash { // the earlier cuts may be trimmed
		s.Segments[id].CutHash = s.Committed.GetCoveredPrefix(&s.Segments[id].SegmentState).Hash
	}
	return nil
}

// reviveSegment returns a live segment, or loads it as the oldest live one of its log.
func (s *State) reviveSegment(store raftstore.Transaction, shard cluster.ShardID, id protocol.SegmentID) (*Segment, error) {
	if live := s.Segments[id]; live != nil {
		return live, nil
	}
	revived := new(Segment)
	if found, err := readRow(store, makeSegmentKey(shard, id), &revived.SegmentState); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("the sequencer state lacks segment %d of shard %d", id, shard)
	}
	if err := s.loadLog(store, revived.Agent, nil); err != nil {
		return nil, err
	}
	revived.AgentLog = s.Logs[revived.Agent]
	revived.AgentLog.Live = slices.Insert(revived.AgentLog.Live, 0, revived)
	s.addLiveSegment(revived)
	return revived, nil
}
