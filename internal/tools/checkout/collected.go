package checkout

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
)

// newCollectedError explains a position_expired error from which a checkout cannot recover.
func newCollectedError(cause string, err error) error {
	return fmt.Errorf("%s (%w); your files are untouched: make a new checkout, and repeat your unsaved edits there", cause, err)
}

// applyListing is applyDifferences for a checkout whose position was collected. It compares the records with the target's files.
func (r *syncRun) applyListing(ctx context.Context) error {
	var entries []client.Entry
	var afterPath string
	applyEntries := func(isLast bool) error {
		updates, err := r.compareRecords(afterPath, entries, isLast)
		if err != nil {
			return err
		}
		return r.applyBatch(ctx, updates)
	}
	for _, prefix := range r.GetSettings().Prefixes {
		for entry, err := range r.store.NewSnapshot(r.target.Position).ListFiles(ctx, prefix) {
			if err == nil && len(entries) == maxBatchPaths {
				err = applyEntries(false)
				afterPath, entries = entries[maxBatchPaths-1].Path, entries[:0]
			}
			if err != nil {
				return err
			}
			entries = append(entries, entry)
		}
	}
	return applyEntries(true)
}

// compareRecords returns the sorted updates of the paths after afterPath, through the last of entries or, if isLast, to the end.
func (r *syncRun) compareRecords(afterPath string, entries []client.Entry, isLast bool) (updates []update, err error) {
	comparePath := func(entry client.Entry, path string) int { return strings.Compare(entry.Path, path) }
	err = r.viewState(func(state *transaction) error {
		for _, entry := range entries {
			if base, err := state.getRecord(entry.Path); err != nil {
				return err
			} else if base.version != entry.Version || base.fileState != getEntryState(&entry) {
				updates = append(updates, update{target: entry})
			}
		}
		cursor := state.records.Cursor()
		for path, _ := cursor.Seek([]byte(afterPath + "\x00")); path != nil; path, _ = cursor.Next() {
			index, isListed := slices.BinarySearchFunc(entries, string(path), comparePath)
			if index == len(entries) && !isLast {
				break
			} else if !isListed {
				updates = append(updates, update{target: client.Entry{Path: string(path)}})
			}
		}
		return nil
	})
	slices.SortFunc(updates, func(left, right update) int { return comparePath(left.target, right.target.Path) })
	return updates, err
}
