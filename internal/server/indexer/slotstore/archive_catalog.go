package slotstore

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// This file has a query's reads of the catalog. They set q.err, and then return no tables.

// tableKinds are those of the layers and snapshots, which share their subtrees.
var tableKinds = checkpoint.NewKindSet(checkpoint.RowLayer, checkpoint.RowSnapshot, checkpoint.ContentLayer, checkpoint.ContentSnapshot)

// stateKey names the result of loadArchivedState.
type stateKey struct {
	slot     cluster.Slot
	kind     tableKind
	position uint64
}

// getLayerKind returns the kind of the layers between the snapshots of kind k.
func (k tableKind) getLayerKind() tableKind {
	if k.isContent() {
		return contentLayer
	}
	return rowLayer
}

// requireArchive reports whether the query may read the archived tables of a slot, and they are complete through position.
func (q *query) requireArchive(id cluster.Slot, position uint64) bool {
	if view := q.archive; q.err == nil && (view == nil || !view.slots.Contains(id) || view.catalog.Head.Position < position) {
		q.err = ErrNeedsArchive
	}
	return q.err == nil
}

func (q *query) listSelectedTables(selection checkpoint.Selection) iter.Seq[*table] {
	return func(yield func(*table) bool) {
		if q.err != nil {
			return
		}
		for entry, err := range q.archive.store.ListEntries(q.ctx, q.archive.catalog, selection) {
			if err != nil {
				q.err = fmt.Errorf("%w: %w", errArchiveRead, err)
				return
			}
			known, isKnown := q.archive.tablesByFile.Load(entry.File)
			if !isKnown {
				known, _ = q.archive.tablesByFile.LoadOrStore(entry.File, q.store.files.newArchivedTable(entry))
			}
			if !yield(known.(*table)) || q.err != nil {
				return
			}
		}
	}
}

// listArchivedTables yields the tables of a kind and a slot that have any of positions, newest first unless oldestFirst.
func (q *query) listArchivedTables(kind tableKind, id cluster.Slot, positions positionRange, oldestFirst bool) iter.Seq[*table] {
	return q.listSelectedTables(checkpoint.Selection{
		Kinds: checkpoint.NewKindSet(checkpoint.Kind(kind)), Slots: cluster.NewSlotSet(id),
		First: positions.First, Through: positions.Through, OldestFirst: oldestFirst,
	})
}

func (q *query) listArchivedLayers(kind tableKind, id cluster.Slot, positions positionRange) (layers []source) {
	for layer := range q.listArchivedTables(kind, id, positions, false) {
		layers = append(layers, layer)
	}
	return layers
}

// loadArchivedState returns a set of the slot's last snapshot of kind through position, if any, and the layers from there to position.
func (q *query) loadArchivedState(id cluster.Slot, kind tableKind, position uint64) *tableSet {
	key := stateKey{id, kind, min(position, q.archive.catalog.Head.Position)}
	if state, isCached := q.archive.states.Get(key); isCached {
		return state
	}
	state, positions := &tableSet{slots: cluster.NewSlotSet(id)}, positionRange{1, key.position}
	for snapshot := range q.listArchivedTables(kind, id, positions, false) {
		state.snapshots, positions.First = []*table{snapshot}, snapshot.Through+1
		break
	}
	if state.layers = q.listArchivedLayers(kind.getLayerKind(), id, positions); q.err == nil {
		q.archive.states.Add(key, state)
	}
	return state
}

// prefetchCatalog reads the pages around position in the subtrees of sets concurrently, because a scan would wait for each in turn.
func (q *query) prefetchCatalog(sets []*tableSet, position uint64) {
	var scanned cluster.SlotSet
	for _, set := range sets {
		if set.base > 0 {
			scanned = scanned.Union(*q.selectScannedSlots(set))
		}
	}
	err := q.archive.readSubtrees(q.ctx, scanned, func(ctx context.Context, subtree checkpoint.PageReference) error {
		read := q.store.newQuery(ctx)
		defer read.close()
		read.loadArchivedState(subtree.Slots.Intersect(scanned).GetFirst(), rowSnapshot, position)
		return read.err
	})
	q.err = cmp.Or(q.err, err)
}

// readSubtrees calls read concurrently for each subtree that has any of slots.
func (v *archiveView) readSubtrees(
	ctx context.Context, slots cluster.SlotSet, read func(context.Context, checkpoint.PageReference) error,
) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxPrefetchCount)
	for _, subtree := range v.catalog.Root.Children {
		if !subtree.Slots.Intersect(slots).IsEmpty() {
			reads.Go(func() error { return read(ctx, subtree) })
		}
	}
	return reads.Wait()
}
