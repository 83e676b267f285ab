package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/client"
)

// listMergedExports returns the exports that entered the source's history after the last imported commit, newest first.
// It leaves out an export that a child or the same squash continues, because git merged the two as one difference.
func (p *importPlan) listMergedExports(ctx context.Context, source commitSource) ([]treeCopy, error) {
	if !p.hasPreviousCommit || p.options.DiscardReverts {
		return nil, nil
	}
	var quoted []quotedExport
	isContinued := map[string]bool{}
	err := source.visitExports(ctx, "^"+p.lineage.newest.Commit, func(commit string, text []byte, isRewritten bool) {
		quoted = append(quoted, source.parseQuotedExports(commit, text, isRewritten)...)
		if exported := parseExportedCommit(text); exported != nil {
			isContinued[exported.firstParent] = true
		}
	})
	if err != nil {
		return nil, err
	}
	exports, err := p.verifyExports(ctx, slices.DeleteFunc(quoted, func(export quotedExport) bool {
		return isContinued[export.commit] && !export.isRewritten
	}))
	sortNewestFirst(exports)
	isListed := map[string]bool{}
	return slices.DeleteFunc(exports, func(export treeCopy) bool {
		isRepeated := isListed[export.commit]
		isListed[export.commit] = true
		return isRepeated
	}), err
}

// checkDroppedReverts refuses each path of stored at which the source has a merged export's change that agents have reverted.
// The entries of stored are current, and differ from the source.
func (p *importPlan) checkDroppedReverts(ctx context.Context, reader contentReader, stored []client.Entry) error {
	current, lastChecked := map[string]client.Entry{}, map[string]client.Entry{}
	p.mutex.Lock()
	for _, entry := range stored {
		if !p.keptPaths[entry.Path] {
			current[entry.Path], lastChecked[entry.Path] = entry, entry
		}
	}
	p.mutex.Unlock()
	bases := &baseFileCache{stored, map[string]map[string]sourceFile{}}
	for _, export := range p.mergedExports {
		p.options.MarkProgress()
		var files []sourceFile
		for path, entry := range current {
			if entry.Version == 0 || entry.Version > export.position {
				files = append(files, sourceFile{path: path})
			}
		}
		exported, err := statFiles(ctx, p.store.NewSnapshot(export.position), files)
		if err != nil {
			return err
		}
		exported = slices.DeleteFunc(exported, func(entry client.Entry) bool {
			isChecked := isSameFile(entry, lastChecked[entry.Path]) || isSameFile(entry, current[entry.Path])
			lastChecked[entry.Path] = entry
			return isChecked
		})
		reverted, err := p.findRevertedChanges(ctx, reader, bases, export, exported, current)
		if err == nil {
			err = p.retainDroppedReverts(ctx, reader, export, reverted)
		}
		if err != nil {
			return err
		}
		for path := range reverted {
			p.droppedReverts.add(path, fmt.Errorf("exported at position %d, in commit %s", export.position, export.commit))
			delete(current, path)
		}
	}
	return nil
}

// checkSurplusReverts is checkDroppedReverts for the files that a refused import would keep, and the advised --replace delete.
func (p *importPlan) checkSurplusReverts(ctx context.Context, source commitSource) error {
	if p.refusals.count == 0 || len(p.mergedExports) == 0 {
		return nil
	}
	reader, err := source.openContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	for stored := range slices.Chunk(p.surplusFiles, maxPathArguments) {
		p.options.MarkProgress()
		if err := p.checkDroppedReverts(ctx, reader, stored); err != nil {
			return err
		}
	}
	return nil
}

// baseFileCache lets git run once for each imported commit, and not for each export that starts from it.
type baseFileCache struct {
	entries       []client.Entry
	filesByCommit map[string]map[string]sourceFile
}

// loadFiles returns the files of base at the paths of c.entries, or nil if the repository lacks that commit.
func (c *baseFileCache) loadFiles(ctx context.Context, base commitSource) (map[string]sourceFile, error) {
	files, isCached := c.filesByCommit[base.commit]
	if isCached {
		return files, nil
	}
	commit, err := base.resolveCommit(ctx, base.commit)
	if err == nil && commit != "" {
		files, err = base.findFiles(ctx, c.entries)
	}
	c.filesByCommit[base.commit] = files
	return files, err
}

// findRevertedChanges compares exported, the entries at export.position, with the export's own base and with current.
func (p *importPlan) findRevertedChanges(
	ctx context.Context, reader contentReader, bases *baseFileCache, export treeCopy, exported []client.Entry, current map[string]client.Entry,
) (map[string]revertedChange, error) {
	exported, err := p.excludeImportedPaths(ctx, exported, export.position)
	if err != nil || len(exported) == 0 {
		return nil, err
	}
	baseFiles, err := bases.loadFiles(ctx, commitSource{export.repository, p.lineage.findImportAt(export.position).Commit})
	if err != nil || baseFiles == nil {
		return nil, err
	}
	changes := map[string]revertedChange{}
	for _, entry := range exported {
		base, err := readCommittedState(reader, baseFiles[entry.Path])
		if err != nil {
			return nil, err
		}
		states, err := p.readStoredStates(ctx, entry, current[entry.Path])
		if errors.Is(err, client.ErrUndecodableContent) { // no export has such a version
			continue
		} else if err != nil {
			return nil, err
		}
		if reverted := findRevertedChange(base, states[0], states[1]); !reverted.isEmpty() {
			changes[entry.Path] = reverted
		}
	}
	return changes, nil
}

// excludeImportedPaths drops the entries whose path an import changed that began at or after position.
// A --replace removes exported work from the store, which must return once upstream has merged it.
func (p *importPlan) excludeImportedPaths(ctx context.Context, entries []client.Entry, position uint64) ([]client.Entry, error) {
	for _, attempt := range p.lineage.attempts {
		if attempt.Position < position || len(entries) == 0 {
			continue
		}
		files := make([]sourceFile, len(entries))
		for index, entry := range entries {
			files[index].path = entry.Path
		}
		before, beforeErr := statFiles(ctx, p.store.NewSnapshot(min(attempt.Position, p.existing.Position())), files)
		after, afterErr := statFiles(ctx, p.store.NewSnapshot(min(attempt.endPosition, p.existing.Position())), files)
		if err := errors.Join(beforeErr, afterErr); err != nil {
			return nil, err
		}
		var unchanged []client.Entry
		for index, entry := range entries {
			if !isSameFile(before[index], after[index]) {
				if writtenPaths, err := p.loadAttemptPaths(ctx, attempt); err != nil {
					return nil, err
				} else if writtenPaths[entry.Path] {
					continue
				}
			}
			unchanged = append(unchanged, entry)
		}
		entries = unchanged
	}
	// An earlier release's import recorded no start, so its changes cannot be told from the agents'.
	if position < p.lineage.findImportAt(p.lineage.legacyEnd).Position {
		return nil, nil
	}
	return entries, nil
}

// loadAttemptPaths returns the paths of attempt's own changes. Agents save between its positions too, above all if it was interrupted.
func (p *importPlan) loadAttemptPaths(ctx context.Context, attempt importAttempt) (map[string]bool, error) {
	load, _ := p.attemptPaths.LoadOrStore(attempt, sync.OnceValues(func() (map[string]bool, error) {
		paths := map[string]bool{}
		filter := client.HistoryFilter{From: attempt.Position + 1, To: min(attempt.endPosition, p.existing.Position())}
		for published, err := range p.store.ListHistory(ctx, filter) {
			if err != nil {
				return nil, err
			}
			p.options.MarkProgress()
			if published.Status == client.StatusApplied && attempt.isWriterOf(published) {
				for _, operation := range published.Operations {
					paths[operation.Path] = true
				}
			}
		}
		return paths, nil
	}))
	return load.(func() (map[string]bool, error))()
}

// retainDroppedReverts keeps of changes what the source, the export's commit and that commit's merged or exported descendants have.
// A descendant without a change has the revert as a difference: git's merge applies it, unless upstream decides otherwise.
func (p *importPlan) retainDroppedReverts(
	ctx context.Context, reader contentReader, export treeCopy, changes map[string]revertedChange,
) error {
	retainContained := func(path string, file sourceFile) error {
		reverted, isListed := changes[path]
		if !isListed {
			return nil
		}
		state, err := readCommittedState(reader, file)
		if changes[path] = reverted.selectContained(state); changes[path].isEmpty() {
			delete(changes, path)
		}
		return err
	}
	var entries []client.Entry
	for path := range changes {
		entries = append(entries, client.Entry{Path: path})
	}
	source := commitSource{export.repository, p.result.Commit}
	exportFiles, exportErr := export.findFiles(ctx, entries)
	sourceFiles, sourceErr := source.findFiles(ctx, entries)
	if err := errors.Join(exportErr, sourceErr); err != nil {
		return err
	}
	var renames map[string]sourceFile
	if slices.ContainsFunc(entries, func(entry client.Entry) bool {
		return exportFiles[entry.Path].mode != 0 && sourceFiles[entry.Path].mode == 0
	}) {
		var err error
		if renames, err = source.findRenames(ctx, export.commit, source.commit); err != nil {
			return err
		}
		maps.Copy(sourceFiles, renames)
	}
	originalPaths := map[string]string{}
	for _, entry := range entries {
		originalPaths[entry.Path], originalPaths[sourceFiles[entry.Path].path] = entry.Path, entry.Path
		err := errors.Join(retainContained(entry.Path, exportFiles[entry.Path]), retainContained(entry.Path, sourceFiles[entry.Path]))
		if err != nil {
			return err
		}
	}
	// A stash or another unmerged commit that is no export does not deliver the agents' revert.
	for _, revisions := range [][]string{{source.commit}, {"--all", "--encoding=UTF-8", "--grep=Cutlog-Position: "}} {
		if len(changes) == 0 {
			break
		}
		for file, err := range source.listCommittedFiles(ctx, append(revisions, "--ancestry-path", "^"+export.commit), "-m") {
			if _, isRenamed := renames[file.path]; err == nil && (!isRenamed || file.mode != 0) {
				err = retainContained(originalPaths[file.path], file)
			}
			if err != nil || len(changes) == 0 {
				return err
			}
		}
	}
	return nil
}

func readCommittedState(reader contentReader, file sourceFile) (state fileState, err error) {
	if state.mode = file.mode; file.mode != 0 {
		err = reader.readContents([]sourceFile{file}, func(_ int, content []byte) { state.content = content })
	}
	return state, err
}

func (p *importPlan) readStoredStates(ctx context.Context, entries ...client.Entry) ([]fileState, error) {
	states := make([]fileState, len(entries))
	for index, entry := range entries {
		if entry.Version == 0 {
			continue
		}
		file, err := p.store.NewSnapshot(entry.Version).ReadFile(ctx, entry.Path)
		if err != nil {
			return nil, err
		}
		states[index] = fileState{entry.Mode, file.Content}
	}
	return states, nil
}
