package slotstore

import (
	"cmp"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// A redaction replaces its versions in the archive by tombstones, and the deltas on them by whole copies. It rewrites the layers
// of content newest first, and then the snapshots, which readers prefer. So every dependent has a whole copy before its base is removed.
//
// The layers of one upload share an object, which stays while any of them is named. So every layer in the redaction's range is
// rewritten, whatever its slots. It then has a generation, and an object of its own, as a snapshot has.

// redactTables does a bounded part of the redactions that no checkpoint has completed. It reports whether none was left to do.
func (j *archiveJob) redactTables() (isDone bool, _ error) {
	_, pending := j.Retention.Redactions.SplitAt(j.Previous.CollectedGeneration)
	if len(pending) == 0 {
		return true, nil
	}
	positions, err := j.listPathPositions(pending)
	removedCount := len(j.edit.Removed)
	for _, table := range slices.Concat(j.view.listTables(j.Slots, contentLayer), j.view.listTables(j.Slots, contentSnapshot)) {
		if err != nil || j.remainingBytes <= 0 {
			return false, err
		}
		isInRange := slices.ContainsFunc(pending, func(r cluster.Redaction) bool { return table.First <= r.Through && r.From <= table.Through })
		// A collection may have removed the rows of the layers before the oldest position.
		index, _ := slices.BinarySearch(positions, table.First)
		if isInRange || table.First < j.Retention.Oldest || index < len(positions) && positions[index] <= table.Through {
			err = j.redactTable(table, pending, isInRange && table.Kind == contentLayer && table.generation == 0)
		}
	}
	return len(j.edit.Removed) == removedCount, err
}

// listPathPositions returns, in ascending order, the positions of the rows of each redaction's path, from its range on.
func (j *archiveJob) listPathPositions(redactions cluster.Redactions) (positions []uint64, _ error) {
	c := j.openArchived(j.Slots)
	defer c.close()
	for _, redaction := range redactions {
		if !j.Slots.Contains(cluster.GetPathSlot(redaction.Path)) {
			continue
		}
		names := [][]byte{appendName(nil, attemptSpace, redaction.Path), appendName(nil, fileSpace, redaction.Path)}
		for layer := range c.listNameLayers(c.set, c.position, names...) {
			if layer.getRange().Through < redaction.From {
				break
			}
			for _, name := range names {
				for row := range c.listVersions(layer, name, c.position) {
					positions = append(positions, row.position)
				}
			}
		}
	}
	slices.Sort(positions)
	return positions, c.err
}

// redactTable rewrites the job's slots of table if redactions affect it, or if it may share its object with a table that they do.
func (j *archiveJob) redactTable(table *table, redactions cluster.Redactions, maySharePack bool) error {
	c := j.openArchived(j.Slots.Intersect(table.Slots))
	defer c.close()
	r := tableRedaction{c, table, redactions, func(id putID) []byte { return c.encodeWholeCopy(c.set, id.path, id.version) }}
	hasRedacted, dependents := r.listAffected()
	// A delta stays if it does not decode, or if it was archived after its base was removed.
	maps.DeleteFunc(dependents, func(id putID, _ bool) bool {
		whole := r.encodeDependent(id)
		return whole == nil || !hasData(whole)
	})
	if c.err != nil || !maySharePack && !hasRedacted && len(dependents) == 0 {
		return c.err
	}
	j.remainingBytes -= int64(table.Size)
	j.removeTables(c.set.slots, tableList{table})
	count := len(j.edit.Added)
	err := j.uploadTable(c, table.Kind, table.positionRange, r.listRecords(dependents, codec.Append(nil, &contentValue{Part: redactedPart})))
	if len(j.edit.Added) > count {
		// A collection's generation says that it has rewritten the table, so that stays.
		j.edit.Added[count].Generation = cmp.Or(table.generation, redactions[0].Generation)
	}
	return err
}
