package slotstore

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// memoryChunkBits of a position do not select its chunk of memoryTable.writes.
	memoryChunkBits = 9
	// Each page of a scan collects and sorts its subset again. Beyond these limits, it uses the order of the whole table.
	maxSubsetChildCount, maxSubsetWriteCount, maxSubsetPositionCount = 128, 2048, 8192
)

// memorySubset has the records of some names of its table.
type memorySubset struct {
	*memoryTable
	listIndexes []uint32
}

func (s *memorySubset) openCursor(*query) cursor {
	s.mutex.Lock()
	c := &memoryCursor{table: s.memoryTable, heap: s.heap, lists: s.lists}
	s.mutex.Unlock()
	slices.SortFunc(s.listIndexes, func(a, b uint32) int { return c.compareName(a, c.getName(b)) })
	c.sorted = slices.Compact(s.listIndexes)
	return c
}

// linkToDirectory adds the last list, which has name, to its parent's children. It needs the mutex.
func (m *memoryTable) linkToDirectory(name []byte) {
	prefix := getDirectoryPrefix(name)
	hash := xxhash.Sum64(prefix)
	sibling, isKnown := m.lastChildren[hash]
	m.lists[len(m.lists)-1].previousSibling, m.lastChildren[hash] = sibling, uint32(len(m.lists))
	for !isKnown && len(prefix) > 1 {
		prefix = getParentPrefix(prefix)
		hash = xxhash.Sum64(prefix)
		if _, isKnown = m.lastChildren[hash]; !isKnown {
			m.lastChildren[hash] = 0
		}
	}
}

// selectDirectory is query.selectDirectory.
func (m *memoryTable) selectDirectory(scope directoryScope) source {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	child, hasDescendants := m.lastChildren[scope.hash]
	switch {
	case !hasDescendants || scope.onlyChildren && child == 0:
		return nil
	case !scope.onlyChildren:
		return m
	}
	subset := &memorySubset{memoryTable: m}
	for ; child != 0; child = m.lists[child-1].previousSibling {
		if subset.listIndexes = append(subset.listIndexes, child-1); len(subset.listIndexes) > maxSubsetChildCount {
			return m
		}
	}
	return subset
}

// selectWrites returns a source that has at least the writes of m in positions that target needs.
func (m *memoryTable) selectWrites(target *scan, positions positionRange) source {
	if positions.First = max(positions.First, m.first); positions.getLength() > maxSubsetPositionCount {
		return m
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	subset, writeCount := &memorySubset{memoryTable: m}, 0
	for chunk := positions.First >> memoryChunkBits; chunk <= positions.Through>>memoryChunkBits; chunk++ {
		for _, write := range m.writes[chunk] {
			if !positions.contains(write.position) {
				continue
			} else if writeCount++; writeCount > maxSubsetWriteCount {
				return m
			}
			name := m.heap.getBytes(m.lists[write.listIndex].name)
			if bytes.HasPrefix(name, target.prefix) && bytes.Compare(name, target.start) > 0 {
				subset.listIndexes = append(subset.listIndexes, write.listIndex)
			}
		}
	}
	return subset
}
