package state

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// ApplyResult has the effects of a command that the controllers must learn of.
type ApplyResult struct {
	// Cut is the cut that it made, or nil.
	Cut *protocol.Cut
	// Closed is the segment that it closed, or nil.
	Closed *Segment
	// Refusal is the result of an operator's request.
	Refusal error
}

// unarchivedCommands change nothing that needs a checkpoint.
var unarchivedCommands = []CommandKind{
	CommandBeginTerm, CommandPrepareCheckpoint, CommandCommitCheckpoint, CommandTrim, CommandRecordAge, CommandRecordPurges,
}

// Apply is the only way to change s. After an error the sequencer must stop.
func (s *State) Apply(store raftstore.Transaction, applied *Command) (result ApplyResult, err error) {
	s.raiseFormatVersion(store)
	s.countCommand(store, applied)
	if !slices.Contains(unarchivedCommands, applied.Kind) {
		s.recordChange(store)
	}
	if applied.Kind == CommandAcquire || applied.Kind == CommandOpen {
		if err := s.loadLog(store, applied.Agent, applied.Lookup); err != nil {
			return result, err
		}
		if s.refuseIfSuspended(store, applied) {
			return result, nil
		}
	}
	switch applied.Kind {
	case CommandCut:
		result.Cut = s.applyCut(store, applied.Tails)
	case CommandAcquire:
		s.acquireLog(store, applied)
	case CommandOpen:
		result.Closed = s.openSegment(store, applied)
	case CommandRelease:
		result.Closed = s.releaseSegment(store, applied)
	case CommandEvictLogs:
		s.evictLogs(store, applied.Agents)
	case CommandFreeze:
		s.freezeSegment(store, applied.Segment)
	case CommandMarkLost:
		s.markSegmentLost(store, applied.Segment)
	case CommandClose:
		result.Closed = s.closeSegment(store, applied.Segment, applied.getEnd())
	case CommandRecordLoss:
		s.setLoss(store, applied.Loss)
	case CommandRestore:
		err = s.applyRestore(store, applied)
	case CommandSetView, CommandPutTag, CommandDeleteTag, CommandAcceptDamage, CommandSetOutage, CommandAddRule:
		result.Refusal = s.applyRequest(store, applied)
	case CommandBeginAttempt:
		s.beginAttempt(store)
	case CommandBeginPartialAttempt:
		s.beginPartialAttempt(store, applied.Coverage)
	case CommandPrepareCheckpoint:
		s.prepareCheckpoint(store, *applied.Checkpoint, applied.RestorePoints)
	case CommandCommitCheckpoint:
		s.commitCheckpoint(store, *applied.Checkpoint)
	case CommandRecordDamage:
		s.Damage = applied.Damage
		s.writeCheckpointState(store)
	case CommandRecordPurges:
		s.setFinishedPurges(store, applied.Purges)
	case CommandTrim:
		s.trimRows(store, applied)
	case CommandRecordAge:
		s.Ages = s.Ages.advance(applied.ElapsedMilliseconds, applied.Position, s.View.Retention.Oldest)
		s.writeRow(store, []byte{prefixAges}, &s.Ages)
	}
	return result, err
}
