package slotstore

import (
	"bytes"
	"cmp"
	"iter"
	"math"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

var redactedPart = content.Part{Encoding: change.EncodingRedacted}

// tableRedaction finds and replaces what redactions affect in one table of content: the redacted versions, and the deltas on them.
type tableRedaction struct {
	*compaction
	table      *table
	redactions cluster.Redactions
	// encodeDependent returns the value of a delta whose base is redacted, or nil if it has none.
	encodeDependent func(putID) []byte
}

// listAffected returns the redacted records that have content, even those of other slots, and the dependents in the slots of r.
func (r *tableRedaction) listAffected() (hasRedacted bool, dependents map[putID]bool) {
	dependents = map[putID]bool{}
	cursor := r.table.openCursor(r.query)
	defer cursor.close()
	for _, redaction := range r.redactions {
		name, isOwn := appendName(nil, contentSpace, redaction.Path), r.set.slots.Contains(cluster.GetPathSlot(redaction.Path))
		if r.table.Through < redaction.From || !isOwn && r.table.First > redaction.Through {
			continue
		}
		found := cursor.seek(name, math.MaxUint64)
		for ; found != nil && bytes.Equal(found.name, name) && found.position >= redaction.From; found = cursor.next() {
			var value contentValue
			id := putID{redaction.Path, found.position}
			if r.err = cmp.Or(r.err, codec.Decode(found.value, &value), r.pacer.addWork(len(found.value))); r.err != nil {
				return false, nil
			}
			if r.redactions.Contains(id.path, id.version) {
				hasRedacted = hasRedacted || len(value.Data) > 0
			} else if isOwn && r.redactions.Contains(id.path, r.findBase(id, &value)) {
				dependents[id] = true
			}
		}
	}
	return hasRedacted, dependents
}

func (r *tableRedaction) findBase(id putID, value *contentValue) uint64 {
	if value.Encoding == change.EncodingBaseDelta && value.baseVersion == 0 {
		if put := r.findPut(r.set, id.path, id.version); put != nil {
			return r.findBaseVersion(r.set, *put)
		}
	}
	return value.baseVersion
}

// listRecords yields the records of the table's replacement. A redacted one gets the value tombstone. A nil value omits its record.
func (r *tableRedaction) listRecords(dependents map[putID]bool, tombstone []byte) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		for found := range r.listMergedRecords(tableList{r.table}) {
			if id := (putID{string(found.name[1:]), found.position}); r.redactions.Contains(id.path, id.version) && hasData(found.value) {
				found = &record{found.name, found.position, tombstone}
			} else if dependents[id] {
				found = &record{found.name, found.position, r.encodeDependent(id)}
			}
			if r.err != nil || found.value != nil && !yield(found) {
				return
			}
		}
	}
}

// hasData is false for a tombstone, and for the record of an empty base.
func hasData(encoded []byte) bool {
	var value contentValue
	return codec.Decode(encoded, &value) != nil || len(value.Data) > 0
}

// redactPartition rewrites the local tables of p that the redactions after its last purge affect.
// Local content is a cache, so it omits what it cannot decode, and drops a table that it has no room to rewrite.
func (s *Store) redactPartition(pacer *pacer, id cluster.Slot, p *partition, redactions cluster.Redactions) error {
	q, decoding := s.newQuery(pacer.ctx), s.newQuery(pacer.ctx)
	defer q.close()
	defer decoding.close()
	set, _ := q.acquireSlot(id, 0)
	if set == nil || set.partition != p {
		return errPartitionChanged
	}
	_, pending := redactions.SplitAt(set.purgedGeneration)
	r := tableRedaction{compaction: &compaction{q, pacer, set}, redactions: pending, encodeDependent: func(id putID) []byte {
		decoding.err = nil
		return decoding.encodeWholeCopy(set, id.path, id.version)
	}}
	for _, r.table = range set.tables {
		if !r.table.Kind.isContent() || len(pending) == 0 {
			continue
		}
		if err := r.replaceLocalTable(); err != nil {
			return err
		}
	}
	return nil
}

func (r *tableRedaction) replaceLocalTable() error {
	hasRedacted, dependents := r.listAffected()
	if r.err == nil && !hasRedacted && len(dependents) == 0 {
		return nil
	}
	// The row that names a loser's base may be only in the archive.
	if r.err != nil || !r.store.files.hasRoomForContent(r.table.Size) {
		r.err = nil
		r.store.replaceTables(r.set.partition, tableList{r.table})
		return r.ctx.Err()
	}
	rewritten, err := r.writeTable(r.table.Kind, r.table.Through, r.listRecords(dependents, nil))
	if err != nil {
		return err
	}
	return r.installTable(rewritten, tableList{r.table})
}
