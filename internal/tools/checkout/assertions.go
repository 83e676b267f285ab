package checkout

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/checkout/storedtree"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// listAssertedVersions returns the base version of each tracked file at or below the asserted paths. A path without any has version 0,
// as has a file that the store has added below one. A file that was read in a mount has the version of that read.
func (c *Checkout) listAssertedVersions(ctx context.Context, store *client.Client, options SaveOptions) (map[string]uint64, error) {
	reads, err := c.loadAssertedReads(options)
	if err != nil {
		return nil, err
	}
	paths := slices.Clone(options.AssertedPaths)
	for path, version := range reads {
		if version == 0 {
			paths = append(paths, path)
			delete(reads, path)
		}
	}
	storedFiles, err := c.listFilesAtHead(ctx, store, paths)
	if err != nil {
		return nil, err
	}
	addedPaths, err := c.listAddedPaths(ctx, store, options.AssertedPaths)
	if err != nil {
		return nil, err
	}
	versions := map[string]uint64{}
	for _, path := range addedPaths {
		versions[path] = 0
	}
	return versions, c.viewState(func(state *transaction) error {
		for _, file := range storedFiles {
			if !state.isClaimed(file.Path) {
				versions[file.Path] = file.Version
			}
		}
		hasLazyFile := localfs.AddAncestors(maps.Keys(versions))
		for _, path := range paths {
			if !isSelected(path, c.GetSettings().Prefixes) {
				return fmt.Errorf("cannot assert %q: %s", path, reasonOutsidePrefixes)
			} else if path != "" && !state.isTrackedAtOrBelow(path) && !hasLazyFile[path] {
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
		maps.Copy(versions, reads)
		return nil
	})
}

// listAddedPaths returns the files below directories that the store has written since Head. No operation asserts a directory,
// so a file that is added after this listing is missed.
func (c *Checkout) listAddedPaths(ctx context.Context, store *client.Client, directories []string) (paths []string, _ error) {
	if len(directories) == 0 {
		return nil, nil
	}
	c.UnlockMount()
	head, err := store.OpenSnapshot(ctx, "")
	if err != nil {
		return nil, err
	}
	for _, directory := range directories {
		for entry, err := range head.ListFiles(ctx, directory) {
			if err != nil {
				return nil, err
			} else if entry.Version > c.GetPosition() {
				paths = append(paths, entry.Path)
			}
		}
	}
	return paths, nil
}

// listFilesAtHead returns the stored files at or below paths in a lazy checkout, and none in any other.
func (c *Checkout) listFilesAtHead(ctx context.Context, store *client.Client, paths []string) (files []client.Entry, _ error) {
	if !c.metadata.IsLazy || len(paths) == 0 {
		return nil, nil
	}
	c.UnlockMount()
	tree := storedtree.New(store, nil, c.GetPosition())
	for _, path := range paths {
		entry, err := tree.FindEntry(ctx, path)
		if entry != nil && !entry.IsDirectory {
			files = append(files, entry.Entry)
		} else if err == nil {
			var innerFiles []client.Entry
			innerFiles, err = tree.ListFiles(ctx, path)
			files = append(files, innerFiles...)
		}
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// findFailedAssertions returns the files of listAssertedVersions that have another version at position.
func (c *Checkout) findFailedAssertions(
	ctx context.Context, store *client.Client, position uint64, options SaveOptions,
) (failed []Omission, _ error) {
	versions, err := c.listAssertedVersions(ctx, store, options)
	if err != nil || len(versions) == 0 {
		return nil, err
	}
	c.UnlockMount()
	entries, err := store.NewSnapshot(position).StatFiles(ctx, slices.Sorted(maps.Keys(versions)))
	var failedPaths []string
	for _, entry := range entries {
		if entry.Version != versions[entry.Path] {
			failedPaths = append(failedPaths, entry.Path)
			failed = append(failed, Omission{entry.Path, "it is asserted, and has changed in the store"})
		}
	}
	return failed, errors.Join(err, c.forgetReadVersions(failedPaths))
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
