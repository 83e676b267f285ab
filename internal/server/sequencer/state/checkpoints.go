package state

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Coverage is a checkpoint, or the attempt at one, with the records that it covers.
type Coverage struct {
	checkpoint.Marker
	// LastSegment was the newest segment at the checkpoint's position.
	LastSegment protocol.SegmentID
	// TrimPositions has the cuts of the segments that were live then. Each shard's are a row of their own.
	TrimPositions map[cluster.ShardID]TrimPositionList
}

// Code implements codec.Value.
func (v *Coverage) Code(c *codec.Coder) {
	v.Marker.Code(c)
	codec.Uint(c, &v.LastSegment)
}

// CoversSegment reports whether a segment was closed and fully cut at the checkpoint's position.
func (v *Coverage) CoversSegment(key SegmentKey) bool {
	_, wasLive := protocol.SearchFloors(v.TrimPositions[key.Shard], key.ID)
	return key.ID <= v.LastSegment && !wasLive
}

// GetCoveredPrefix returns the records of a segment that log servers may have trimmed.
func (v *Coverage) GetCoveredPrefix(stored *protocol.SegmentState) protocol.Prefix {
	positions := v.TrimPositions[stored.Shard]
	if index, wasLive := protocol.SearchFloors(positions, stored.ID); wasLive {
		return positions[index].GetPrefix()
	} else if stored.ID <= v.LastSegment {
		return stored.GetCommitted()
	}
	return protocol.Prefix{Last: stored.First - 1}
}

// TrimPositionList is sorted by segment ID, and immutable.
type TrimPositionList []protocol.SegmentTail

// Code implements codec.Value.
func (f *TrimPositionList) Code(c *codec.Coder) { codec.Values(c, (*[]protocol.SegmentTail)(f)) }

// CheckpointState is the row that describes checkpoints and trimming.
type CheckpointState struct {
	LastAttempt uint64
	// Begun is the only attempt that may commit. Its number is LastAttempt, or 0 if there is none.
	// Committed has its marker in the archive, so the nodes may delete what it covers.
	Begun, Committed Coverage
	// IsUnchanged means that only the steps of checkpoints, trims and the starts of terms have been applied since LastAttempt began.
	IsUnchanged bool
	// The cuts through TrimmedCut, which ends at TrimmedPosition, are deleted. Checkpoint TrimmedCheckpoint covers all that is deleted.
	TrimmedCut, TrimmedPosition, TrimmedCheckpoint uint64
	// Damage is the result of the last check of the archive.
	Damage checkpoint.Damage
}

// Code implements codec.Value.
func (p *CheckpointState) Code(c *codec.Coder) {
	p.Begun.Code(c)
	p.Committed.Code(c)
	c.Bool(&p.IsUnchanged)
	p.Damage.Code(c)
	for _, field := range []*uint64{&p.LastAttempt, &p.TrimmedCut, &p.TrimmedPosition, &p.TrimmedCheckpoint} {
		codec.Uint(c, field)
	}
}

// IsPrepared reports whether Begun is a whole checkpoint, whose marker may exist. It must then commit before another attempt begins.
func (p *CheckpointState) IsPrepared() bool { return p.Begun.MarkerNumber != 0 }

// HasCheckpoint reports whether any checkpoint is prepared or committed.
func (p *CheckpointState) HasCheckpoint() bool { return p.IsPrepared() || p.Committed.Number != 0 }

// GetLastMarker returns that of the prepared checkpoint if there is one, and else that of the committed one.
func (p *CheckpointState) GetLastMarker() checkpoint.Marker {
	if p.IsPrepared() {
		return p.Begun.Marker
	}
	return p.Committed.Marker
}

// IncludesMarker reports whether the archive's newest marker is that of the committed or of the prepared checkpoint.
func (p *CheckpointState) IncludesMarker(marker checkpoint.Checkpoint) bool {
	return marker == p.Committed.Checkpoint || p.IsPrepared() && marker == p.Begun.Checkpoint
}

func makeTrimPositionKey(attempt uint64, shard cluster.ShardID) []byte {
	return binary.BigEndian.AppendUint64(makeKey(prefixTrimPositions, attempt), uint64(shard))
}

func (s *State) addLoadedTrimPositions(keySuffix []byte, positions *TrimPositionList) {
	owner := &s.Committed
	if binary.BigEndian.Uint64(keySuffix) != owner.Number {
		owner = &s.Begun
	}
	if owner.TrimPositions == nil {
		owner.TrimPositions = map[cluster.ShardID]TrimPositionList{}
	}
	owner.TrimPositions[cluster.ShardID(binary.BigEndian.Uint64(keySuffix[8:]))] = *positions
}

func (s *State) writeCheckpointState(store raftstore.Transaction) {
	s.writeRow(store, []byte{prefixCheckpoint}, &s.CheckpointState)
}

// recordChange makes the next checkpoint necessary.
func (s *State) recordChange(store raftstore.Transaction) {
	if s.IsUnchanged {
		s.IsUnchanged = false
		s.writeCheckpointState(store)
	}
}

func (s *State) beginAttempt(store raftstore.Transaction) {
	s.beginAttemptAt(store, &CutCoverage{s.LastCut, s.LastPosition, s.LastSegment, s.listLiveTails()}, true)
}

// beginAttemptAt draws the next attempt's number, and fixes its position and trim positions.
// No earlier attempt can commit afterwards, so it does nothing while one is prepared.
func (s *State) beginAttemptAt(store raftstore.Transaction, coverage *CutCoverage, hasEveryChange bool) {
	if s.IsPrepared() {
		return
	}
	clearCoverage(store, &s.Begun)
	s.LastAttempt++
	s.IsUnchanged, s.Begun.LastSegment = hasEveryChange, coverage.lastSegment
	s.Begun.Number, s.Begun.Head.Position, s.Begun.Cut = s.LastAttempt, coverage.Position, coverage.Cut
	s.Begun.TrimPositions = map[cluster.ShardID]TrimPositionList{}
	for _, tail := range coverage.trimPositions {
		positions := s.Begun.TrimPositions[tail.shard]
		if positions == nil {
			positions = make(TrimPositionList, 0, s.OpenCounts[tail.shard])
		}
		s.Begun.TrimPositions[tail.shard] = append(positions, tail.SegmentTail)
	}
	for shard, positions := range s.Begun.TrimPositions {
		slices.SortFunc(positions, func(a, b protocol.SegmentTail) int { return cmp.Compare(a.Segment, b.Segment) })
		s.writeRow(store, makeTrimPositionKey(s.LastAttempt, shard), &positions)
	}
	s.writeCheckpointState(store)
}

// prepareCheckpoint does nothing unless proposed is the first result of the attempt that began last.
func (s *State) prepareCheckpoint(store raftstore.Transaction, proposed checkpoint.Checkpoint, points checkpoint.RestorePoints) {
	if proposed.Number == s.Begun.Number && !s.IsPrepared() {
		s.Begun.Checkpoint, s.Begun.RestorePoints = proposed, points
		s.writeCheckpointState(store)
	}
}

// commitCheckpoint follows the upload of the marker. It does nothing unless marker is the prepared checkpoint.
func (s *State) commitCheckpoint(store raftstore.Transaction, marker checkpoint.Checkpoint) {
	if !s.IsPrepared() || marker != s.Begun.Checkpoint {
		return
	}
	clearCoverage(store, &s.Committed)
	s.Committed, s.Begun = s.Begun, Coverage{}
	s.writeCheckpointState(store)
}

// acceptDamage refuses a consent that was given to other damage than the recorded one.
func (s *State) acceptDamage(store raftstore.Transaction, description string) *apierror.Error {
	if description != s.Damage.Description {
		return apierror.New(apierror.InvalidArgument, "the known damage of the archive has just changed; see `cutlog status`")
	}
	s.Damage.IsPermanent = true
	s.writeCheckpointState(store)
	return nil
}

func clearCoverage(store raftstore.Transaction, cleared *Coverage) {
	for shard := range cleared.TrimPositions {
		store.Delete(makeTrimPositionKey(cleared.Number, shard))
	}
	*cleared = Coverage{}
}

// SegmentKey identifies a segment's row.
type SegmentKey struct {
	Shard cluster.ShardID
	ID    protocol.SegmentID
}

// Code implements codec.Value.
func (k *SegmentKey) Code(c *codec.Coder) {
	codec.Uint(c, &k.Shard)
	codec.Uint(c, &k.ID)
}

// GetLastTrimmableCut excludes the cuts that a restart replays.
func (s *State) GetLastTrimmableCut() uint64 { return min(s.Committed.Cut, s.StoredCut) }

// trimRows deletes those of the command's cuts and segments that the committed checkpoint covers.
// A shard's newest segment stays, because it ends the listing from which a log server proves a drain.
func (s *State) trimRows(store raftstore.Transaction, trim *Command) {
	if s.TrimmedCut < trim.Cut && trim.Cut <= s.GetLastTrimmableCut() {
		store.DeleteRange(makeKey(prefixCut, s.TrimmedCut+1), makeKey(prefixCut, trim.Cut+1))
		s.TrimmedCut, s.TrimmedPosition = trim.Cut, trim.Position
	}
	for _, key := range trim.SegmentKeys {
		if s.Committed.CoversSegment(key) && key.ID < s.NewestSegments[key.Shard] {
			store.Delete(makeSegmentKey(key.Shard, key.ID))
		}
	}
	s.TrimmedCheckpoint = s.Committed.Number
	s.writeCheckpointState(store)
}
