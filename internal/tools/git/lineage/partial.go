package lineage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// ExportedTree is the tree at a position without the changes of unfinished imports.
type ExportedTree struct {
	// Head has the digest of this tree.
	Head client.Head
	// Restored maps each path that differs because of an unfinished import to its entry before that. An absent one has version 0.
	// A path moves to Edited when an agent writes it, because that version may derive from the import's.
	Restored, Edited map[string]client.Entry
	// Unfinished is the oldest unfinished import, if Restored or Edited has a path.
	Unfinished *Attempt
	// PartialEnd is the last position that followed a partial tree, or 0.
	PartialEnd uint64
	// Writers are the unfinished imports that have saved since the tree became partial, in the order of their first changes.
	Writers []Attempt
	// IsExpired means that the changes of Unfinished were collected. Writers then has every unfinished import, and no path is known.
	IsExpired bool
	// writtenPositions maps each path of their changes to the newest one.
	writtenPositions map[string]uint64
	// hasOtherChanges means that agents have saved since the oldest unfinished import began.
	hasOtherChanges bool
}

// LoadExportedTree reads the history from the start of the oldest unfinished one of imports through position.
func LoadExportedTree(ctx context.Context, store *client.Client, imports Lineage, position uint64) (*ExportedTree, error) {
	head, err := store.NewSnapshot(position).GetHead(ctx)
	tree := &ExportedTree{Head: head, Restored: map[string]client.Entry{}, Edited: map[string]client.Entry{}}
	unfinished := imports.ListUnfinished()
	if err != nil || len(unfinished) == 0 || unfinished[0].Position >= position {
		return tree, err
	}
	retention, err := store.GetRetention(ctx)
	if err != nil {
		return nil, err
	}
	isExpired := func(attempt Attempt) bool {
		return cmp.Or(retention.CheckTree(attempt.Position), retention.CheckChange(attempt.Position+1)) != nil
	}
	if slices.ContainsFunc(unfinished, isExpired) {
		unfinished = slices.DeleteFunc(unfinished, func(attempt Attempt) bool { return attempt.IsRolledBack })
	}
	if len(unfinished) == 0 || unfinished[0].Position >= position {
		return tree, nil
	} else if isExpired(unfinished[0]) {
		tree.IsExpired, tree.Unfinished, tree.Writers = true, &unfinished[0], unfinished
		return tree, nil
	}
	otherFiles := map[string]bool{}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: unfinished[0].Position + 1, To: position}) {
		if err != nil {
			return nil, err
		}
		if tree.IsPartial() {
			tree.PartialEnd = published.Position
		}
		isWriter := func(attempt Attempt) bool { return attempt.IsWriterOf(published) }
		switch {
		case published.Status != client.StatusApplied:
			continue
		case slices.ContainsFunc(unfinished, isWriter):
			tree.addWriter(unfinished, published)
			if err := tree.undoChange(ctx, store, published); err != nil {
				return nil, err
			}
		default:
			tree.keepChange(published, slices.ContainsFunc(imports.Attempts, isWriter), otherFiles)
		}
		if err := tree.dropRevertedPaths(ctx, store, published); err != nil {
			return nil, err
		}
	}
	if tree.IsPartial() {
		tree.Unfinished = &unfinished[0]
	} else {
		tree.Writers = nil
	}
	tree.dropCollisions(otherFiles)
	return tree, tree.UpdateDigest(ctx, store)
}

// addWriter credits published to the newest of attempts that may have saved it.
func (t *ExportedTree) addWriter(attempts []Attempt, published *client.PublishedChange) {
	if !t.IsPartial() {
		t.Writers, t.writtenPositions = nil, map[string]uint64{}
	}
	for _, operation := range published.Operations {
		t.writtenPositions[operation.Path] = published.Position
	}
	for _, attempt := range slices.Backward(attempts) {
		if attempt.IsWriterOf(published) {
			if !slices.Contains(t.Writers, attempt) {
				t.Writers = append(t.Writers, attempt)
			}
			return
		}
	}
}

// IsPartial reports whether a change of an unfinished import may remain.
func (t *ExportedTree) IsPartial() bool { return len(t.Restored)+len(t.Edited) > 0 || t.IsExpired }

func (t *ExportedTree) undoChange(ctx context.Context, store *client.Client, published *client.PublishedChange) error {
	var files []gitrepo.File
	for _, operation := range published.Operations {
		if _, isRestored := t.Restored[operation.Path]; !isRestored {
			files = append(files, gitrepo.File{Path: operation.Path})
		}
	}
	entries, err := StatFiles(ctx, store.NewSnapshot(published.Position-1), files)
	for _, entry := range entries {
		t.Restored[entry.Path] = entry
	}
	return err
}

// keepChange applies the change of an agent or of a complete import, and records in otherFiles whether its paths exist.
func (t *ExportedTree) keepChange(published *client.PublishedChange, isImport bool, otherFiles map[string]bool) {
	t.hasOtherChanges = true
	for _, operation := range pathedit.ListEdits(published) {
		isPut := operation.Kind == client.KindPut
		if initial, isRestored := t.Restored[operation.Path]; isImport || !isPut {
			delete(t.Edited, operation.Path)
		} else if _, isEdited := t.Edited[operation.Path]; isRestored && !isEdited {
			t.Edited[operation.Path] = initial
		}
		otherFiles[operation.Path] = isPut
		delete(t.Restored, operation.Path)
	}
}

// dropRevertedPaths removes the paths that published returned to their state before the unfinished import.
func (t *ExportedTree) dropRevertedPaths(ctx context.Context, store *client.Client, published *client.PublishedChange) error {
	var candidates []gitrepo.File
	for _, operation := range published.Operations {
		hasInitialHash := func(initialEntries map[string]client.Entry) bool {
			initial, isListed := initialEntries[operation.Path]
			return isListed && initial.SHA256 == operation.SHA256
		}
		if hasInitialHash(t.Restored) || hasInitialHash(t.Edited) {
			candidates = append(candidates, gitrepo.File{Path: operation.Path})
		}
	}
	// A put may lack its mode, so only the tree has the result.
	entries, err := StatFiles(ctx, store.NewSnapshot(published.Position), candidates)
	for _, written := range entries {
		for _, initialEntries := range []map[string]client.Entry{t.Restored, t.Edited} {
			if IsSameFile(initialEntries[written.Path], written) {
				delete(initialEntries, written.Path)
			}
		}
	}
	return err
}

// dropCollisions leaves a file deleted if one of otherFiles needs its path.
func (t *ExportedTree) dropCollisions(otherFiles map[string]bool) {
	otherDirectories := map[string]bool{}
	for path, exists := range otherFiles {
		if exists {
			pathset.AddAncestors(otherDirectories, path)
		}
	}
	maps.DeleteFunc(t.Restored, func(path string, entry client.Entry) bool {
		return entry.Version != 0 && pathset.HasCollision(path, otherFiles, otherDirectories)
	})
}

// UpdateDigest replaces the stored files in Head.TreeDigest by those of Restored.
func (t *ExportedTree) UpdateDigest(ctx context.Context, store *client.Client) error {
	if len(t.Restored) == 0 {
		return nil
	}
	stored, err := store.NewSnapshot(t.Head.Position).StatFiles(ctx, slices.Collect(maps.Keys(t.Restored)))
	for _, entry := range stored {
		t.Head.TreeDigest = t.Head.TreeDigest.Subtract(HashEntry(&entry)).Add(HashEntry(new(t.Restored[entry.Path])))
	}
	return err
}

// FormatExportFlags returns the flags that an export of the agents' changes needs, with a leading space.
func (t *ExportedTree) FormatExportFlags() string {
	switch {
	case t.Unfinished == nil:
		return ""
	case t.hasOtherChanges:
		return " --skip-unfinished-import"
	}
	return fmt.Sprintf(" --at %d", t.Unfinished.Position)
}

// ListPathsWrittenAfter returns the paths that Writers have changed after position.
func (t *ExportedTree) ListPathsWrittenAfter(position uint64) map[string]bool {
	paths := map[string]bool{}
	for path, writtenPosition := range t.writtenPositions {
		if writtenPosition > position {
			paths[path] = true
		}
	}
	return paths
}

// ListPartialPaths returns the paths of Restored and Edited.
func (t *ExportedTree) ListPartialPaths() map[string]bool {
	paths := map[string]bool{}
	for _, entries := range []map[string]client.Entry{t.Restored, t.Edited} {
		for path := range entries {
			paths[path] = true
		}
	}
	return paths
}
