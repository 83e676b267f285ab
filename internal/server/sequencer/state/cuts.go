package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A cut writes its own row but not the rows of the logs that it advances: that
// would be one write per save. A log's row is rewritten once its progress is
// this old, and a restart replays the cuts since.
const (
	MaxReplayedCuts      = 1 << 14
	maxReplayedPositions = 1 << 20
)

// staleLog records the first cut that is missing from a log's row.
type staleLog struct {
	agentLog *Log
	cut      uint64
	position uint64
}

// applyCut gives positions to the records through tails. It returns nil if no log advanced.
// A segment's predecessor must precede it in tails to be cut with it.
func (s *State) applyCut(store raftstore.Transaction, tails []protocol.SegmentTail) *protocol.Cut {
	cut := &protocol.Cut{Number: s.LastCut + 1, FirstPosition: s.LastPosition + 1}
	entries := s.entryBuffer[:0]
	for _, requested := range tails {
		advanced := s.Segments[requested.Segment]
		if advanced == nil || advanced.AgentLog.Live[0] != advanced {
			continue
		}
		tail := advanced.ClampTail(requested.GetPrefix())
		if tail.Last <= advanced.Cut {
			continue
		}
		entry := protocol.CutEntry{
			Log: advanced.Log, Segment: advanced.ID, Shard: advanced.Shard,
			First: advanced.Cut + 1, Count: tail.Last - advanced.Cut, Hash: tail.Hash,
		}
		if entry.First == 1 {
			entry.Agent = advanced.Agent
		}
		entries = append(entries, entry)
		s.LastPosition += entry.Count
		s.advanceSegment(advanced, tail, cut)
		if !advanced.isLive() {
			s.storeClosedSegment(store, advanced)
		}
	}
	s.entryBuffer = entries
	if len(entries) == 0 {
		return nil
	}
	cut.Entries = s.permuteEntries(cut.Number, entries)
	s.LastCut = cut.Number
	s.writeRow(store, makeKey(prefixCut, cut.Number), cut)
	s.writeStaleLogs(store)
	s.writeCounters(store)
	return cut
}

// permuteEntries returns entries ordered by the ranks of their logs. Entries of
// equal rank, among them those of one log, keep their order.
func (s *State) permuteEntries(cutNumber uint64, entries []protocol.CutEntry) []protocol.CutEntry {
	const indexMask = 1<<32 - 1
	keys := s.keyBuffer[:0]
	for index := range entries {
		keys = append(keys, computeRank(cutNumber, entries[index].Log)&^indexMask|uint64(index))
	}
	slices.Sort(keys)
	s.keyBuffer = keys
	permuted := make([]protocol.CutEntry, len(entries))
	for index, key := range keys {
		permuted[index] = entries[key&indexMask]
	}
	return permuted
}

// computeRank hashes its arguments with the SplitMix64 finalizer.
func computeRank(cutNumber uint64, log protocol.LogID) uint64 {
	rank := cutNumber*0x9e3779b97f4a7c15 + uint64(log)
	rank = (rank ^ rank>>30) * 0xbf58476d1ce4e5b9
	rank = (rank ^ rank>>27) * 0x94d049bb133111eb
	return rank ^ rank>>31
}

func (s *State) advanceSegment(advanced *Segment, tail protocol.Prefix, cut *protocol.Cut) {
	advanced.Cut, advanced.CutHash = tail.Last, tail.Hash
	if log := advanced.AgentLog; log.staleElement == nil {
		log.staleElement = s.staleLogs.PushBack(staleLog{log, cut.Number, cut.FirstPosition})
	}
}

func (s *State) writeStaleLogs(store raftstore.Transaction) {
	for s.staleLogs.Len() > 0 {
		oldest := s.staleLogs.Front().Value.(staleLog)
		if s.LastCut-oldest.cut < s.replayedCutLimit && s.LastPosition-oldest.position < maxReplayedPositions {
			s.StoredCut = oldest.cut - 1
			return
		}
		s.writeLog(store, oldest.agentLog)
	}
	s.StoredCut = s.LastCut
}

// replayCut restores the progress that the log rows lack. It never completes a
// segment, because the cut that does so also writes the log's row.
func (s *State) replayCut(cut *protocol.Cut) bool {
	for _, entry := range cut.Entries {
		tail := protocol.Prefix{Last: entry.First + entry.Count - 1, Hash: entry.Hash}
		if advanced := s.Segments[entry.Segment]; advanced != nil && tail.Last > advanced.Cut {
			s.advanceSegment(advanced, tail, cut)
		}
	}
	return true
}
