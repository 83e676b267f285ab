package checkout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// isRemovedFromStore reports whether err says that `gc` or `redact` has removed what was read.
func isRemovedFromStore(err error) bool {
	return errors.Is(err, client.ErrPositionExpired) || errors.Is(err, client.ErrContentRedacted)
}

// AdviseSync adds the way forward to an error about a removed position or base. A current version is never removed.
func AdviseSync(err error) error {
	if !isRemovedFromStore(err) {
		return err
	}
	return fmt.Errorf("%w; run `cutlog sync`, which keeps your edits, and try again", err)
}

// ignoreExpiry is for a read at Head that a comparison of the records makes unnecessary.
func ignoreExpiry(err error) error {
	if errors.Is(err, client.ErrPositionExpired) {
		return nil
	}
	return err
}

// processTargetDifferences passes the updates from the aligned records to the target to process.
// It lists the store's differences if it can, and otherwise the whole target.
func (r *syncRun) processTargetDifferences(ctx context.Context, process func(context.Context, []update) error) error {
	if r.lazy != nil {
		return r.lazy.processDifferences(ctx, process)
	}
	if !r.metadata.ComparesRecords {
		if err := r.processDifferences(ctx, r.target.Position, process); !errors.Is(err, client.ErrPositionExpired) {
			return err
		}
	}
	prefixUpdates, err := r.listPrefixUpdates(ctx, r.target.Position)
	if err != nil {
		return err
	}
	updates := slices.Collect(maps.Values(prefixUpdates))
	for _, prefix := range r.GetSettings().Prefixes {
		innerUpdates, err := r.compareRecords(prefix, r.store.NewSnapshot(r.target.Position).ListFiles(ctx, prefix))
		if err != nil {
			return err
		}
		updates = append(updates, innerUpdates...)
	}
	return processInBatches(ctx, updates, process)
}

// compareRecords returns the updates from the aligned records below directory to targets, which are sorted by path.
func (c *Checkout) compareRecords(directory string, targets iter.Seq2[client.Entry, error]) (updates []update, _ error) {
	prefix := []byte(localfs.JoinPath(directory, ""))
	err := c.viewState(func(state *transaction) error {
		addUpdate := func(target client.Entry) {
			if state.Bucket(unalignedBucket).Get([]byte(target.Path)) == nil {
				updates = append(updates, update{target: target})
			}
		}
		cursor := state.records.Cursor()
		key, value := cursor.Seek(prefix)
		for target, err := range targets {
			for ; err == nil && key != nil && string(key) < target.Path; key, value = cursor.Next() {
				addUpdate(client.Entry{Path: string(key)})
			}
			var base record
			if err == nil && string(key) == target.Path {
				base, err = decodeRecord(value)
				key, value = cursor.Next()
			}
			if err != nil {
				return err
			} else if base.version != target.Version {
				addUpdate(target)
			}
		}
		for ; key != nil && bytes.HasPrefix(key, prefix); key, _ = cursor.Next() {
			addUpdate(client.Entry{Path: string(key)})
		}
		return nil
	})
	return updates, err
}

func processInBatches(ctx context.Context, updates []update, process func(context.Context, []update) error) error {
	slices.SortFunc(updates, compareUpdates)
	for batch := range slices.Chunk(updates, maxBatchPaths) {
		if err := process(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// abandonSave ends a pending save whose outcome is unknown, so its edits stay edits. A repetition could undo a revert of it, so each
// file gets a conflict, unless the store has the saved content or the save has lost. isFinal means that it cannot apply later.
func (c *Checkout) abandonSave(ctx context.Context, store *client.Client, isFinal bool) error {
	saving, err := c.loadBucket(savingBucket)
	if err != nil {
		return err
	}
	c.UnlockMount()
	defer c.UnlockMount()
	head, err := store.OpenSnapshot(ctx, "")
	if err != nil {
		return err
	}
	entries, err := head.StatFiles(ctx, slices.Sorted(maps.Keys(saving)))
	if err != nil {
		return err
	}
	return c.updateState(func(state *transaction) (err error) {
		hasLost := isFinal && slices.ContainsFunc(entries, func(entry client.Entry) bool {
			base, recordErr := state.getRecord(entry.Path)
			err = errors.Join(err, recordErr)
			return base.version == entry.Version && base.version != 0
		})
		for _, entry := range entries {
			saved, decodeErr := decodeRecord([]byte(saving[entry.Path]))
			switch err = errors.Join(err, decodeErr); {
			case hasLost:
			case !saved.isAbsent() && saved.fileState == getEntryState(&entry):
				saved.version, state.LatestPosition = entry.Version, max(state.LatestPosition, entry.Version)
				err = errors.Join(err, state.setSavedRecord(entry.Path, &saved))
			default:
				err = errors.Join(err, state.addUnreportedConflict(entry.Path, ConflictOutcomeExpired, 0))
			}
		}
		state.PendingSave = nil
		return errors.Join(err, state.clearBucket(savingBucket))
	})
}
