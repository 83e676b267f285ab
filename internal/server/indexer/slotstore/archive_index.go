package slotstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// An index of rows lets a search for a name skip the archived layers that lack it. It covers an aligned range of positions, which it
// divides into limits.indexFanout parts. For each name and part with rows, it has a record with their last position, whose value is
// indexMarker and their first position. So the indexes of a slot form a tree, and stay valid when layers are merged, split or moved.

// indexMarker is the kind of no row.
const indexMarker = 0

// getRecordRange returns the positions that a record of an index or of a layer stands for.
func getRecordRange(found *record) positionRange {
	if found.value[0] != indexMarker {
		return positionRange{found.position, found.position}
	}
	first, _ := binary.Uvarint(found.value[1:])
	return positionRange{first, found.position}
}

// listCoveringTables yields the widest indexes below maxLength positions that a slot has in positions, and the layers between them.
func (q *query) listCoveringTables(id cluster.Slot, positions positionRange, maxLength uint64, oldestFirst bool) iter.Seq[*table] {
	return func(yield func(*table) bool) {
		for rest := positions; !rest.isEmpty(); {
			var index *table
			for candidate := range q.listArchivedTables(rowIndex, id, rest, oldestFirst) {
				if candidate.getLength() < maxLength {
					index = candidate
					break
				}
			}
			gap := rest
			if index != nil && oldestFirst {
				gap.Through, rest.First = index.First-1, index.Through+1
			} else if index != nil {
				gap.First, rest.Through = index.Through+1, index.First-1
			}
			if !gap.isEmpty() {
				for layer := range q.listArchivedTables(rowLayer, id, gap, oldestFirst) {
					if !yield(layer) {
						return
					}
				}
			}
			if index == nil || !yield(index) {
				return
			}
		}
	}
}

// layerSearch descends the indexes of one slot.
type layerSearch struct {
	*query
	names       [][]byte
	positions   positionRange
	oldestFirst bool
	yield       func(source) bool
	// lastLayer may have positions of several indexes, and is yielded once.
	lastLayer *table
}

// searchArchivedLayers yields, in order, the archived layers in positions that may have one of names, which have the same key.
func (q *query) searchArchivedLayers(names [][]byte, positions positionRange, oldestFirst bool) iter.Seq[source] {
	return func(yield func(source) bool) {
		search := layerSearch{query: q, names: names, positions: positions, oldestFirst: oldestFirst, yield: yield}
		search.visitRanges([]positionRange{positions}, math.MaxUint64)
	}
}

// visitRanges reports whether the search continues. It opens the tables in growing batches, because the first often suffice.
func (s *layerSearch) visitRanges(ranges []positionRange, maxLength uint64) bool {
	const batchFactor = 4
	var batch []source
	batchLength := batchFactor
	for _, positions := range ranges {
		for covering := range s.listCoveringTables(cluster.GetKeySlot(s.names[0][1:]), positions, maxLength, s.oldestFirst) {
			if len(batch) == 0 || batch[len(batch)-1] != covering {
				batch = append(batch, covering)
			}
			if len(batch) == batchLength {
				if !s.visitTables(batch) {
					return false
				}
				batch, batchLength = nil, min(batchFactor*batchLength, maxPrefetchCount)
			}
		}
	}
	return s.visitTables(batch)
}

func (s *layerSearch) visitTables(batch []source) bool {
	s.prefetchNames(batch, s.names)
	for _, source := range batch {
		visited := getTable(source)
		if !slices.ContainsFunc(s.names, func(name []byte) bool { return visited.mayContain(s.query, name) }) || visited == s.lastLayer {
			continue
		}
		if visited.Kind == rowLayer {
			if s.lastLayer = visited; !s.yield(visited) {
				return false
			}
		} else if !s.visitRanges(s.readRanges(visited), visited.getLength()) {
			return false
		}
	}
	return s.checkContext()
}

// readRanges returns disjoint ranges, in the order of the search, that have all rows of the names in index.
func (s *layerSearch) readRanges(index *table) (merged []positionRange) {
	var ranges []positionRange
	for _, name := range s.names {
		for found := range s.listVersions(index, name, index.Through) {
			if positions := getRecordRange(found).intersect(s.positions); !positions.isEmpty() {
				ranges = append(ranges, positions)
			}
		}
	}
	slices.SortFunc(ranges, func(a, b positionRange) int { return cmp.Compare(a.First, b.First) })
	for _, positions := range ranges {
		if last := len(merged) - 1; last >= 0 && positions.First <= merged[last].Through {
			merged[last].Through = max(merged[last].Through, positions.Through)
		} else {
			merged = append(merged, positions)
		}
	}
	if !s.oldestFirst {
		slices.Reverse(merged)
	}
	return merged
}

// uploadIndexes writes the next index of each of slots, if the previous checkpoint has its positions.
func (j *archiveJob) uploadIndexes(slots cluster.SlotSet) error {
	c := j.openArchived(slots)
	defer c.close()
	slotsByRange := map[positionRange]cluster.SlotSet{}
	for id := range slots.All() {
		if positions := j.selectIndexRange(c.query, id); positions.Through <= c.position {
			slotsByRange[positions] = cluster.NewSlotSet(id).Union(slotsByRange[positions])
		}
	}
	for positions, sharing := range slotsByRange {
		if c.err == nil {
			c.err = j.uploadIndex(sharing, positions)
		}
	}
	return c.err
}

// selectIndexRange returns the parent of the slot's last index if that is its last child, and otherwise the next narrowest range.
// No index has an expired position.
func (j *archiveJob) selectIndexRange(q *query, id cluster.Slot) positionRange {
	length, expired := j.store.limits.indexPositionCount, j.Retention.GetLastExpired()
	after := (expired + length - 1) / length * length
	for last := range q.listArchivedTables(rowIndex, id, positionRange{after + 1, math.MaxUint64}, false) {
		parentLength := j.store.limits.indexFanout * last.getLength()
		if after = last.Through; after%parentLength == 0 && after-parentLength >= expired {
			return positionRange{after - parentLength + 1, after}
		}
		break
	}
	return positionRange{after + 1, after + length}
}

func (j *archiveJob) uploadIndex(slots cluster.SlotSet, positions positionRange) error {
	c := j.openArchived(slots)
	defer c.close()
	sources := c.listArchivedSources(c.set, func(id cluster.Slot) (covering []source) {
		for table := range c.listCoveringTables(id, positions, positions.getLength(), false) {
			covering = append(covering, table)
		}
		return slices.Compact(covering)
	})
	j.remainingBytes -= int64(sumSourceSizes(sources))
	c.prefetchTables(sources, nil)
	records := &scan{query: c.query, start: []byte{fileSpace}} // no search visits the directories, which precede it
	records.addSources(c.set, positions, sources...)
	return j.uploadTable(c, rowIndex, positions, listIndexRecords(records, max(positions.getLength()/j.store.limits.indexFanout, 1)))
}

// listIndexRecords combines the records of each name within each aligned range of partLength positions.
func listIndexRecords(records *scan, partLength uint64) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		var combined record
		for next := records.getFirst(); next != nil; {
			combined.name, combined.position = append(combined.name[:0], next.current.name...), next.current.position
			first, partStart := combined.position, (combined.position-1)/partLength*partLength
			for ; next != nil && next.current.position > partStart && bytes.Equal(next.current.name, combined.name); next = records.getFirst() {
				first = min(first, getRecordRange(next.current).First)
				records.updateFirst(next.cursor.next())
			}
			if combined.value = binary.AppendUvarint(append(combined.value[:0], indexMarker), first); !yield(&combined) {
				return
			}
		}
	}
}

// removeExpiredIndexes removes the indexes that may name a path or an agent of an expired row.
func (j *archiveJob) removeExpiredIndexes() error {
	c := j.openArchived(j.Slots)
	defer c.close()
	expired := checkpoint.Selection{Kinds: checkpoint.NewKindSet(checkpoint.RowIndex), Slots: j.Slots, Through: j.Retention.GetLastExpired()}
	j.removeTables(j.Slots, slices.Collect(c.listSelectedTables(expired)))
	return c.err
}
