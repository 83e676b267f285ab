package sim

import (
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// compareSlot returns the first difference between the model and a slot's files and receipts at position.
func (o *observer) compareSlot(slot cluster.Slot, stored *storedSlot, position uint64) error {
	for _, path := range o.simulation.scenario.paths {
		if cluster.GetPathSlot(path) != slot {
			continue
		}
		if actual, expected := stored.findEntry(path, position), o.model.Trees[position][path]; actual != expected {
			return fmt.Errorf("%s at position %d has version %d, expected %d (%+v, %+v)",
				path, position, actual.Version, expected.Version, actual, expected)
		}
	}
	var actual, expected []protocol.StoredReceipt
	for index := range stored.rows {
		if row := &stored.rows[index]; row.Kind == protocol.ReceiptRow && row.Position <= position {
			actual = append(actual, protocol.StoredReceipt{Position: row.Position, Status: row.Status})
		}
	}
	for index := range position {
		if published := &o.model.History[index]; cluster.GetAgentSlot(published.Agent) == slot {
			expected = append(expected, protocol.StoredReceipt{Position: published.Position, Status: published.Status})
		}
	}
	if !slices.Equal(actual, expected) {
		return fmt.Errorf("slot %d at position %d has the receipts %v, expected %v", slot, position, actual, expected)
	}
	return nil
}

// checkHandovers requires that a node takes over from another in next only if it has reached the head as of the previous
// view. It may have lost that since, because a disk can fail between a proof and the commit.
func (o *observer) checkHandovers(previous, next *cluster.View) {
	s, position := o.simulation, o.viewPosition
	o.viewPosition, o.slotMaps = o.getHead(), append(o.slotMaps, next)
	if len(previous.Groups) == 0 {
		return
	}
	checkHandover := func(duty string, before, after []cluster.NodeID, getMaxPosition func(*process) uint64) {
		isCurrent := func(id cluster.NodeID) bool { return getMaxPosition(s.getNode(id)) >= position }
		hasLeft := func(id cluster.NodeID) bool { return !slices.Contains(after, id) }
		if slices.ContainsFunc(before, hasLeft) && !slices.ContainsFunc(after, isCurrent) {
			s.fail("view %d hands %s from the nodes %v to %v, of which none has reached position %d", next.Version, duty, before, after, position)
		}
	}
	checkHandover("resolving", previous.ListResolvers(), next.ListResolvers(), func(p *process) uint64 { return p.maxResolvedPosition })
	for slot := range cluster.AllSlots.All() {
		before, after := previous.GetSlotOwner(slot).Members, next.GetSlotOwner(slot).Members
		checkHandover("a slot", before, after, func(p *process) uint64 { return p.maxSlotPositions[slot] })
		for _, id := range after {
			if p := s.getNode(id); !slices.Contains(before, id) && !previous.IsDraining(id) && p.maxSlotPositions[slot] < position {
				s.fail("view %d lets %s serve slot %d, in which it has not reached position %d", next.Version, p.name, slot, position)
			}
		}
	}
}

// checkSlots requires that all moves have ended with equal shares, and that each indexer holds exactly its group's slots.
func (s *simulation) checkSlots() error {
	view, head := s.newestView, s.observer.getHead()
	indexers := view.ListActiveNodes(cluster.Indexer)
	hasZones := view.CountZones() >= cluster.MinZoneCount        // a pair then needs two of them
	groupCount := max(min(len(indexers)/2, 16), len(indexers)/3) // up to 16 pairs, then groups of three
	for _, id := range indexers {
		group, _ := view.FindGroupOf(id)
		if len(view.Groups) != groupCount && !hasZones || group.IsAcquiring() || group.Slots.Len() < cluster.SlotCount/len(view.Groups) {
			return fmt.Errorf("the groups of %d indexers are %+v", len(indexers), view.Groups)
		}
		m, isRunning := s.getNode(id).machine.(*indexerMachine)
		if !isRunning || m.GetReadableSlots(0) != group.Slots || m.GetReadableSlots(head) != group.Slots {
			return fmt.Errorf("%s does not hold exactly its group's slots at position %d", s.getNode(id).name, head)
		}
		for slot := range group.Slots.All() {
			if err := s.observer.compareSlot(slot, &m.storage.slots[slot], head); err != nil {
				s.fail("%s: %v", m.process.name, err)
			}
		}
	}
	return nil
}
