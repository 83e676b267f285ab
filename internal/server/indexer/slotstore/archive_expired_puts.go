package slotstore

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// omitExpiredPuts drops the puts whose content the job's collection would only delete again, so that it can free a full archive.
// puts are sorted by path. The job's head follows every put from before the collection, unless the job skips rewrites.
func (j *archiveJob) omitExpiredPuts(q *query, puts []*protocol.SlotRow) []*protocol.SlotRow {
	if j.SkipsRewrites {
		return puts
	}
	var path string
	var lastDelta uint64
	return slices.DeleteFunc(puts, func(put *protocol.SlotRow) bool {
		if put.Position >= j.Retention.Oldest {
			return false
		}
		set, _ := q.acquireSlot(put.GetSlot(), q.position) // q has the slot already
		if put.Key != path {
			path, lastDelta = put.Key, q.findLastDelta(set, put.Key, j.Previous.Head.Position)
		}
		// Any later delta may depend on the put.
		return lastDelta <= put.Position && !q.isRetained(set, &j.Retention, put.Key, put.Position)
	})
}

// findLastDelta returns the position of the last put of path, applied or not, that is a delta. It may ignore those through after.
func (q *query) findLastDelta(set *tableSet, path string, after uint64) (position uint64) {
	for _, layer := range q.listLayers(set, after+1, q.position) {
		for _, space := range []byte{attemptSpace, fileSpace} {
			for found := range q.listVersions(layer, appendName(nil, space, path), q.position) {
				if row := q.decodeRow(set, path, found); row.Kind == protocol.PutRow && (content.Part{Encoding: row.Locator.Encoding}).IsDelta() {
					position = max(position, row.Position)
				}
			}
		}
	}
	return position
}
