package sequencing

import (
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A restore skips these many values, which the lost part of the history may have given out.
const (
	restoreSegmentGap = 1 << 32
	restoreViewGap    = 1 << 20
	restoreEpochGap   = 1_000_000
)

// applyRestore begins the history of restore.view, and fences every writer.
func (s *state) applyRestore(store raftstore.Transaction, restore *command) error {
	if restore.dropsUncut {
		if err := s.truncateHistory(store, restore.shortSegments); err != nil {
			return err
		}
	}
	for _, log := range s.logs {
		log.epoch, log.generation = log.epoch+restoreEpochGap, log.generation+restoreEpochGap
		log.owner, log.gateway, log.isStale = 0, 0, false
		s.writeLog(store, log)
	}
	s.staleLogs, s.storedCut, s.lastSegment, s.view = nil, s.lastCut, restore.segment, restore.view
	s.writeCounters(store)
	s.writeRow(store, []byte{prefixView}, s.view)
	s.setLoss(store, "")
	if s.begun.Number != 0 {
		clearCoverage(store, &s.begun) // its position may have been dropped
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

// truncateHistory deletes the cuts from the first that passes a tail of shortSegments, and ends every log at its last remaining position.
func (s *state) truncateHistory(store raftstore.Transaction, shortSegments []protocol.SegmentTail) error {
	firstDeleted, err := s.deleteCuts(store, shortSegments)
	if err != nil {
		return err
	}
	if err := s.reviveSegments(store, firstDeleted); err != nil {
		return err
	}
	for _, agent := range slices.Sorted(maps.Keys(s.logs)) {
		log := s.logs[agent]
		if len(log.live) > 0 {
			log.last = log.live[0] // the later segments become empty, and begin past the log's end
		}
		for _, live := range log.live {
			if !live.Closed {
				s.openCounts[live.Shard]--
			}
			live.Closed, live.End, live.EndHash = true, live.Cut, live.CutHash
			s.removeLiveSegment(live)
			s.writeSegment(store, live)
		}
		log.live = nil
	}
	for name, position := range s.tags {
		if position > s.lastPosition {
			_ = s.deleteTag(store, name) // the tag exists
		}
	}
	return nil
}

// deleteCuts returns the earliest deleted entry of each segment.
func (s *state) deleteCuts(
	store raftstore.Transaction, shortSegments []protocol.SegmentTail,
) (map[protocol.SegmentID]protocol.CutEntry, error) {
	storedTails, firstDeleted := map[protocol.SegmentID]uint64{}, map[protocol.SegmentID]protocol.CutEntry{}
	for _, short := range shortSegments {
		storedTails[short.Segment] = short.Tail
	}
	for ; len(storedTails) > 0; s.lastCut-- {
		cut, err := readCut(store, s.lastCut)
		if err != nil {
			return nil, err
		}
		for _, entry := range cut.Entries {
			if firstDeleted[entry.Segment] = entry; entry.First <= storedTails[entry.Segment]+1 {
				delete(storedTails, entry.Segment)
			}
		}
		store.Delete(makeKey(prefixCut, cut.Number))
		s.lastPosition = cut.FirstPosition - 1
	}
	return firstDeleted, nil
}

// reviveSegments makes the segments of firstDeleted live, and cut as far as the remaining cuts say.
func (s *state) reviveSegments(store raftstore.Reader, firstDeleted map[protocol.SegmentID]protocol.CutEntry) error {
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
	for number := s.lastCut; len(lacksHash) > 0 && number > s.committed.Cut; number-- {
		cut, err := readCut(store, number)
		if err != nil {
			return err
		}
		for _, entry := range cut.Entries {
			if lacksHash[entry.Segment] {
				s.segments[entry.Segment].CutHash = entry.Hash
				delete(lacksHash, entry.Segment)
			}
		}
	}
	for id := range lacksHash { // the earlier cuts may be trimmed
		s.segments[id].CutHash = s.committed.getCoveredPrefix(&s.segments[id].SegmentState).Hash
	}
	return nil
}

// reviveSegment returns a live segment, or loads it as the oldest live one of its log.
func (s *state) reviveSegment(store raftstore.Reader, shard cluster.ShardID, id protocol.SegmentID) (*segment, error) {
	if live := s.segments[id]; live != nil {
		return live, nil
	}
	revived := new(segment)
	if found, err := readRow(store, makeSegmentKey(shard, id), &revived.SegmentState); err != nil {
		return nil, err
	} else if !found {
		return nil, fmt.Errorf("the sequencer state lacks segment %d of shard %d", id, shard)
	}
	revived.log = s.logs[revived.Agent]
	revived.log.live = slices.Insert(revived.log.live, 0, revived)
	s.addLiveSegment(revived)
	return revived, nil
}
