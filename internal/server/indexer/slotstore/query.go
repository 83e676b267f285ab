package slotstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// query holds the tables that one operation reads. After an error, which stays in err, lookups return arbitrary results.
type query struct {
	store    *Store
	ctx      context.Context
	err      error
	position uint64
	acquired cluster.SlotSet
	sets     [cluster.SlotCount]*tableSet

	// lookupCursors keep their blocks between lookups, so that ascending names read each block once.
	lookupCursors map[*table]cursor
	scanCursors   []cursor
	buffers       *block.BufferPool
	maxValueBytes int

	pageStart time.Time
	pageBytes int
	stepCount int

	// Scratch space.
	name, contentName, key []byte
	row                    protocol.SlotRow
	link                   link
	arena                  arena
	parts                  []content.Part
}

var queryPool = sync.Pool{New: func() any { return &query{lookupCursors: map[*table]cursor{}} }}

func (s *Store) newQuery(ctx context.Context) *query {
	q := queryPool.Get().(*query)
	q.store, q.ctx = s, ctx
	return q
}

// acquireSlots fills q.sets for slots, which must be complete through position. A query uses one position in all calls.
func (q *query) acquireSlots(slots cluster.SlotSet, position uint64) error {
	if q.position, slots = position, slots.Subtract(q.acquired); slots.IsEmpty() {
		return nil
	}
	s := q.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id := range slots.All() {
		slot := s.slots[id]
		switch {
		case s.isClosed:
			return errClosed
		case slot == nil:
			return fmt.Errorf("slot %d: %w", id, ErrSlotNotHeld)
		case s.damaged.Contains(id):
			return apierror.New(apierror.Unavailable, "slot %d is damaged", id)
		case slot.head.Position < position:
			return apierror.New(apierror.Unavailable, "slot %d is complete through position %d, not %d", id, slot.head.Position, position).
				WithPosition(slot.head.Position)
		case q.acquired.IsEmpty():
			s.queries.Add(1)
		}
		slot.tables.referenceCount++
		q.sets[id] = slot.tables
		q.acquired.Add(id)
	}
	return nil
}

func (q *query) acquireSlot(id cluster.Slot, position uint64) (*tableSet, error) {
	err := q.acquireSlots(cluster.NewSlotSet(id), position)
	return q.sets[id], err
}

func (q *query) close() {
	for _, cursor := range q.lookupCursors {
		cursor.close()
	}
	for _, cursor := range q.scanCursors {
		cursor.close()
	}
	q.releaseBufferPool(len(q.lookupCursors))
	clear(q.lookupCursors)
	if s := q.store; !q.acquired.IsEmpty() {
		s.mutex.Lock()
		for id := range q.acquired.All() {
			s.releaseTableSet(q.sets[id])
			q.sets[id] = nil
		}
		s.mutex.Unlock()
		s.queries.Done()
	}
	*q = query{lookupCursors: q.lookupCursors, name: q.name, contentName: q.contentName, key: q.key, parts: q.parts}
	queryPool.Put(q)
}

func (q *query) getCursor(table *table) cursor {
	cursor := q.lookupCursors[table]
	if cursor == nil {
		cursor = table.openCursor(q)
		q.lookupCursors[table] = cursor
	}
	return cursor
}

// reportError handles a failed read of table. Damaged content is evicted, and the query continues without it.
func (q *query) reportError(table *table, err error) {
	err = fmt.Errorf("%s: %w", table.directory.getTablePath(table.Number), err)
	switch set := q.sets[table.slot]; {
	case errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM):
		q.err = apierror.New(apierror.Unavailable, "read slot %d: %v", table.slot, err)
	case table.Kind.isContent():
		if !table.isDamaged.Swap(true) {
			q.store.options.Logger.Error("damaged content is evicted", "slot", table.slot, "error", err)
			q.store.replaceTables(set.slot, tableList{table})
		}
	default:
		q.reportDamage(set, err)
	}
}

func (q *query) reportDamage(set *tableSet, err error) {
	s, id := q.store, set.slot.id
	if q.err != nil {
		return
	}
	q.err = apierror.New(apierror.Unavailable, "slot %d is damaged", id)
	s.options.Logger.Error("a slot is damaged", "slot", id, "error", err)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.slots[id] == set.slot {
		s.markDamaged(id)
	}
}

// checkContext reports whether the query may continue.
func (q *query) checkContext() bool {
	if q.err == nil {
		q.err = q.ctx.Err()
	}
	return q.err == nil
}

// isPastDeadline counts from its first call, so that a slow start does not shorten the page.
func (q *query) isPastDeadline() bool {
	if q.pageStart.IsZero() {
		q.pageStart = time.Now()
	}
	return !q.checkContext() || time.Since(q.pageStart) >= q.store.limits.pageDuration
}

// isPageFull is called after each step of a scan.
func (q *query) isPageFull() bool {
	const clockIntervalSteps = 16
	q.stepCount++
	return q.err != nil || q.pageBytes >= q.store.limits.pageBytes || q.stepCount%clockIntervalSteps == 0 && q.isPastDeadline()
}

// decodeRow returns a row that is valid until the next call.
func (q *query) decodeRow(set *tableSet, key string, stored *record) *protocol.SlotRow {
	q.row = protocol.SlotRow{Key: key, Position: stored.position}
	if err := codec.Decode(stored.value, (*rowValue)(&q.row)); err != nil {
		q.reportDamage(set, fmt.Errorf("row %q at position %d: %w", stored.name, stored.position, err))
	}
	return &q.row
}

// findLastRow returns the last row of key through position, or nil. It may also return nil if that row is a removal.
func (q *query) findLastRow(set *tableSet, space byte, key string, position uint64) *protocol.SlotRow {
	q.name = appendName(q.name[:0], space, key)
	snapshot, layers := set.findState(position)
	for _, layer := range layers {
		if found := layer.findRecord(q, q.name, position); found.position != 0 {
			return q.decodeRow(set, key, &found)
		}
	}
	if snapshot != nil {
		if found := snapshot.findRecord(q, q.name, position); found.position != 0 {
			return q.decodeRow(set, key, &found)
		}
	}
	return nil
}

// findFile returns the put that is live at position, or nil.
func (q *query) findFile(set *tableSet, path string, position uint64) *protocol.SlotRow {
	if row := q.findLastRow(set, fileSpace, path, position); row != nil && row.Kind == protocol.PutRow {
		return row
	}
	return nil
}

// findPut returns the put of path by the change at version, even if it lost, or nil.
func (q *query) findPut(set *tableSet, path string, version uint64) *protocol.SlotRow {
	for _, layer := range set.listLayers(version, version) {
		for _, space := range []byte{fileSpace, attemptSpace} {
			q.name = appendName(q.name[:0], space, path)
			found := layer.findRecord(q, q.name, version)
			if found.position == version && protocol.RowKind(found.value[0]) == protocol.PutRow {
				return q.decodeRow(set, path, &found)
			}
		}
	}
	return nil
}

// listVersions yields the records of name in layer, from position through backwards.
func (q *query) listVersions(layer source, name []byte, through uint64) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		if !layer.mayContain(q, name) {
			return
		}
		cursor := layer.openCursor(q)
		defer cursor.close()
		for found := cursor.seek(name, through); found != nil && bytes.Equal(found.name, name) && yield(found); {
			found = cursor.next()
		}
	}
}
