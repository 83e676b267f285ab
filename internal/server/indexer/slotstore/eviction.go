package slotstore

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// maxOldContentBytes bounds, on a large disk, the content that only old positions need.
const maxOldContentBytes = 64 << 30

// splitContent returns the content tables of the current generation, and those that only old positions need.
func (t *tableSet) splitContent() (current, old tableList) {
	for _, table := range t.tables {
		switch {
		case !table.Kind.isContent():
		case len(current) > 0 && current[len(current)-1].Kind == contentSnapshot:
			old = append(old, table)
		default:
			current = append(current, table)
		}
	}
	return current, old
}

// evictContent removes tables until content takes no more space than it leaves free. Old generations go first.
func (s *Store) evictContent() {
	storedBytes := uint64(s.files.contentBytes.Load())
	budget := (s.files.getFreeBytes() + storedBytes) / 2
	if storedBytes <= min(budget, maxOldContentBytes) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var current, old tableList
	for id := range s.held.All() {
		slotCurrent, slotOld := s.slots[id].tables.splitContent()
		current, old = append(current, slotCurrent...), append(old, slotOld...)
	}
	s.evictOldest(old, min(budget-min(budget, current.sumSizes()), maxOldContentBytes))
	s.evictOldest(current, budget)
}

func (s *Store) evictOldest(tables tableList, budget uint64) {
	slices.SortFunc(tables, compareNewestFirst)
	var size uint64
	var evicted [cluster.SlotCount]tableList
	for _, table := range tables {
		if size += table.Size; size > budget {
			evicted[table.slot] = append(evicted[table.slot], table)
		}
	}
	for id, tables := range evicted {
		if len(tables) > 0 {
			s.editTables(s.slots[id], nil, tables.removeFrom)
		}
	}
}
