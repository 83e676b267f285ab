package slotstore

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// slot is one incarnation of a slot: Create and Import make a new one.
type slot struct {
	id cluster.Slot
	// flushMutex guards frozenHead, through which the frozen memory tables are complete.
	flushMutex sync.Mutex
	frozenHead change.Head

	// Store.mutex guards the remaining fields. tables is nil once the slot is removed.
	tables    *tableSet
	head      change.Head
	flushTime time.Time
}

// tableSet is an immutable list of a slot's tables. Their files exist while it is referenced.
// Every slice is ordered newest first, and only the first memory table of each kind accepts records.
type tableSet struct {
	slot           *slot
	referenceCount int

	memoryRows, memoryContent []*memoryTable
	// tables are complete through flushedHead.
	tables      tableList
	flushedHead change.Head

	// indexTables derives these. layers and contents start with the memory tables; layers have disjoint ranges.
	layers, contents []source
	snapshots        []*table
}

// tableList is ordered newest first.
type tableList []*table

func compareNewestFirst(a, b *table) int {
	return cmp.Or(cmp.Compare(b.Through, a.Through), cmp.Compare(b.Number, a.Number))
}

func (l tableList) sumSizes() (size uint64) {
	for _, table := range l {
		size += table.Size
	}
	return size
}

func (l tableList) removeFrom(set *tableSet) {
	set.tables = slices.DeleteFunc(set.tables, func(table *table) bool { return slices.Contains(l, table) })
}

func (t *tableSet) indexTables() {
	slices.SortFunc(t.tables, compareNewestFirst)
	for index := range t.memoryRows {
		t.layers, t.contents = append(t.layers, t.memoryRows[index]), append(t.contents, t.memoryContent[index])
	}
	for _, table := range t.tables {
		switch table.referenceCount++; table.Kind {
		case rowLayer:
			t.layers = append(t.layers, table)
		case rowSnapshot:
			t.snapshots = append(t.snapshots, table)
		default:
			t.contents = append(t.contents, table)
		}
	}
}

// listLayers returns the layers that may have rows with a position from first to through.
func (t *tableSet) listLayers(first, through uint64) []source {
	start := sort.Search(len(t.layers), func(index int) bool { return t.layers[index].getRange().First <= through })
	end := sort.Search(len(t.layers), func(index int) bool { return t.layers[index].getRange().Through < first })
	return slices.Clip(t.layers[start:max(start, end)])
}

// findState returns the last snapshot through position, if any, and the layers from there to position.
func (t *tableSet) findState(position uint64) (snapshot *table, layers []source) {
	index := sort.Search(len(t.snapshots), func(index int) bool { return t.snapshots[index].Through <= position })
	if index == len(t.snapshots) {
		return nil, t.listLayers(1, position)
	}
	return t.snapshots[index], t.listLayers(t.snapshots[index].Through+1, position)
}

// listStateSources returns the results of findState as one list.
func (t *tableSet) listStateSources(position uint64) []source {
	snapshot, layers := t.findState(position)
	if snapshot != nil {
		return append(layers, snapshot)
	}
	return layers
}

func (s *Store) listSlots() (slots []*slot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range s.held.All() {
		slots = append(slots, s.slots[id])
	}
	return slots
}

// replaceTables removes and adds tables. If slot has been removed, it deletes the added ones.
func (s *Store) replaceTables(slot *slot, removed tableList, added ...*table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.editTables(slot, added, removed.removeFrom)
}

// The caller of the functions below holds s.mutex.

func (s *Store) editTables(slot *slot, added []*table, edit func(*tableSet)) {
	previous := slot.tables
	if previous == nil {
		s.files.scheduleRemoval(added...)
		return
	}
	slot.tables = &tableSet{
		slot: slot, referenceCount: 1, tables: slices.Concat(added, previous.tables), flushedHead: previous.flushedHead,
		memoryRows: previous.memoryRows, memoryContent: previous.memoryContent,
	}
	edit(slot.tables)
	slot.tables.indexTables()
	s.releaseTableSet(previous)
	s.isManifestStale = true
}

func (s *Store) installSlot(id cluster.Slot, head change.Head, tables []*table) {
	s.removeSlot(id)
	s.slots[id] = &slot{id: id, tables: &tableSet{referenceCount: 1, flushedHead: head}, head: head, flushTime: time.Now()}
	s.editTables(s.slots[id], tables, s.addMemoryTables)
	s.held.Add(id)
}

func (s *Store) addMemoryTables(set *tableSet) {
	set.memoryRows = append([]*memoryTable{newMemoryTable(set.slot.head.Position+1, &s.memoryTableBytes)}, set.memoryRows...)
	set.memoryContent = append([]*memoryTable{newMemoryTable(1, &s.memoryTableBytes)}, set.memoryContent...)
}

func (s *Store) markDamaged(id cluster.Slot) {
	s.damaged.Add(id)
	s.isManifestStale = true
}

func (s *Store) removeSlot(id cluster.Slot) {
	slot := s.slots[id]
	if slot == nil {
		return
	}
	for _, table := range slices.Concat(slot.tables.memoryRows, slot.tables.memoryContent) {
		table.releaseBudget()
	}
	s.releaseTableSet(slot.tables)
	s.slots[id], slot.tables, s.isManifestStale = nil, nil, true
	s.held.Remove(id)
	s.damaged.Remove(id)
}

func (s *Store) releaseTableSet(set *tableSet) {
	if set.referenceCount--; set.referenceCount == 0 {
		s.releaseTables(set.tables)
	}
}

func (s *Store) releaseTables(tables []*table) {
	for _, table := range tables {
		if table.referenceCount--; table.referenceCount == 0 {
			s.files.scheduleRemoval(table)
		}
	}
}
