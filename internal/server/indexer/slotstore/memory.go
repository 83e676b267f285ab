package slotstore

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Estimates of the memory around a name and a value.
const (
	nameOverheadBytes    = 112
	versionOverheadBytes = 48
)

// memoryTable finds names by a hash table. It sorts them only for a cursor, so an insertion compares no keys.
type memoryTable struct {
	first      uint64
	byteCount  atomic.Int64
	totalBytes *atomic.Int64

	// sortMutex precedes mutex. sorted is replaced, never modified.
	sortMutex sync.Mutex
	sorted    []*versionList

	// mutex also guards the versions of every list.
	mutex    sync.Mutex
	lists    map[string]*versionList
	unsorted []*versionList
	arena    arena
	isFrozen bool
}

// versionList holds the records of one name, by ascending position.
type versionList struct {
	name     []byte
	versions []version
}

type version struct {
	position uint64
	value    []byte
}

// countThrough returns the number of versions through position.
func (l *versionList) countThrough(position uint64) int {
	if count := len(l.versions); count == 0 || l.versions[count-1].position <= position {
		return count
	}
	return sort.Search(len(l.versions), func(index int) bool { return l.versions[index].position > position })
}

func (l *versionList) findRecord(position uint64) record {
	count := l.countThrough(position)
	if count == 0 {
		return record{}
	}
	return record{l.name, l.versions[count-1].position, l.versions[count-1].value}
}

// arena copies short byte strings into shared allocations.
type arena []byte

func (a *arena) clone(data []byte) []byte {
	const maxChunkBytes = 32 << 10
	if len(data) > maxChunkBytes/16 {
		return codec.AppendInChunks(nil, data)
	}
	if cap(*a)-len(*a) < len(data) {
		*a = make([]byte, 0, min(2*(cap(*a)+len(data)), maxChunkBytes))
	}
	*a = append(*a, data...)
	return slices.Clip((*a)[len(*a)-len(data):])
}

// newMemoryTable returns a table for positions from first on, which adds its size to totalBytes.
func newMemoryTable(first uint64, totalBytes *atomic.Int64) *memoryTable {
	return &memoryTable{first: first, totalBytes: totalBytes, lists: map[string]*versionList{}}
}

// insert copies a record. It replaces one with the same name and position, except that a delta replaces nothing.
func (m *memoryTable) insert(name []byte, position uint64, value []byte) (isNew, isFrozen bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isFrozen {
		return false, true
	}
	byteCount := len(value) + versionOverheadBytes
	list := m.lists[string(name)]
	if list == nil {
		list = &versionList{name: m.arena.clone(name)}
		m.lists[unsafe.String(&list.name[0], len(name))], m.unsorted = list, append(m.unsorted, list)
		byteCount += len(name) + nameOverheadBytes
	}
	count := list.countThrough(position)
	switch isNew = count == 0 || list.versions[count-1].position != position; {
	case isNew:
		list.versions = slices.Insert(list.versions, count, version{position, m.arena.clone(value)})
	case name[0] == contentSpace && isDeltaValue(value):
		return false, false
	default:
		list.versions[count-1].value = m.arena.clone(value)
	}
	m.byteCount.Add(int64(byteCount))
	m.totalBytes.Add(int64(byteCount))
	return isNew, false
}

func (m *memoryTable) freeze() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isFrozen = true
}

// releaseBudget is called once, when m leaves its slot. Queries in progress still read it.
func (m *memoryTable) releaseBudget() {
	m.freeze()
	m.totalBytes.Add(-m.byteCount.Load())
}

func (m *memoryTable) getRange() positionRange { return positionRange{m.first, math.MaxUint64} }

func (m *memoryTable) findRecord(_ *query, name []byte, position uint64) record {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if list := m.lists[string(name)]; list != nil {
		return list.findRecord(position)
	}
	return record{}
}

func (m *memoryTable) mayContain(q *query, name []byte) bool {
	return m.findRecord(q, name, math.MaxUint64).position != 0
}

func findList(lists []*versionList, name []byte) (int, bool) {
	return slices.BinarySearchFunc(lists, name, func(list *versionList, name []byte) int { return bytes.Compare(list.name, name) })
}

func (m *memoryTable) openCursor(*query) cursor {
	m.sortMutex.Lock()
	defer m.sortMutex.Unlock()
	m.mutex.Lock()
	added := m.unsorted
	m.unsorted = nil
	m.mutex.Unlock()
	if len(added) > 0 {
		slices.SortFunc(added, func(a, b *versionList) int { return bytes.Compare(a.name, b.name) })
		merged, remaining := make([]*versionList, 0, len(m.sorted)+len(added)), m.sorted
		for _, list := range added {
			count, _ := findList(remaining, list.name)
			merged, remaining = append(append(merged, remaining[:count]...), list), remaining[count:]
		}
		m.sorted = append(merged, remaining...)
	}
	return &memoryCursor{table: m, lists: m.sorted}
}

// memoryCursor sees at least the records that its table had when it was opened.
type memoryCursor struct {
	table   *memoryTable
	lists   []*versionList
	index   int
	current record
}

func (c *memoryCursor) seek(name []byte, position uint64) *record {
	if !bytes.Equal(name, c.current.name) {
		var isFound bool
		if c.index, isFound = findList(c.lists, name); !isFound {
			position = math.MaxUint64
		}
	}
	return c.moveTo(position)
}

func (c *memoryCursor) next() *record { return c.moveTo(c.current.position - 1) }

func (c *memoryCursor) moveTo(position uint64) *record {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	for c.current = (record{}); c.index < len(c.lists); c.index, position = c.index+1, math.MaxUint64 {
		if c.current = c.lists[c.index].findRecord(position); c.current.position != 0 {
			return &c.current
		}
	}
	return nil
}

func (c *memoryCursor) close() {}
