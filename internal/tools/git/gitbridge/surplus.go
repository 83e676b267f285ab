package gitbridge

import (
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// checkSurplusFiles deletes, keeps or refuses each stored file that the source lacks.
func (p *importPlan) checkSurplusFiles(ctx context.Context, _ *client.Agent, reader contentReader, batch fileBatch) error {
	stored, err := statFiles(ctx, p.existing, batch.files)
	if err != nil {
		return err
	}
	var deleted []client.Entry
	if source, isCommit := p.source.(commitSource); p.options.Replace {
		deleted = stored
	} else if isCommit {
		if deleted, err = p.selectUpstreamDeletions(ctx, source, reader, stored); err != nil {
			return err
		}
	}
	writes, err := p.planOverwrites(ctx, deleted, nil)
	if err != nil {
		return err
	}
	if err := p.checkDroppedReverts(ctx, reader, deleted); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(stored, func(current client.Entry) bool {
		return slices.ContainsFunc(writes, func(write overwrite) bool { return write.current.Path == current.Path })
	})
	for _, current := range remaining {
		if hasCollision(current.Path, p.writtenPaths, p.writtenDirectories) {
			p.refusals.add(current.Path, fmt.Errorf("saved at position %d, and collides with a file or directory of the source", current.Version))
		} else if current.Version <= p.replacePosition {
			p.refusals.add(current.Path, fmt.Errorf("saved at position %d, and the interrupted --replace had yet to delete it", current.Version))
		}
	}
	if p.result.Commit != "" {
		p.mutex.Lock()
		p.surplusFiles = append(p.surplusFiles, remaining...)
		p.mutex.Unlock()
	}
	if err := p.updateSuperseded(ctx, remaining, false); err != nil {
		return err
	}
	return p.checkOverwrites(ctx, reader, writes)
}

// findReplacePosition returns the start of an interrupted --replace that this import would complete, or 0.
// That run had yet to delete the surplus files up to there. It needs the results of checkSourceFiles.
func (p *importPlan) findReplacePosition(ctx context.Context) (position uint64, _ error) {
	if p.options.Replace {
		return 0, nil
	}
	if p.resumesReplace.Load() {
		position = p.findResumedPosition()
	}
	attempts := slices.DeleteFunc(p.lineage.listActive(), func(attempt importAttempt) bool {
		isSameProject := p.hasSameSource(attempt) || attempt.Commit != "" && p.result.Commit != "" && p.sharesPath.Load()
		return !attempt.IsReplace || !isSameProject
	})
	if len(attempts) == 0 {
		return position, nil
	}
	tree, err := loadExportedTree(ctx, p.store, lineage{attempts: attempts}, p.existing.Position())
	if err != nil || !tree.isPartial() {
		return position, err
	}
	return attempts[len(attempts)-1].Position, nil
}

// selectUpstreamDeletions returns those of stored that an ancestor of the source has.
func (p *importPlan) selectUpstreamDeletions(
	ctx context.Context, source commitSource, reader contentReader, stored []client.Entry,
) ([]client.Entry, error) {
	var deleted []client.Entry
	remaining := slices.Clone(stored)
	selectEntries := func(isDeleted func(client.Entry) bool) {
		for _, current := range remaining {
			if isDeleted(current) {
				deleted = append(deleted, current)
			}
		}
		remaining = slices.DeleteFunc(remaining, isDeleted)
	}
	isDeleted := map[string]bool{}
	for _, current := range stored {
		var err error
		if isDeleted[current.Path], err = p.isDeletedUpstream(ctx, reader, current); err != nil {
			return nil, err
		}
	}
	selectEntries(func(current client.Entry) bool { return isDeleted[current.Path] })
	for _, copied := range p.copies {
		if copied.isImport {
			continue
		}
		committed, err := copied.findFiles(ctx,
			slices.DeleteFunc(slices.Clone(remaining), func(current client.Entry) bool { return current.Version > copied.position }))
		if err != nil {
			return nil, err
		}
		selectEntries(func(current client.Entry) bool { return committed[current.Path].mode != 0 })
	}
	return deleted, p.checkImportedFiles(ctx, source, remaining)
}

// isDeletedUpstream reports whether the commits since the last import deleted current. A path that upstream had only between
// two imports counts too. If an import wrote it, it is another repository's, and counts only if upstream had that content.
func (p *importPlan) isDeletedUpstream(ctx context.Context, reader contentReader, current client.Entry) (bool, error) {
	if p.upstreamDeletions[current.Path] || p.upstreamEdits[current.Path] == nil {
		return p.upstreamDeletions[current.Path], nil
	}
	if origin, err := p.findOrigin(ctx, current.Version); err != nil || origin.commit == "" {
		return true, err
	}
	for _, file := range p.upstreamEdits[current.Path] {
		if committed, err := hashFiles(reader, []sourceFile{file}); err != nil || committed[file.path].SHA256 == current.SHA256 {
			return true, err
		}
	}
	return false, nil
}

// checkImportedFiles refuses those of stored that another commit brought, if git cannot say whether the source deleted them.
func (p *importPlan) checkImportedFiles(ctx context.Context, source commitSource, stored []client.Entry) (err error) {
	// Without a shared path the source is another project, which is added to the tree.
	isOtherVersion := p.sharesPath.Load() && !p.isDescendant
	var previousFiles map[string]sourceFile
	if isOtherVersion {
		if previousFiles, err = p.findPreviousFiles(ctx, source, stored); err != nil {
			return err
		}
	}
	for _, current := range stored {
		isImported := previousFiles[current.Path].mode != 0 || isOtherVersion && p.possibleDeletions[current.Path]
		if !isImported {
			if isImported, err = p.isFromOtherCommit(ctx, current, isOtherVersion); err != nil {
				return err
			}
		}
		if isImported {
			p.refusals.add(current.Path, errUnknownDeletion)
		} else if p.upstreamEdits[current.Path] != nil {
			p.refusals.add(current.Path, p.describeAmbiguousDeletion())
		}
	}
	return nil
}

// findPreviousFiles returns those of stored that the last imported commit has or, if the repository lacks it, may have.
func (p *importPlan) findPreviousFiles(ctx context.Context, source commitSource, stored []client.Entry) (map[string]sourceFile, error) {
	if p.hasPreviousCommit {
		return commitSource{source.repository, p.lineage.newest.Commit}.findFiles(ctx, stored)
	}
	if len(stored) == 0 {
		return nil, nil
	}
	entries, err := p.store.NewSnapshot(p.lineage.newest.Position).StatFiles(ctx, listPaths(stored))
	if err != nil {
		return nil, err
	}
	return p.selectPossiblyImported(ctx, entries)
}

// isFromOtherCommit reports whether an unfinished import of a commit wrote the path or, with includesComplete, any wrote its version.
func (p *importPlan) isFromOtherCommit(ctx context.Context, current client.Entry, includesComplete bool) (bool, error) {
	if !includesComplete && current.Version <= p.lineage.newest.Position {
		return false, nil
	}
	origin, err := p.findOrigin(ctx, current.Version)
	if err != nil || origin.commit != "" || len(p.unfinished) == 0 {
		return origin.commit != "", err
	}
	for edit, err := range p.listEdits(ctx, current.Path, max(p.unfinished[0].Position, p.lineage.newest.Position), current.Version-1) {
		if err != nil || edit.entry.Version == 0 || p.classifyChange(edit.published).commit != "" {
			return edit.entry.Version != 0, err
		}
	}
	return false, nil
}
