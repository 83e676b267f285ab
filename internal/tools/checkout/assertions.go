package checkout

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// listAssertedVersions returns the base version of each tracked file at or below paths. A path without any has version 0.
func (c *Checkout) listAssertedVersions(paths []string) (map[string]uint64, error) {
	versions := map[string]uint64{}
	return versions, c.viewState(func(state *transaction) error {
		for _, path := range paths {
			if !isSelected(path, c.GetSettings().Prefixes) {
				return fmt.Errorf("cannot assert %q: %s", path, reasonOutsidePrefixes)
			} else if path != "" && !state.hasPathAtOrBelow(recordsBucket, path) {
				versions[path] = 0
			}
			cursor := state.records.Cursor()
			for key, value := cursor.Seek([]byte(path)); key != nil && bytes.HasPrefix(key, []byte(path)); key, value = cursor.Next() {
				if base, err := decodeRecord(value); err != nil {
					return err
				} else if isAtOrBelow(string(key), path) {
					versions[string(key)] = base.version
				}
			}
		}
		return nil
	})
}

// findFailedAssertions returns the files of listAssertedVersions that have another version in snapshot.
func (c *Checkout) findFailedAssertions(ctx context.Context, snapshot client.Snapshot, paths []string) (failed []Omission, _ error) {
	versions, err := c.listAssertedVersions(paths)
	if err != nil || len(versions) == 0 {
		return nil, err
	}
	entries, err := snapshot.StatFiles(ctx, slices.Sorted(maps.Keys(versions)))
	for _, entry := range entries {
		if entry.Version != versions[entry.Path] {
			failed = append(failed, Omission{entry.Path, "it is asserted, and has changed in the store"})
		}
	}
	return failed, err
}

// addAssertions asserts each of versions whose path the change does not write. A write has the same base.
func (p *preparedSave) addAssertions(versions map[string]uint64) error {
	for _, path := range slices.Sorted(maps.Keys(versions)) {
		if _, isWritten := p.records[path]; !isWritten {
			p.change.Files = append(p.change.Files, client.Assert(path, client.BaseVersion(versions[path])))
			p.header.Operations = append(p.header.Operations, change.Operation{Kind: change.Assert, Path: path, BaseVersion: versions[path]})
		}
	}
	return change.CheckLimit("count of edits and assertions", len(p.change.Files), change.MaxOperations)
}
