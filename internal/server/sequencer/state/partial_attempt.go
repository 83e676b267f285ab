package state

import (
	"cmp"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// CommandBeginPartialAttempt is CommandBeginAttempt at a cut that may precede the last.
const CommandBeginPartialAttempt CommandKind = 47

// CutCoverage is the part of a Coverage that its cut determines.
type CutCoverage struct {
	Cut, Position uint64
	lastSegment   protocol.SegmentID
	// trimPositions ascend by segment.
	trimPositions []shardTail
}

type shardTail struct {
	shard cluster.ShardID
	protocol.SegmentTail
}

// Code implements codec.Value.
func (v *CutCoverage) Code(c *codec.Coder) {
	codec.Uint(c, &v.Cut)
	codec.Uint(c, &v.Position)
	codec.Uint(c, &v.lastSegment)
	codec.Slice(c, &v.trimPositions, func(c *codec.Coder, tail *shardTail) {
		codec.Uint(c, &tail.shard)
		tail.Code(c)
	})
}

// CoverageSearch finds the coverage of an earlier cut from the stored cuts, which takes too long for Apply.
type CoverageSearch struct {
	committed Coverage
	lastCut   uint64
	live      []shardTail
}

// StartCoverageSearch copies what FindCoverage needs from s.
func (s *State) StartCoverageSearch() *CoverageSearch {
	return &CoverageSearch{s.Committed, s.LastCut, s.listLiveTails()}
}

func (s *State) listLiveTails() []shardTail {
	tails := make([]shardTail, len(s.LiveSegments))
	for index, live := range s.LiveSegments {
		tails[index] = shardTail{live.Shard, protocol.SegmentTail{Segment: live.ID, Tail: live.Cut, Hash: live.CutHash}}
	}
	return tails
}

// FindCoverage returns that of the last cut that ends at or before maxPosition. Its Cut is 0 unless that follows the committed one.
// store may change meanwhile, but no checkpoint may commit.
func (r *CoverageSearch) FindCoverage(store raftstore.Reader, maxPosition uint64) (*CutCoverage, error) {
	found := &CutCoverage{lastSegment: r.committed.LastSegment}
	// tails gets each segment that was live at the found cut, and hashes the hash of each segment's last record through that cut.
	tails, hashes := map[protocol.SegmentID]shardTail{}, map[protocol.SegmentID]change.RunningHash{}
	for _, positions := range r.committed.TrimPositions {
		for _, tail := range positions {
			hashes[tail.Segment] = tail.Hash
		}
	}
	err := ScanCuts(store, r.committed.Cut+1, func(cut *protocol.Cut) bool {
		if cut.Number > r.lastCut {
			return false
		}
		end := getCutEnd(cut)
		if end <= maxPosition {
			found.Cut, found.Position = cut.Number, end
		}
		for _, entry := range cut.Entries {
			if _, isKnown := tails[entry.Segment]; end <= maxPosition {
				hashes[entry.Segment], found.lastSegment = entry.Hash, max(found.lastSegment, entry.Segment)
			} else if !isKnown && entry.Segment <= found.lastSegment {
				tails[entry.Segment] = shardTail{entry.Shard, protocol.SegmentTail{
					Segment: entry.Segment, Tail: entry.First - 1, Hash: hashes[entry.Segment],
				}}
			}
		}
		return found.Cut != 0
	})
	for _, live := range r.live {
		if _, hasLaterCut := tails[live.Segment]; !hasLaterCut && live.Segment <= found.lastSegment {
			tails[live.Segment] = live
		}
	}
	found.trimPositions = slices.SortedFunc(maps.Values(tails), func(a, b shardTail) int { return cmp.Compare(a.Segment, b.Segment) })
	return found, err
}

// beginPartialAttempt does nothing unless the coverage's cut is stored, and follows the committed one.
func (s *State) beginPartialAttempt(store raftstore.Transaction, coverage *CutCoverage) {
	if s.Committed.Cut < coverage.Cut && coverage.Cut <= s.LastCut {
		s.beginAttemptAt(store, coverage, false)
	}
}

// Rewind makes a, which was copied from the current state, the state at the end of an earlier cut. ReadLogs must follow.
// previous is the state in the last checkpoint. It has the earlier values of the tags that have moved past that cut.
func (a *Archived) Rewind(cut, position uint64, previous *Archived) {
	a.LastCut, a.LastPosition, a.StoredCut = cut, position, min(a.StoredCut, cut)
	a.EvictionCount = previous.EvictionCount // a later eviction may include later cuts, so ReadLogs must see that log
	a.Ages = a.Ages.truncate(position)
	earlier := map[string]uint64{}
	for _, tag := range previous.Tags {
		earlier[tag.Name] = tag.Position
	}
	var tags []protocol.Tag
	for _, tag := range a.Tags {
		if earlierPosition, found := earlier[tag.Name]; tag.Position > position && found {
			tag.Position = earlierPosition
		}
		if max(tag.Position, protocol.ParseRecordedPosition(tag.Name)) <= position && a.Retention.CheckTree(tag.Position) == nil {
			tags = append(tags, tag)
		}
	}
	a.Tags = tags
}
