package slotstore

import (
	"bytes"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// Estimates of the memory around a name and a value.
const (
	nameOverheadBytes    = 64
	versionOverheadBytes = 56
)

// A memory table takes ownership of a value above maxCopiedBytes, because copying it would block the readers.
const maxCopiedBytes = 256 << 10

// byteHeap stores byte strings that never move, and are named without pointers.
type byteHeap struct {
	chunks [][]byte
	free   byteSpan
}

type byteSpan struct{ chunk, offset, length uint32 }

func (h *byteHeap) getBytes(span byteSpan) []byte {
	return h.chunks[span.chunk][span.offset:][:span.length:span.length]
}

func (h *byteHeap) addBytes(data []byte) byteSpan {
	const maxChunkBytes = 128 << 10
	length := uint32(len(data))
	if length > maxChunkBytes/8 {
		if length <= maxCopiedBytes {
			data = bytes.Clone(data)
		}
		h.chunks = append(h.chunks, data)
		return byteSpan{uint32(len(h.chunks) - 1), 0, length}
	}
	if length > h.free.length {
		h.free = byteSpan{uint32(len(h.chunks)), 0, min(2*(h.free.offset+length), maxChunkBytes)}
		h.chunks = append(h.chunks, make([]byte, h.free.length))
	}
	span := byteSpan{h.free.chunk, h.free.offset, length}
	h.free.offset, h.free.length = h.free.offset+length, h.free.length-length
	copy(h.getBytes(span), data)
	return span
}

// memoryTable finds names by a hash table. It sorts them only for a cursor, so an insertion compares no keys.
// It has no pointer for each record, because marking those made collections long (journal/slot-store.md).
type memoryTable struct {
	slots      cluster.SlotSet
	first      uint64
	byteCount  atomic.Int64
	totalBytes *atomic.Int64

	// sortMutex precedes mutex. sorted has the first indexes of lists, in the order of their names. It is replaced, never modified.
	sortMutex sync.Mutex
	sorted    []uint32

	mutex sync.Mutex
	// buckets is a hash table of lists with linear probing. It is at most half full, and its length is a power of two.
	// A lookup misses the processor's cache once here, and four times in a map.
	buckets  []nameBucket
	lists    []versionList
	versions []version
	heap     byteHeap
	isFrozen bool
	// lastChildren has each directory with a name below it, by directoryScope.hash. The value is like versionList.previousSibling.
	lastChildren map[uint64]uint32
	// writes has the rows of fileSpace, by the chunk of their position.
	writes map[uint64][]indexedWrite
}

// nameBucket is empty, or has the hash of a name and 1 more than the index of its list.
type nameBucket struct{ hash, listNumber uint32 }

type indexedWrite struct {
	position  uint64
	listIndex uint32
}

var nameSeed = maphash.MakeSeed()

// versionList locates the records of one name in memoryTable.versions, by ascending position. name is immutable.
type versionList struct {
	name                   byteSpan
	start, count, capacity uint32
	// previousSibling is 0, or 1 more than the index of the previous list of the same directory and space.
	previousSibling uint32
}

type version struct {
	position uint64
	value    byteSpan
}

// countThrough returns the number of versions through position.
func countThrough(versions []version, position uint64) int {
	if count := len(versions); count == 0 || versions[count-1].position <= position {
		return count
	}
	return sort.Search(len(versions), func(index int) bool { return versions[index].position > position })
}

// newMemoryTable returns a table of slots for positions from first on, which adds its size to totalBytes.
func newMemoryTable(slots cluster.SlotSet, first uint64, totalBytes *atomic.Int64) *memoryTable {
	return &memoryTable{
		slots: slots, first: first, totalBytes: totalBytes, buckets: make([]nameBucket, 1),
		lastChildren: map[uint64]uint32{}, writes: map[uint64][]indexedWrite{},
	}
}

// findBucket returns the bucket of name, or else an empty one for it, and the hash of name.
func (m *memoryTable) findBucket(name []byte) (_ *nameBucket, hash uint32) {
	hash = uint32(maphash.Bytes(nameSeed, name))
	for index, mask := hash, uint32(len(m.buckets)-1); ; index++ {
		bucket := &m.buckets[index&mask]
		if bucket.listNumber == 0 || bucket.hash == hash && bytes.Equal(m.heap.getBytes(m.lists[bucket.listNumber-1].name), name) {
			return bucket, hash
		}
	}
}

// reserveBucket makes room for another name.
func (m *memoryTable) reserveBucket() {
	if 2*(len(m.lists)+1) <= len(m.buckets) {
		return
	}
	previous := m.buckets
	m.buckets = make([]nameBucket, 2*len(previous))
	mask := uint32(len(m.buckets) - 1)
	for _, bucket := range previous {
		if bucket.listNumber == 0 {
			continue
		}
		index := bucket.hash & mask
		for m.buckets[index].listNumber != 0 {
			index = (index + 1) & mask
		}
		m.buckets[index] = bucket
	}
}

func (m *memoryTable) getVersions(list *versionList) []version {
	return m.versions[list.start:][:list.count:list.capacity]
}

func (m *memoryTable) insertVersion(list *versionList, index int, added version) {
	if previous := m.getVersions(list); list.count == list.capacity {
		list.start, list.capacity = uint32(len(m.versions)), max(2*list.capacity, 1)
		m.versions = append(m.versions, make([]version, list.capacity)...)
		copy(m.getVersions(list), previous)
	}
	list.count = uint32(len(slices.Insert(m.getVersions(list), index, added)))
}

// insert copies a record. It replaces one with the same name and position, except that a delta replaces nothing.
func (m *memoryTable) insert(name []byte, position uint64, value []byte) (isNew, isFrozen bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isFrozen {
		return false, true
	}
	byteCount := len(value) + versionOverheadBytes
	m.reserveBucket()
	bucket, hash := m.findBucket(name)
	if bucket.listNumber == 0 {
		m.lists = append(m.lists, versionList{name: m.heap.addBytes(name)})
		*bucket = nameBucket{hash, uint32(len(m.lists))}
		if byteCount += len(name) + nameOverheadBytes; isTreeName(name) {
			m.linkToDirectory(name)
		}
	}
	list := &m.lists[bucket.listNumber-1]
	versions := m.getVersions(list)
	count := countThrough(versions, position)
	switch isNew = count == 0 || versions[count-1].position != position; {
	case isNew:
		m.insertVersion(list, count, version{position, m.heap.addBytes(value)})
		if chunk := position >> memoryChunkBits; name[0] == fileSpace {
			m.writes[chunk] = append(m.writes[chunk], indexedWrite{position, bucket.listNumber - 1})
		}
	case name[0] == contentSpace && isDeltaValue(value):
		return false, false
	default:
		versions[count-1].value = m.heap.addBytes(value)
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

func (m *memoryTable) getSlots() *cluster.SlotSet { return &m.slots }

// listRecords yields the records of slots, in order.
func (m *memoryTable) listRecords(slots *cluster.SlotSet) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		cursor := openSlotCursor(nil, m, slots)
		for found := cursor.seek([]byte{0}, 0); found != nil && yield(found); {
			found = cursor.next()
		}
	}
}

// copyRecords inserts the records of m's slots that original has.
func (m *memoryTable) copyRecords(original *memoryTable) {
	for found := range original.listRecords(&m.slots) {
		m.insert(found.name, found.position, found.value)
	}
}

func (m *memoryTable) findVersion(list *versionList, position uint64) record {
	versions := m.getVersions(list)
	count := countThrough(versions, position)
	if count == 0 {
		return record{}
	}
	return record{m.heap.getBytes(list.name), versions[count-1].position, m.heap.getBytes(versions[count-1].value)}
}

func (m *memoryTable) findRecord(_ *query, name []byte, position uint64) record {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if bucket, _ := m.findBucket(name); bucket.listNumber != 0 {
		return m.findVersion(&m.lists[bucket.listNumber-1], position)
	}
	return record{}
}

func (m *memoryTable) mayContain(q *query, name []byte) bool {
	return m.findRecord(q, name, math.MaxUint64).position != 0
}

func (m *memoryTable) openCursor(*query) cursor {
	m.sortMutex.Lock()
	defer m.sortMutex.Unlock()
	m.mutex.Lock()
	c := &memoryCursor{table: m, heap: m.heap, lists: m.lists, sorted: m.sorted}
	m.mutex.Unlock()
	if len(c.sorted) < len(c.lists) {
		c.sortNewLists()
		m.sorted = c.sorted
	}
	return c
}

// memoryCursor sees at least the records that its table had when it was opened.
type memoryCursor struct {
	table *memoryTable
	// heap and lists give the names without the table's mutex.
	heap    byteHeap
	lists   []versionList
	sorted  []uint32
	index   int
	current record
}

func (c *memoryCursor) getName(listIndex uint32) []byte {
	return c.heap.getBytes(c.lists[listIndex].name)
}

func (c *memoryCursor) compareName(listIndex uint32, name []byte) int {
	return bytes.Compare(c.getName(listIndex), name)
}

func (c *memoryCursor) sortNewLists() {
	added := make([]uint32, len(c.lists)-len(c.sorted))
	for index := range added {
		added[index] = uint32(len(c.sorted) + index)
	}
	slices.SortFunc(added, func(a, b uint32) int { return c.compareName(a, c.getName(b)) })
	merged, remaining := make([]uint32, 0, len(c.lists)), c.sorted
	for _, listIndex := range added {
		count, _ := slices.BinarySearchFunc(remaining, c.getName(listIndex), c.compareName)
		merged, remaining = append(append(merged, remaining[:count]...), listIndex), remaining[count:]
	}
	c.sorted = append(merged, remaining...)
}

func (c *memoryCursor) seek(name []byte, position uint64) *record {
	if !bytes.Equal(name, c.current.name) {
		var isFound bool
		if c.index, isFound = slices.BinarySearchFunc(c.sorted, name, c.compareName); !isFound {
			position = math.MaxUint64
		}
	}
	return c.moveTo(position)
}

func (c *memoryCursor) next() *record { return c.moveTo(c.current.position - 1) }

func (c *memoryCursor) moveTo(position uint64) *record {
	m := c.table
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for c.current = (record{}); c.index < len(c.sorted); c.index, position = c.index+1, math.MaxUint64 {
		if c.current = m.findVersion(&m.lists[c.sorted[c.index]], position); c.current.position != 0 {
			return &c.current
		}
	}
	return nil
}

func (c *memoryCursor) close() {}
