package gitbridge

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

const lineageRemedy = "name the commit that the tree is based on with --parent, or use --root for a branch without a parent"

// skipImportFlag sets ExportOptions.SkipUnfinishedImport.
const skipImportFlag = "--skip-unfinished-import"

// exportedTree is the tree at a position without the changes of unfinished imports.
type exportedTree struct {
	// head has the digest of this tree.
	head client.Head
	// restored maps each path that differs because of an unfinished import to its entry before that. An absent one has version 0.
	// A path moves to edited when an agent writes it, because that version may derive from the import's.
	restored, edited map[string]client.Entry
	// unfinished is the oldest unfinished import, if restored or edited has a path.
	unfinished *importAttempt
	// partialEnd is the last position that followed a partial tree, or 0.
	partialEnd uint64
	// hasOtherChanges means that agents have saved since the oldest unfinished import began.
	hasOtherChanges bool
}

func loadExportedTree(ctx context.Context, store *client.Client, imports lineage, position uint64) (*exportedTree, error) {
	head, err := store.NewSnapshot(position).GetHead(ctx)
	tree := &exportedTree{head: head, restored: map[string]client.Entry{}, edited: map[string]client.Entry{}}
	unfinished := imports.listUnfinished()
	if err != nil || len(unfinished) == 0 || unfinished[0].Position >= position {
		return tree, err
	}
	otherFiles := map[string]bool{}
	for published, err := range store.ListHistory(ctx, client.HistoryFilter{From: unfinished[0].Position + 1, To: position}) {
		if err != nil {
			return nil, err
		}
		if tree.isPartial() {
			tree.partialEnd = published.Position
		}
		isWriter := func(attempt importAttempt) bool { return attempt.isWriterOf(published) }
		switch {
		case published.Status != client.StatusApplied:
			continue
		case slices.ContainsFunc(unfinished, isWriter):
			if err := tree.undoChange(ctx, store, published); err != nil {
				return nil, err
			}
		default:
			tree.keepChange(published, slices.ContainsFunc(imports.attempts, isWriter), otherFiles)
		}
		if err := tree.dropRevertedPaths(ctx, store, published); err != nil {
			return nil, err
		}
	}
	if tree.isPartial() {
		tree.unfinished = &unfinished[0]
	}
	tree.dropCollisions(otherFiles)
	return tree, tree.updateDigest(ctx, store)
}

func (t *exportedTree) isPartial() bool { return len(t.restored)+len(t.edited) > 0 }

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

// keepChange applies the change of an agent or of a complete import, and records in otherFiles whether its paths exist.
func (t *exportedTree) keepChange(published *client.PublishedChange, isImport bool, otherFiles map[string]bool) {
	t.hasOtherChanges = true
	for _, operation := range published.Operations {
		isPut := operation.Kind == client.KindPut
		if !isPut && !isDeletion(operation) {
			continue
		}
		if initial, isRestored := t.restored[operation.Path]; isImport || !isPut {
			delete(t.edited, operation.Path)
		} else if _, isEdited := t.edited[operation.Path]; isRestored && !isEdited {
			t.edited[operation.Path] = initial
		}
		otherFiles[operation.Path] = isPut
		delete(t.restored, operation.Path)
	}
}

// dropRevertedPaths removes the paths that published returned to their state before the unfinished import.
func (t *exportedTree) dropRevertedPaths(ctx context.Context, store *client.Client, published *client.PublishedChange) error {
	var candidates []sourceFile
	for _, operation := range published.Operations {
		hasInitialHash := func(initialEntries map[string]client.Entry) bool {
			initial, isListed := initialEntries[operation.Path]
			return isListed && initial.SHA256 == operation.SHA256
		}
		if hasInitialHash(t.restored) || hasInitialHash(t.edited) {
			candidates = append(candidates, sourceFile{path: operation.Path})
		}
	}
	// A put may lack its mode, so only the tree has the result.
	entries, err := statFiles(ctx, store.NewSnapshot(published.Position), candidates)
	for _, written := range entries {
		for _, initialEntries := range []map[string]client.Entry{t.restored, t.edited} {
			if isSameFile(initialEntries[written.Path], written) {
				delete(initialEntries, written.Path)
			}
		}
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
// The imports whose start records are skippedImports count as unfinished, even if they were completed at position after an export of it.
func (r *exportRun) loadTree(ctx context.Context, position uint64, skippedImports []string) (*exportedTree, error) {
	var imports lineage
	if r.lineage.isPartial(position) || len(skippedImports) > 0 {
		imports = parseLineage(r.tags, position)
	}
	for index, attempt := range imports.attempts {
		if slices.Contains(skippedImports, attempt.FormatTagName()) {
			imports.attempts[index].endPosition = unboundedPosition
		}
	}
	return loadExportedTree(ctx, r.store, imports, position)
}

// formatExportFlags returns the flags that an export of the agents' changes needs, with a leading space.
func (t *exportedTree) formatExportFlags() string {
	switch {
	case t.unfinished == nil:
		return ""
	case t.hasOtherChanges:
		return " " + skipImportFlag
	}
	return fmt.Sprintf(" --at %d", t.unfinished.Position)
}

// checkUnfinishedImport refuses a position that holds a part of an import, unless options.SkipUnfinishedImport is set.
func (r *exportRun) checkUnfinishedImport() error {
	attempt, source := r.tree.unfinished, "a directory"
	if attempt == nil {
		// An import of which nothing remains makes no later position partial.
		for index, attempt := range r.lineage.attempts {
			if attempt.isUnfinished() {
				r.lineage.attempts[index].partialEnd = r.tree.partialEnd
			}
		}
		return nil
	}
	if attempt.Commit != "" {
		source = "commit " + attempt.Commit
	}
	if !r.options.SkipUnfinishedImport {
		return fmt.Errorf("position %d has changes from the import of %s, which is not recorded as complete there; "+
			"run that import again and export a later position, or, to leave those changes out, repeat the export with%s",
			r.options.Position, source, r.tree.formatExportFlags())
	}
	r.addWarning("left out the changes to %d files by the import of %s, which began after position %d and is not complete; run it again",
		len(r.tree.restored), source, attempt.Position)
	return nil
}

// listAdoptedFiles returns the paths that the unfinished imports of other sources keep partial. This import saves
// them even if they are equal, so that the history shows them as its own.
func (r *importRun) listAdoptedFiles(ctx context.Context) (map[string]client.Entry, error) {
	isCompleted := func(attempt importAttempt) bool { return attempt.Directory == r.directoryID }
	others := lineage{attempts: slices.DeleteFunc(r.lineage.listUnfinished(), isCompleted)}
	tree, err := loadExportedTree(ctx, r.store, others, r.existing.Position())
	if err != nil {
		return nil, err
	}
	maps.Copy(tree.restored, tree.edited)
	return tree.restored, nil
}

// checkUnfinishedDeletions refuses a source that would complete the interrupted import of another repository, and not
// account for the files that it deleted. checkImportedFiles does the same for those that it wrote.
func (p *importPlan) checkUnfinishedDeletions(ctx context.Context, source commitSource) error {
	isOtherVersion := p.sharesPath.Load() && !p.isDescendant
	if p.options.Replace || isOtherVersion {
		return nil
	}
	var refusals refusalList
	for _, attempt := range p.lineage.listActive() {
		if isAncestor, err := source.hasAncestor(ctx, attempt.Commit); err != nil {
			return err
		} else if isAncestor || attempt.Commit == "" {
			continue
		}
		tree, err := loadExportedTree(ctx, p.store, lineage{attempts: []importAttempt{attempt}}, p.existing.Position())
		if err != nil {
			return err
		}
		var files []sourceFile
		for path, initial := range tree.restored {
			if initial.Version != 0 && !p.writtenPaths[path] && !p.upstreamDeletions[path] && p.upstreamEdits[path] == nil {
				files = append(files, sourceFile{path: path})
			}
		}
		stored, err := statFiles(ctx, p.existing, files)
		if err != nil {
			return err
		}
		for _, current := range stored {
			if current.Version == 0 {
				refusals.add(current.Path, fmt.Errorf("deleted by the import of commit %s", attempt.Commit))
			}
		}
	}
	return refusals.buildError("an interrupted import has deleted %d files that this source does not account for; run that import again first")
}
