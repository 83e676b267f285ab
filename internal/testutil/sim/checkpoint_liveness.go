package sim

import (
	"errors"
	"fmt"
	"math"
	"time"
)

// checkpointTimeout is the promised bound on the age of a save without a backup.
const checkpointTimeout = time.Minute

// exceedsDiskBudget models the disk of an indexer or resolver, which holds positionBudget positions beyond its checkpoint.
func (p *process) exceedsDiskBudget(position uint64) bool {
	budget := p.simulation.scenario.archive.positionBudget
	return budget != 0 && position >= p.checkpoint.Head.Position+budget
}

func (m *indexerMachine) isDiskFull() bool {
	return m.process.simulation.scenario.archive.positionBudget != 0 && m.process.exceedsDiskBudget(m.getSlotPosition())
}

// getSlotPosition returns cluster.Health.SlotPosition.
func (m *indexerMachine) getSlotPosition() uint64 {
	group, _ := m.process.views.Get().FindGroupOf(m.process.address.GetNode())
	if group.Slots.IsEmpty() || m.process.simulation.scenario.archive.url == "" {
		return 0
	}
	position := uint64(math.MaxUint64)
	for slot := range group.Slots.All() {
		position = min(position, m.storage.slots[slot].head.Position)
	}
	return position
}

// requireCheckpoint waits for a checkpoint of the positions that are published now.
func (s *simulation) requireCheckpoint(condition string) {
	if s.scenario.archive.url == "" {
		return
	}
	head := s.observer.getHead()
	s.waitUntil("a checkpoint "+condition, checkpointTimeout, func() error {
		if position := s.checkpoints.marked.Head.Position; position < head {
			return errors.Join(fmt.Errorf("the last marker is at position %d of %d", position, head), s.checkProblems())
		}
		return nil
	})
}

// refuseDeletions ends a run with an archive that deletes nothing, as under an object lock.
func (s *simulation) refuseDeletions() {
	s.archive.refusesDeletions = true
	for range 3 {
		s.saveAsEveryCaller()
		s.waitUntil("saves without deletions", failoverTimeout, s.checkSaves)
		s.requireCheckpoint("without deletions")
	}
}
