package sequencing

import (
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// termTable tells whether a protocol.CommitPoint is a prefix of the applied commands.
type termTable struct {
	// commandCounts holds, by term ID, the number of commands at the end of that term so far.
	commandCounts map[uint64]uint64
	progress      protocol.CommitProgress
}

// setTermEnd takes the terms in any order.
func (t *termTable) setTermEnd(end protocol.CommitPoint) {
	t.commandCounts[end.TermID] = end.CommandCount
	switch progress := &t.progress; {
	case end.TermID == progress.Last.TermID:
		progress.Last = end
	case end.CommandCount > progress.Last.CommandCount:
		progress.Last, progress.PreviousTermEnd = end, progress.Last
	case end.CommandCount > progress.PreviousTermEnd.CommandCount:
		progress.PreviousTermEnd = end
	}
}

func (t *termTable) includesPoint(point protocol.CommitPoint) bool {
	return point.CommandCount <= t.commandCounts[point.TermID]
}

// excludesPoint reports whether no further command can make includesPoint true.
func (t *termTable) excludesPoint(point protocol.CommitPoint) bool {
	_, hasBegun := t.commandCounts[point.TermID]
	hasEnded := hasBegun && point.TermID != t.progress.Last.TermID
	return !t.includesPoint(point) && (hasEnded || point.CommandCount <= t.progress.Last.CommandCount)
}

// countCommand advances the commit point. Commands of earlier releases precede the first term ID, and do not count.
// Neither does the record of a loss, so the disks that hold the lost commits still include every point.
func (s *state) countCommand(store raftstore.Transaction, applied *command) {
	point := s.terms.progress.Last
	if applied.kind == commandBeginTerm {
		point.TermID = applied.termID
	}
	if point.TermID != 0 && applied.kind != commandRecordLoss {
		point.CommandCount++
		s.terms.setTermEnd(point)
		s.writeRow(store, makeKey(prefixTerm, point.TermID), (*integerRow)(&point.CommandCount))
	}
}

// setLoss records what a node has seen and the state lacks. An empty description clears the record.
func (s *state) setLoss(store raftstore.Transaction, description string) {
	if s.loss = description; description == "" {
		store.Delete([]byte{prefixLoss})
	} else {
		store.Set([]byte{prefixLoss}, []byte(description))
	}
}
