package slotstore

import (
	"errors"
	"iter"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxPrefetchCount archived tables are opened at a time for one query.
const maxPrefetchCount = 64

// slotSource is the part of an archived table that belongs to slots.
type slotSource struct {
	*table
	slots cluster.SlotSet
}

func (s *slotSource) getSlots() *cluster.SlotSet { return &s.slots }

// getTable returns nil for a memory table.
func getTable(source source) *table {
	if part, isPart := source.(*slotSource); isPart {
		return part.table
	}
	table, _ := source.(*table)
	return table
}

// listArchivedSources returns what list selects for each scanned slot of set, newest first.
// The slots' tables can differ, because different groups may have written them.
func (q *query) listArchivedSources(set *tableSet, list func(cluster.Slot) []source) (sources []source) {
	parts := map[source]*slotSource{}
	for id := range q.selectScannedSlots(set).All() {
		if !q.requireArchive(id, set.base) {
			return nil
		}
		for _, selected := range list(id) {
			if parts[selected] == nil {
				parts[selected] = &slotSource{table: getTable(selected)}
				sources = append(sources, parts[selected])
			}
			parts[selected].slots.Add(id)
		}
	}
	slices.SortFunc(sources, func(a, b source) int { return compareNewestFirst(getTable(a), getTable(b)) })
	return sources
}

// listArchivedState returns the last archived snapshots of kind through position, and the layers from there to position.
func (q *query) listArchivedState(set *tableSet, kind tableKind, position uint64) []source {
	return q.listArchivedSources(set, func(id cluster.Slot) []source {
		return q.loadArchivedState(id, kind, position).listStateSources(position)
	})
}

// listLayers extends tableSet.listLayers into the archive. A local layer and an archived one may have the same rows.
func (q *query) listLayers(set *tableSet, first, through uint64) []source {
	return q.listLimitedLayers(set, first, through, math.MaxUint64)
}

// listLimitedLayers is listLayers, but a result of more than maxBytes may be incomplete.
func (q *query) listLimitedLayers(set *tableSet, first, through, maxBytes uint64) []source {
	layers := set.listLayers(first, through)
	if through = min(through, set.base); max(first, 1) > through {
		return layers
	}
	return append(layers, q.listArchivedSources(set, func(id cluster.Slot) (selected []source) {
		var size uint64
		for layer := range q.listArchivedTables(rowLayer, id, positionRange{first, through}, false) {
			if selected, size = append(selected, layer), size+layer.Size; size > maxBytes {
				break
			}
		}
		return selected
	})...)
}

// listNameLayers yields the layers that may have rows of names through a position, newest first. The names have the same key.
// It needs the archive only after the local layers.
func (q *query) listNameLayers(set *tableSet, through uint64, names ...[]byte) iter.Seq[source] {
	return func(yield func(source) bool) {
		for _, layer := range set.listLayers(1, through) {
			if !yield(layer) {
				return
			}
		}
		if set.base > 0 && q.requireArchive(cluster.GetKeySlot(names[0][1:]), set.base) {
			q.searchArchivedLayers(names, positionRange{1, min(through, set.base)}, false)(yield)
		}
	}
}

// hasState reports whether the local tables have the tree at position.
func (t *tableSet) hasState(position uint64) bool {
	return t.base == 0 || position == 0 || len(t.snapshots) > 0 && t.snapshots[len(t.snapshots)-1].Through <= position
}

// listStateSources extends tableSet.listStateSources into the archive.
func (q *query) listStateSources(set *tableSet, position uint64) []source {
	sources := set.listStateSources(position)
	if set.hasState(position) {
		return sources
	}
	return append(sources, q.listArchivedState(set, rowSnapshot, min(position, set.base))...)
}

// findArchivedContent is findContent in the archive. It prefers a snapshot, where the files of a tree lie together.
func (q *query) findArchivedContent(version uint64) (source, []byte) {
	id := cluster.GetKeySlot(q.contentName[1:])
	if q.archive == nil || version > q.archive.catalog.Head.Position || !q.requireArchive(id, version) {
		return nil, nil
	}
	findValue := func(sources ...source) (source, []byte) {
		for _, source := range sources {
			if found := source.findRecord(q, q.contentName, version); found.position == version {
				return source, found.value
			}
		}
		return nil, nil
	}
	state := q.loadArchivedState(id, contentSnapshot, q.position)
	if len(state.snapshots) > 0 && state.snapshots[0].contains(version) {
		if snapshot, value := findValue(state.snapshots[0]); snapshot != nil {
			return snapshot, value
		}
	}
	if layers := state.listLayers(version, version); len(layers) > 0 {
		return findValue(layers...)
	}
	return findValue(q.listArchivedLayers(contentLayer, id, positionRange{version, version})...)
}

// prefetchTables opens the archived ones of sources at name concurrently, because a scan would wait for each in turn.
func (q *query) prefetchTables(sources []source, name []byte) {
	q.prefetchEach(sources, func(seek *query, table *table) { seek.getCursor(table).seek(name, 0) })
}

// prefetchNames is prefetchTables for the records of names. Of a table that lacks them, it reads only the filter.
func (q *query) prefetchNames(sources []source, names [][]byte) {
	q.prefetchEach(sources, func(seek *query, table *table) {
		for _, name := range names {
			table.findRecord(seek, name, table.Through)
		}
	})
}

func (q *query) prefetchEach(sources []source, read func(*query, *table)) {
	if q.archive == nil || q.err != nil {
		return
	}
	seeks, ctx := errgroup.WithContext(q.ctx)
	seeks.SetLimit(maxPrefetchCount)
	for _, source := range sources {
		if table := getTable(source); table.isArchived() {
			seeks.Go(func() error {
				seek := q.store.newQuery(ctx)
				defer seek.close()
				read(seek, table)
				return seek.err
			})
		}
	}
	q.err = seeks.Wait()
}

// prefetchFiles runs queries concurrently, which leaves their blocks in the cache. It skips large files.
func (q *query) prefetchFiles(position uint64, queries []protocol.FileQuery, withContent bool) {
	reads, ctx := errgroup.WithContext(q.ctx)
	for _, file := range queries {
		reads.Go(func() error {
			file.MaxContentBytes = chunkBytes
			if _, _, err := q.store.ReadFiles(ctx, position, []protocol.FileQuery{file}, withContent); errors.Is(err, errArchiveRead) {
				return err
			}
			return nil // q finds any other error itself
		})
	}
	q.err = reads.Wait()
}

// prefetchState prepares a scan of the tree at position, which starts at name. A name of content selects the tables of content.
func (q *query) prefetchState(sets []*tableSet, position uint64, name []byte) {
	if q.archive == nil {
		return
	}
	q.prefetchCatalog(sets, position)
	var sources []source
	for _, set := range sets {
		if name[0] == contentSpace {
			sources = append(sources, q.listArchivedState(set, contentSnapshot, position)...)
		} else {
			sources = append(sources, q.listStateSources(set, position)...)
		}
	}
	q.prefetchTables(sources, name)
}
