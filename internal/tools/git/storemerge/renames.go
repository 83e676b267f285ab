package storemerge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// These bound the search for the earlier names of a file.
const (
	maxScannedOperations = 50_000
	maxDeletedFiles      = 4096
)

// findDeletedFiles returns the last version of each file that the store has deleted in its newest changes, or since a recent export.
// Any of them may be an earlier name of a merged file: a squash may even take a file under another name, and never have its path.
func (e *evidence) findDeletedFiles(ctx context.Context, base string, paths map[string]bool) (map[string]step, error) {
	if hasNewFile, err := e.hasNewFile(ctx, paths); err != nil || !hasNewFile {
		return nil, err
	}
	m, deleted, isPending := e.merger, map[string]step{}, map[string]bool{}
	floor := max(e.retention.Oldest, 1)
	if len(e.ancestors) > 0 {
		floor = max(floor, e.ancestors[0].position)
	}
	var operationCount int
	filter := client.HistoryFilter{From: floor + 1, To: e.snapshot.Position(), NewestFirst: true}
	for published, err := range m.store.ListHistory(ctx, filter) {
		if filter.From > filter.To {
			break
		} else if err != nil {
			return nil, err
		} else if operationCount += len(published.Operations); operationCount > maxScannedOperations {
			floor = published.Position
			break
		}
		for _, operation := range pathedit.ListEdits(published) {
			if entry := pathedit.GetResult(published, operation); entry.Version != 0 && isPending[entry.Path] {
				entry.Mode = cmp.Or(entry.Mode, client.ModeFile)
				deleted[entry.Path] = step{entry: entry}
				delete(isPending, entry.Path)
			} else if _, isKnown := deleted[entry.Path]; entry.Version == 0 && !isKnown {
				isPending[entry.Path] = true
			}
		}
		m.markProgress()
	}
	next := min(floor, e.snapshot.Position())
	if !e.hasTree(next) {
		next = e.snapshot.Position()
	}
	entries, err := m.statPaths(ctx, m.store.NewSnapshot(next), isPending)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		deleted[entry.Path] = step{entry: entry}
	}
	for _, tree := range e.samples {
		if _, isRecent := slices.BinarySearch(e.recentExports, tree.position); !isRecent || tree.position >= next {
			continue
		} else if tree.commit != "" {
			added, err := m.ListDifferences(ctx, base, tree.commit, "--diff-filter=A")
			if err != nil {
				return nil, err
			}
			for _, sides := range added {
				deleted[sides[1].Path] = step{blob: sides[1]}
			}
			continue
		}
		for difference, err := range m.store.NewSnapshot(tree.position).ListDifferences(ctx, next, "") {
			if err != nil {
				return nil, err
			} else if _, isKnown := deleted[difference.Path]; difference.New == nil && !isKnown {
				deleted[difference.Path] = step{entry: *difference.Old}
			}
			m.markProgress()
		}
		next = tree.position
	}
	return deleted, nil
}

// hasNewFile reports whether the store lacks one of paths, now or in the oldest tree that findDeletedFiles reads.
func (e *evidence) hasNewFile(ctx context.Context, paths map[string]bool) (bool, error) {
	oldest := e.snapshot.Position()
	if len(e.ancestors) > 0 {
		oldest = e.ancestors[0].position
	}
	if len(e.recentExports) > 0 {
		oldest = min(oldest, e.recentExports[0])
	}
	for _, position := range []uint64{e.snapshot.Position(), min(e.retention.FindTree(oldest), e.snapshot.Position())} {
		entries, err := e.merger.statPaths(ctx, e.merger.store.NewSnapshot(position), paths)
		if err != nil || slices.ContainsFunc(entries, func(entry client.Entry) bool { return entry.Version == 0 }) {
			return true, err
		}
	}
	return slices.ContainsFunc(e.samples, func(tree sample) bool { return tree.commit != "" && tree.position >= oldest }), nil
}

// linkPaths finds the renames of both sides that involve paths. deleted is the result of findDeletedFiles.
func (e *evidence) linkPaths(ctx context.Context, storeTree string, paths map[string]bool, deleted map[string]step) error {
	for _, tree := range []string{storeTree, e.merger.SourceTree} {
		if _, err := e.addRenames(ctx, e.tree, tree); err != nil {
			return err
		}
	}
	return cmp.Or(e.addUpstreamRenames(ctx, e.tree, storeTree), e.addEarlierNames(ctx, deleted, storeTree, paths))
}

// addRenames links the old and the new path of each rename from oldTree to newTree, and returns them.
func (e *evidence) addRenames(ctx context.Context, oldTree, newTree string) (map[string]string, error) {
	if err := e.merger.FetchDifferences(ctx, oldTree, newTree); err != nil || oldTree == newTree {
		return nil, err
	}
	newPaths, err := e.merger.FindRenames(ctx, oldTree, newTree)
	for oldPath, newPath := range newPaths {
		paths := slices.Concat(e.getAliases(newPath), e.getAliases(oldPath))
		if slices.Contains(e.getAliases(newPath), oldPath) {
			continue
		}
		for _, path := range paths {
			e.aliases[path] = paths
		}
	}
	return newPaths, err
}

// getAliases returns the paths that renames link with path, newer names first.
func (e *evidence) getAliases(path string) []string {
	if paths := e.aliases[path]; paths != nil {
		return paths
	}
	return []string{path}
}

// addUpstreamRenames examines single commits, because a squash and a later rename may together leave git too little in common.
// It skips a commit whose deleted files the store has as the base does.
func (e *evidence) addUpstreamRenames(ctx context.Context, base, storeTree string) error {
	deletions := map[string][]int{}
	for path, writes := range e.upstream.writes {
		for index, file := range writes {
			if file.Mode == 0 {
				deletions[path] = append(deletions[path], index)
			}
		}
	}
	isEdited, editedErr := e.merger.ListChangedPaths(ctx, base, storeTree)
	baseFiles, err := e.merger.FindFiles(ctx, base, slices.Collect(maps.Keys(deletions)))
	var indexes []int
	for path := range deletions {
		if isEdited[path] || baseFiles[path].Mode == 0 || len(e.upstream.writes[path]) > 1 {
			indexes = append(indexes, deletions[path]...)
		}
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		if err == nil {
			_, err = e.addRenames(ctx, e.upstream.trees[index-1], e.upstream.trees[index])
		}
	}
	return cmp.Or(editedErr, err)
}

// addEarlierNames links each file of storeTree and of the source at paths with the similar ones of deleted.
func (e *evidence) addEarlierNames(ctx context.Context, deleted map[string]step, storeTree string, paths map[string]bool) error {
	m := e.merger
	maps.DeleteFunc(deleted, func(_ string, file step) bool { return file.entry.Size == 0 && file.blob.Mode == 0 })
	isDeleted := map[string]bool{}
	for path := range deleted {
		isDeleted[path] = true
	}
	current, err := m.statPaths(ctx, e.snapshot, isDeleted)
	var entries []client.Entry
	var blobs []gitrepo.File
	for _, entry := range current {
		if file := deleted[entry.Path]; entry.Version == 0 && file.blob.Mode != 0 {
			blobs = append(blobs, file.blob)
		} else if entry.Version == 0 {
			entries = append(entries, file.entry)
		}
	}
	if err != nil || len(entries)+len(blobs) == 0 {
		return err
	}
	slices.SortFunc(entries, func(left, right client.Entry) int { return cmp.Compare(right.Version, left.Version) })
	oldTree, blobsErr := m.EditTree(ctx, m.EmptyTree, blobs)
	oldTree, entriesErr := m.overlayEntries(ctx, oldTree, entries[:min(len(entries), maxDeletedFiles)])
	stored, storedErr := m.FindFiles(ctx, storeTree, slices.Collect(maps.Keys(paths)))
	added, addedErr := m.FindFiles(ctx, m.SourceTree, slices.Collect(maps.Keys(paths)))
	maps.DeleteFunc(added, func(path string, _ gitrepo.File) bool { return stored[path].Mode != 0 })
	err = cmp.Or(blobsErr, entriesErr, storedErr, addedErr)
	for _, files := range []map[string]gitrepo.File{stored, added} {
		newTree, editErr := m.EditTree(ctx, m.EmptyTree, slices.Collect(maps.Values(files)))
		// Git gives a file one earlier name at a time.
		for remaining := oldTree; cmp.Or(err, editErr) == nil; {
			var newPaths map[string]string
			if newPaths, err = e.addRenames(ctx, remaining, newTree); len(newPaths) == 0 {
				break
			}
			remaining, editErr = m.EditTree(ctx, remaining, lineage.ListSortedFiles(newPaths))
		}
		err = cmp.Or(err, editErr)
	}
	return err
}
