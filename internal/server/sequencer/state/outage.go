package state

import (
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// CommandSetOutage replaces State.Outage, if the command has the next version.
const CommandSetOutage CommandKind = 51

// RecordedOutage is the row of the archive's outage.
type RecordedOutage struct {
	checkpoint.Outage
	// CheckpointNumber was that of the committed checkpoint at the last change. Every later checkpoint reaches a node with that change.
	CheckpointNumber uint64
}

// Code implements codec.Value.
func (r *RecordedOutage) Code(c *codec.Coder) {
	r.Outage.Code(c)
	codec.Uint(c, &r.CheckpointNumber)
}

// HoldsTrimming reports whether the archive is damaged or unreadable, so that any node's data may be the last copy.
func (s *State) HoldsTrimming() bool { return s.Damage.HoldsTrimming() || s.Outage.HoldsTrimming() }

// HasOutageUpdate reports whether a node that knows the committed checkpoint may lack the last change of s.Outage.
func (s *State) HasOutageUpdate() bool {
	return s.Outage.Version != 0 && s.Outage.CheckpointNumber == s.Committed.Number
}

// PlanOutage returns the command for the next version of s.Outage.
func (s *State) PlanOutage(isActive, isAccepted bool) *Command {
	next := checkpoint.Outage{Version: s.Outage.Version + 1, IsActive: isActive, IsAccepted: isAccepted}
	return &Command{Kind: CommandSetOutage, Outage: next}
}

func (s *State) setOutage(store raftstore.Transaction, next checkpoint.Outage) *apierror.Error {
	if next.Version != s.Outage.Version+1 {
		return apierror.New(apierror.InvalidArgument, "the outage of the archive has just changed; see `cutlog status`")
	}
	s.Outage = RecordedOutage{next, s.Committed.Number}
	s.writeRow(store, []byte{prefixOutage}, &s.Outage)
	return nil
}
