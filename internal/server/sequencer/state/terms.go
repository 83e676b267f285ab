package state

import (
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// TermTable tells whether a protocol.CommitPoint is a prefix of the applied commands.
type TermTable struct {
	// commandCounts holds, by term ID, the number of commands at the end of that term so far.
	commandCounts map[uint64]uint64
	Progress      protocol.CommitProgress
}

// setTermEnd takes the terms in any order.
func (t *TermTable) setTermEnd(end protocol.CommitPoint) {
	t.commandCounts[end.TermID] = end.CommandCount
	switch progress := &t.Progress; {
	case end.TermID == progress.Last.TermID:
		progress.Last = end
	case end.CommandCount > progress.Last.CommandCount:
		progress.Last, progress.PreviousTermEnd = end, progress.Last
	case end.CommandCount > progress.PreviousTermEnd.CommandCount:
		progress.PreviousTermEnd = end
	}
}

// IncludesPoint reports whether point is a prefix of the applied commands.
func (t *TermTable) IncludesPoint(point protocol.CommitPoint) bool {
	return point.CommandCount <= t.commandCounts[point.TermID]
}

// ExcludesPoint reports whether no further command can make IncludesPoint true.
func (t *TermTable) ExcludesPoint(point protocol.CommitPoint) bool {
	_, hasBegun := t.commandCounts[point.TermID]
	hasEnded := hasBegun && point.TermID != t.Progress.Last.TermID
	return !t.IncludesPoint(point) && (hasEnded || point.CommandCount <= t.Progress.Last.CommandCount)
}

// countCommand advances the commit point. Commands of earlier releases precede the first term ID, and do not count.
// Neither does the record of a loss, so the disks that hold the lost commits still include every point.
func (s *State) countCommand(store raftstore.Transaction, applied *Command) {
	point := s.Terms.Progress.Last
	if applied.Kind == CommandBeginTerm {
		point.TermID = applied.TermID
	}
	if point.TermID != 0 && applied.Kind != CommandRecordLoss {
		point.CommandCount++
		s.Terms.setTermEnd(point)
		s.writeRow(store, makeKey(prefixTerm, point.TermID), (*integerRow)(&point.CommandCount))
	}
}

// setLoss records what a node has seen and the state lacks. An empty description clears the record.
func (s *State) setLoss(store raftstore.Transaction, description string) {
	if s.Loss = description; description == "" {
		store.Delete([]byte{prefixLoss})
	} else {
		store.Set([]byte{prefixLoss}, []byte(description))
	}
}
