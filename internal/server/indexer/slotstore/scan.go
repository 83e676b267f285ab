package slotstore

import (
	"bytes"
	"container/heap"
	"math"

	"github.com/cespare/xxhash/v2"
)

// maxStepsBeforeSeek steps of a cursor cost about as much as one seek.
const maxStepsBeforeSeek = 8

// scanInput is one table of a scan.
type scanInput struct {
	source  source
	cursor  cursor
	current *record
	set     *tableSet
	// Only records in visible count. Of equal records, that with the lowest rank comes first.
	visible positionRange
	rank    int
}

// scan merges the records of several tables whose names have a prefix. Its inputs form a heap.
type scan struct {
	query         *query
	prefix, start []byte
	inputs        []*scanInput
	// Scratch space.
	name, skippedName []byte
}

// newScan returns a scan of the names in space that are under directory and greater than after.
func (q *query) newScan(space byte, directory, after string) *scan {
	s := &scan{query: q, prefix: makeDirectoryPrefix(space, directory), start: appendName(nil, space, after)}
	if bytes.Compare(s.start, s.prefix) < 0 {
		s.start = s.prefix
	}
	return s
}

func (s *scan) addSources(set *tableSet, visible positionRange, sources ...source) {
	slots := s.query.selectScannedSlots(set)
	for _, source := range sources {
		input := &scanInput{source, openSlotCursor(s.query, source, slots), nil, set, visible, len(s.query.scanCursors)}
		s.query.scanCursors = append(s.query.scanCursors, input.cursor)
		if s.findVisible(input, input.cursor.seek(s.start, 0)) {
			heap.Push(s, input)
		}
	}
}

// addDirectory is addSources for the parts of sources that are below the scan's directory, or directly inside it.
func (s *scan) addDirectory(set *tableSet, visible positionRange, sources []source, onlyChildren bool) {
	scope := directoryScope{xxhash.Sum64(s.prefix), onlyChildren}
	for _, whole := range sources {
		if part := s.query.selectDirectory(whole, scope); part != nil {
			s.addSources(set, visible, part)
		}
	}
}

// skipVersions moves from found, whose position exceeds position, as seek(found.name, position) does.
func (s *scan) skipVersions(cursor cursor, found *record, position uint64) *record {
	s.skippedName = append(s.skippedName[:0], found.name...)
	for range maxStepsBeforeSeek {
		if found = cursor.next(); found == nil || found.position <= position || !bytes.Equal(found.name, s.skippedName) {
			return found
		}
	}
	return cursor.seek(s.skippedName, position)
}

// findVisible moves input from found to its first visible record, and reports whether there is one.
func (s *scan) findVisible(input *scanInput, found *record) bool {
	for found != nil && bytes.HasPrefix(found.name, s.prefix) {
		switch {
		case found.position > input.visible.Through:
			found = s.skipVersions(input.cursor, found, input.visible.Through)
		case found.position < input.visible.First:
			found = s.skipVersions(input.cursor, found, 0)
		default:
			input.current = found
			return true
		}
	}
	return false
}

// getFirst returns the input with the first record, or nil at the end.
func (s *scan) getFirst() *scanInput {
	if len(s.inputs) == 0 || s.query.err != nil {
		return nil
	}
	return s.inputs[0]
}

// updateFirst restores the heap after the first input's cursor has moved to found.
func (s *scan) updateFirst(found *record) {
	if s.findVisible(s.inputs[0], found) {
		heap.Fix(s, 0)
	} else {
		heap.Pop(s)
	}
}

// skipRecord moves past the first record and its duplicates.
func (s *scan) skipRecord() {
	position := s.inputs[0].current.position
	s.name = append(s.name[:0], s.inputs[0].current.name...)
	for len(s.inputs) > 0 && s.inputs[0].current.position == position && bytes.Equal(s.inputs[0].current.name, s.name) {
		s.updateFirst(s.inputs[0].cursor.next())
	}
}

// skipName moves past all records with the name of the first.
func (s *scan) skipName() {
	s.name = append(s.name[:0], s.inputs[0].current.name...)
	for len(s.inputs) > 0 && bytes.Equal(s.inputs[0].current.name, s.name) {
		s.updateFirst(s.skipVersions(s.inputs[0].cursor, s.inputs[0].current, 0))
	}
}

// skipDescendants moves to the next name that is directly inside the scan's directory, or whose path follows that of limit, if any.
func (s *scan) skipDescendants(limit *scanInput) {
	for first := s.getFirst(); first != nil; first = s.getFirst() {
		length := bytes.IndexByte(first.current.name[len(s.prefix):], '/')
		if length < 0 || limit != nil && bytes.Compare(first.current.name[1:], limit.current.name[1:]) > 0 {
			return
		}
		s.name = append(append(s.name[:0], first.current.name[:len(s.prefix)+length]...), '/'+1)
		s.updateFirst(first.cursor.seek(s.name, math.MaxUint64))
	}
}

// Len implements heap.Interface.
func (s *scan) Len() int { return len(s.inputs) }

// Less implements heap.Interface.
func (s *scan) Less(left, right int) bool {
	a, b := s.inputs[left], s.inputs[right]
	if order := bytes.Compare(a.current.name, b.current.name); order != 0 {
		return order < 0
	}
	return a.current.position > b.current.position || a.current.position == b.current.position && a.rank < b.rank
}

// Swap implements heap.Interface.
func (s *scan) Swap(left, right int) {
	s.inputs[left], s.inputs[right] = s.inputs[right], s.inputs[left]
}

// Push implements heap.Interface.
func (s *scan) Push(input any) { s.inputs = append(s.inputs, input.(*scanInput)) }

// Pop implements heap.Interface.
func (s *scan) Pop() any {
	s.inputs = s.inputs[:len(s.inputs)-1]
	return nil
}
