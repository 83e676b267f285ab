package gitbridge

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

const lineageRemedy = "name the commit that the tree is based on with --parent, or use --root for a branch without a parent"

// exportedTree is the tree at a position without the changes of unfinished imports, so that no commit holds a part of one.
// Refusing such a position instead would leave no way to export an edit that keeps the import from resuming.
type exportedTree struct {
	// head has the digest of this tree.
	head client.Head
	// restored maps each path that an unfinished import changed last to its entry before that. An absent one has version 0.
	restored map[string]client.Entry
	// unfinished is the oldest unfinished import, if any has saved a change.
	unfinished *importAttempt
	// hasOtherChanges means that agents have saved since it began.
	hasOtherChanges bool
}

func loadExportedTree(ctx context.Context, store *client.Client, unfinished []importAttempt, position uint64) (*exportedTree, error) {
	head, err := store.NewSnapshot(position).GetHead(ctx)
	tree := &exportedTree{head: head, restored: map[string]client.Entry{}}
	if err != nil || len(unfinished) == 0 || unfinished[0].Position >= position {
		return tree, err
	}
	otherFiles := map[string]bool{}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: unfinished[0].Position + 1, To: position}) {
		switch {
		case err != nil:
			return nil, err
		case published.Status != client.StatusApplied:
		case slices.ContainsFunc(unfinished, func(attempt importAttempt) bool { return attempt.isWriterOf(published) }):
			tree.unfinished = &unfinished[0]
			if err := tree.undoChange(ctx, store, published); err != nil {
				return nil, err
			}
		default:
			tree.hasOtherChanges = true
			for _, operation := range published.Operations {
				if operation.Kind == client.KindPut || isDeletion(operation) {
					otherFiles[operation.Path] = operation.Kind == client.KindPut
					delete(tree.restored, operation.Path)
				}
			}
		}
	}
	tree.dropCollisions(otherFiles)
	return tree, tree.updateDigest(ctx, store)
}

func (t *exportedTree) undoChange(ctx context.Context, store *client.Client, published *client.PublishedChange) error {
	var files []sourceFile
	for _, operation := range published.Operations {
		if _, isRestored := t.restored[operation.Path]; !isRestored {
			files = append(files, sourceFile{path: operation.Path})
		}
	}
	entries, err := statFiles(ctx, store.NewSnapshot(published.Position-1), files)
	for _, entry := range entries {
		t.restored[entry.Path] = entry
	}
	return err
}

// dropCollisions leaves a file deleted if one of otherFiles needs its path.
func (t *exportedTree) dropCollisions(otherFiles map[string]bool) {
	otherDirectories := map[string]bool{}
	for path, exists := range otherFiles {
		if exists {
			addAncestors(otherDirectories, path)
		}
	}
	maps.DeleteFunc(t.restored, func(path string, entry client.Entry) bool {
		return entry.Version != 0 && hasCollision(path, otherFiles, otherDirectories)
	})
}

func (t *exportedTree) updateDigest(ctx context.Context, store *client.Client) error {
	if len(t.restored) == 0 {
		return nil
	}
	stored, err := store.NewSnapshot(t.head.Position).StatFiles(ctx, slices.Collect(maps.Keys(t.restored)))
	for _, entry := range stored {
		t.head.TreeDigest = t.head.TreeDigest.Subtract(hashEntry(&entry)).Add(hashEntry(new(t.restored[entry.Path])))
	}
	return err
}

// loadTree takes the tree as it is if options.Parent replaces the lineage.
func (r *exportRun) loadTree(ctx context.Context, position uint64) (*exportedTree, error) {
	var unfinished []importAttempt
	if r.lineage.isPartial(position) {
		unfinished = parseLineage(r.tags, position).listUnfinished()
	}
	return loadExportedTree(ctx, r.store, unfinished, position)
}

// checkUnfinishedImport refuses a position that differs from an earlier one only by a part of an import.
func (r *exportRun) checkUnfinishedImport() error {
	attempt, source := r.tree.unfinished, "a directory"
	if attempt == nil {
		// An import that has saved nothing makes no position partial.
		r.lineage.attempts = slices.DeleteFunc(r.lineage.attempts, importAttempt.isUnfinished)
		return nil
	}
	if attempt.Commit != "" {
		source = "commit " + attempt.Commit
	}
	if !r.tree.hasOtherChanges {
		return fmt.Errorf("position %d has changes from the import of %s, which is not recorded as complete there; "+
			"run that import again and export a later position, or repeat the export with --at %d", r.options.Position, source, attempt.Position)
	}
	r.addWarning("left out the changes to %d files by the import of %s, which began after position %d and is not complete; run it again",
		len(r.tree.restored), source, attempt.Position)
	return nil
}

// checkLegacyImports fails if the exported tree has files of a later commit than the newest recorded one, because the
// export would carry them as its own changes. Earlier releases did not record every start, and let writers delete a record.
func (r *exportRun) checkLegacyImports(ctx context.Context) error {
	filter := client.HistoryFilter{From: r.lineage.newest.Position + 1, To: min(r.options.Position, r.lineage.legacyEnd)}
	if filter.From > filter.To {
		return nil
	}
	for published, err := range r.store.ListHistory(ctx, filter) {
		if err != nil {
			return err
		}
		isWriter := func(attempt importAttempt) bool { return attempt.isWriterOf(published) }
		commit := parseLegacyMessage(published.Message)
		if commit != "" && published.Status == client.StatusApplied && !slices.ContainsFunc(r.lineage.attempts, isWriter) {
			return fmt.Errorf("position %d has changes from the import of commit %s, which is not recorded as complete there; "+
				"run that import again and export a later position, or %s", r.options.Position, commit, lineageRemedy)
		}
	}
	return nil
}
