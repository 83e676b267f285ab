package gitbridge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/diff/linediff"
)

// Git merges net differences. If an export undoes an earlier one that is not its merge base, the undo is
// no difference, and the merge keeps the earlier change. So an export can hold a path's state and still not deliver it.

// loadedFile is one state of a path. An absent one has mode 0.
type loadedFile struct {
	mode    client.Mode
	content []byte
}

func loadSourceFile(reader contentReader, file sourceFile) (loaded loadedFile, err error) {
	if file.mode != 0 {
		err = reader.readContents([]sourceFile{file}, func(_ int, content []byte) { loaded = loadedFile{file.mode, content} })
	}
	return loaded, err
}

func (s commitSource) loadFile(ctx context.Context, reader contentReader, path string) (loadedFile, error) {
	files, err := s.findFiles(ctx, []client.Entry{{Path: path}})
	if err != nil {
		return loadedFile{}, err
	}
	return loadSourceFile(reader, files[path])
}

// loadStoredFile returns the state that an export of position has. A version that does not decode counts as fallback.
func (p *importPlan) loadStoredFile(ctx context.Context, position uint64, path string, fallback loadedFile) (loadedFile, error) {
	if entry, err := p.statPath(ctx, position, path); err != nil || entry.Version == 0 {
		return loadedFile{}, err
	}
	file, err := p.store.NewSnapshot(position).ReadFile(ctx, path)
	if errors.Is(err, client.ErrUndecodableContent) {
		return fallback, nil
	}
	return loadedFile{file.Mode, file.Content}, err
}

// loadBaseFile returns the state of path in the commit that a new export descends from.
func (p *importPlan) loadBaseFile(ctx context.Context, reader contentReader, source commitSource, path string) (loadedFile, error) {
	if p.hasPreviousCommit {
		return commitSource{source.repository, p.lineage.newest.Commit}.loadFile(ctx, reader, path)
	}
	return p.loadStoredFile(ctx, p.exactPosition, path, loadedFile{})
}

// exportedEdit is an exported state of a path, between its imported and its current one.
type exportedEdit struct {
	base, exported, current loadedFile
}

// remainsIn reports whether file has a part of the edit that current undoes. With countsConflict,
// so does a file in which the lines of that part were changed again.
func (e exportedEdit) remainsIn(file loadedFile, countsConflict bool) bool {
	switch {
	case e.base.mode == 0:
		return e.exported.mode != 0 && e.current.mode == 0 && file.mode != 0
	case e.current.mode == 0:
		return false
	case e.exported.mode == 0:
		return file.mode == 0 && e.current.mode == e.base.mode && bytes.Equal(e.current.content, e.base.content)
	case file.mode == 0:
		return false
	case e.exported.mode != e.base.mode && e.current.mode == e.base.mode && file.mode == e.exported.mode:
		return true
	}
	// merged is git's merge of the two exports. Outside its conflicts, it differs from current by the undone edits.
	merged, conflictCount := linediff.MergeTexts(e.base.content, e.exported.content, e.current.content, "", "")
	if countsConflict && conflictCount == 0 {
		if _, conflictCount := linediff.MergeTexts(merged, file.content, e.current.content, "", ""); conflictCount > 0 {
			return true
		}
	}
	return linediff.HasCommonEdit(e.current.content, merged, file.content)
}

// listExports returns those of p.exports with a position from start and before end, newest first.
func (p *importPlan) listExports(start, end uint64) (exports []treeCopy) {
	for _, copied := range p.exports {
		if start <= copied.position && copied.position < end {
			exports = append(exports, copied)
		}
	}
	return exports
}

func selectMergedExports(exports []treeCopy) []treeCopy {
	return slices.DeleteFunc(slices.Clone(exports), func(copied treeCopy) bool { return !copied.isMerged })
}

// listUndoneExports returns a position for each exported edit that the store has undone and write would restore.
func (p *importPlan) listUndoneExports(ctx context.Context, reader contentReader, write overwrite) (positions []uint64, _ error) {
	source, isCommit := p.source.(commitSource)
	if !isCommit || len(p.listExports(0, write.lastEdit)) == 0 {
		return nil, nil
	}
	var edit exportedEdit
	var target loadedFile
	path, end, isLoaded := write.current.Path, write.lastEdit, false
	for earlier, err := range p.listEdits(ctx, path, p.exactPosition, write.lastEdit-1) {
		if err != nil || p.classifyChange(earlier.published).isReplaceable {
			return positions, err
		}
		exports := p.listExports(earlier.published.Position, end)
		if end = earlier.published.Position; len(exports) == 0 {
			continue
		}
		if !isLoaded {
			var baseErr, currentErr error
			edit.base, baseErr = p.loadBaseFile(ctx, reader, source, path)
			edit.current, currentErr = p.loadStoredFile(ctx, write.lastEdit, path, edit.base)
			if target, err = loadSourceFile(reader, write.file); cmp.Or(baseErr, currentErr, err) != nil {
				return nil, cmp.Or(baseErr, currentErr, err)
			}
			isLoaded = true
		}
		if edit.exported, err = p.loadStoredFile(ctx, end, path, edit.base); err != nil {
			return nil, err
		}
		if edit.remainsIn(target, len(selectMergedExports(exports)) > 0) {
			if isCommitted, err := p.isUndoCommitted(ctx, reader, write, edit, exports); err != nil {
				return nil, err
			} else if !isCommitted {
				positions = append(positions, exports[0].position)
			}
		}
	}
	return positions, nil
}

// isUndoCommitted reports whether a commit lacks edit although it descends from exports, which hold it.
// If the source has merged the path's current state, only its own history counts: its users expect that it has the undo.
func (p *importPlan) isUndoCommitted(
	ctx context.Context, reader contentReader, write overwrite, edit exportedEdit, exports []treeCopy,
) (bool, error) {
	laterExports := p.listExports(exports[0].position+1, unboundedPosition)
	laterExports = slices.DeleteFunc(laterExports, func(copied treeCopy) bool { return copied.isUncounted })
	if len(selectMergedExports(p.listExports(write.lastEdit, unboundedPosition))) > 0 {
		laterExports = selectMergedExports(laterExports)
	}
	for _, later := range laterExports {
		// A merged export must descend from every merged one: it delivers no undo to a squashed copy of its own ancestor.
		candidates, ancestorCount := exports, 0
		if later.isMerged {
			candidates = selectMergedExports(exports)
		}
		for _, earlier := range candidates {
			if isAncestor, err := later.hasAncestor(ctx, earlier.commit); err != nil {
				return false, err
			} else if isAncestor {
				ancestorCount++
			}
		}
		if ancestorCount == 0 || later.isMerged && ancestorCount < len(candidates) {
			continue
		}
		if file, err := later.loadFile(ctx, reader, write.current.Path); err != nil || !edit.remainsIn(file, false) {
			return err == nil, err
		}
	}
	return false, nil
}

// hasAncestor is true for s.commit itself, and false for a commit that the repository lacks.
func (s commitSource) hasAncestor(ctx context.Context, commit string) (bool, error) {
	mergeBase, err := s.findMergeBase(ctx, s.commit, commit)
	return mergeBase != "" && mergeBase == commit, err
}

// findUndoneTip returns the newest export that HEAD has merged since base, if the store has changed one of its paths again, or "".
// A new branch continues it, which makes it the merge base.
func (r *exportRun) findUndoneTip(ctx context.Context, base string) (tip string, _ error) {
	head, err := r.resolveCommit(ctx, "HEAD")
	if err != nil || head == "" {
		return "", err
	}
	var position uint64
	err = commitSource{r.repository, head}.visitExports(ctx, "^"+base, func(commit string, text []byte, _ bool) {
		if exported := parseExportedCommit(text); exported != nil && position < exported.position && exported.position < r.options.Position {
			tip, position = commit, exported.position
		}
	})
	if err != nil || tip == "" {
		return "", err
	}
	mergeBase, err := r.findMergeBase(ctx, tip, base)
	if err != nil || mergeBase == "" {
		return "", err
	}
	isExported := map[string]bool{}
	if err := r.collectPaths(ctx, isExported, []string{tip, "^" + mergeBase}, "-m"); err != nil {
		return "", err
	}
	for difference, err := range r.store.NewSnapshot(position).ListDifferences(ctx, r.options.Position, "") {
		if err != nil || isExported[difference.Path] && hashEntry(difference.Old) != hashEntry(difference.New) {
			return tip, err
		}
	}
	return "", nil
}
