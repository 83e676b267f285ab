package slotstore

import "slices"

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
	for _, p := range s.partitions {
		currentTables, oldTables := p.tables.splitContent()
		current, old = append(current, currentTables...), append(old, oldTables...)
	}
	s.evictOldest(old, min(budget-min(budget, current.sumSizes()), maxOldContentBytes))
	s.evictOldest(current, budget)
}

func (s *Store) evictOldest(tables tableList, budget uint64) {
	slices.SortFunc(tables, compareNewestFirst)
	var size uint64
	isEvicted := map[*table]bool{}
	for _, table := range slices.Compact(tables) {
		size += table.Size
		isEvicted[table] = size > budget
	}
	for _, p := range s.partitions {
		if evicted := slices.DeleteFunc(slices.Clone(p.tables.tables), func(table *table) bool { return !isEvicted[table] }); len(evicted) > 0 {
			s.editTables(p, nil, evicted.removeFrom)
		}
	}
}
