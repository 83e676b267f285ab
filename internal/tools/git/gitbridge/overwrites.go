package gitbridge

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// overwrite changes a path from its stored state to the source's. An absent state has mode 0.
type overwrite struct {
	current, target client.Entry
	lastEdit        uint64
	// file is the source's file, or zero for a deletion.
	file sourceFile
}

// canceledEdits is a path whose unexported edits ended where they began.
type canceledEdits struct {
	overwrite
	// versions maps each hash that the path had in between to a version. A deletion has the zero hash and version 0.
	versions map[client.Hash]uint64
}

func isSameFile(left, right client.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

func (p *importPlan) statPath(ctx context.Context, position uint64, path string) (client.Entry, error) {
	entries, err := statFiles(ctx, p.store.NewSnapshot(position), []sourceFile{{path: path}})
	if err != nil {
		return client.Entry{}, err
	}
	return entries[0], nil
}

func (r *importRun) hasSameSource(attempt importAttempt) bool {
	return attempt.Commit == r.result.Commit && attempt.Directory == r.directoryID
}

// findResumedPosition returns the position at which the first unfinished import of the source's commit began, or 0.
// If a version up to there differs from the commit's, that import had options.Replace, or it would not have begun.
func (p *importPlan) findResumedPosition() uint64 {
	if index := slices.IndexFunc(p.unfinished, p.hasSameSource); index >= 0 && p.result.Commit != "" {
		return p.unfinished[index].Position
	}
	return 0
}

// isEditOfSource reports whether an interrupted import of this source had finished with the path before an agent edited it.
// Such an edit stays, as it would have without the interruption, unless it undoes the import's change or options.Replace is set.
func (p *importPlan) isEditOfSource(ctx context.Context, write overwrite) (bool, error) {
	index := slices.IndexFunc(p.unfinished, p.hasSameSource)
	if index < 0 || p.options.Replace || write.lastEdit <= p.unfinished[index].Position {
		return false, nil
	}
	initial, err := p.statPath(ctx, p.unfinished[index].Position, write.current.Path)
	if err != nil || isSameFile(initial, write.current) {
		return false, err
	}
	for edit, err := range p.listEdits(ctx, write.current.Path, p.unfinished[index].Position, write.lastEdit) {
		if err != nil || p.classifyChange(edit.published) != (changeOrigin{}) {
			return isSameFile(edit.entry, write.target), err
		}
	}
	return isSameFile(initial, write.target), nil
}

// checkOverwrites adds a refusal for each of writes that would undo work which git does not have.
func (p *importPlan) checkOverwrites(ctx context.Context, reader contentReader, writes []overwrite) error {
	var pending []overwrite
	var files []sourceFile
	for _, write := range writes {
		if write.lastEdit <= p.exactPosition {
			continue
		}
		origin, err := p.findOrigin(ctx, write.lastEdit)
		if err != nil {
			return err
		}
		p.replacesWork.CompareAndSwap(false, origin.commit == "" && !origin.isRolledBack)
		if !origin.isReplaceable {
			pending, files = append(pending, write), append(files, sourceFile{path: write.current.Path})
		}
	}
	positions, err := p.findPreservedPositions(ctx, reader, p.copies, files)
	if err != nil {
		return err
	}
	for _, write := range pending {
		if position := max(positions[write.current.Path], p.exactPosition); position < write.lastEdit {
			if err := p.checkUnexportedEdits(ctx, reader, write, position); err != nil {
				return err
			}
		}
	}
	return nil
}

// findPreservedPositions maps each path to the newest position whose state of that path one of copies holds.
func (p *importPlan) findPreservedPositions(
	ctx context.Context, reader contentReader, copies []treeCopy, files []sourceFile,
) (map[string]uint64, error) {
	positions := map[string]uint64{}
	for index, copied := range copies {
		if len(files) == 0 {
			break
		}
		stored, err := statFiles(ctx, p.store.NewSnapshot(copied.position), files)
		if err != nil {
			return nil, err
		}
		paths, merged, err := copied.selectPreservedPaths(ctx, reader, stored)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			positions[path] = copied.position
		}
		mergedPositions, err := p.findMergedPositions(ctx, reader, copied, copies[index+1:], merged)
		if err != nil {
			return nil, err
		}
		maps.Copy(positions, mergedPositions)
		files = slices.DeleteFunc(files, func(file sourceFile) bool { _, isFound := positions[file.path]; return isFound })
	}
	return positions, nil
}

// findMergedPositions is findPreservedPositions for the files that the rewritten export copied has merged with upstream's edits.
// A cherry-pick takes one commit's edits, so copied counts only if it has those since the import, or since a state that olderCopies hold.
func (p *importPlan) findMergedPositions(
	ctx context.Context, reader contentReader, copied treeCopy, olderCopies []treeCopy, merged []sourceFile,
) (map[string]uint64, error) {
	var incomplete []sourceFile
	positions, importPosition := map[string]uint64{}, p.lineage.findImportAt(copied.position).Position
	for _, file := range merged {
		positions[file.path] = copied.position
		if isOmitted, err := p.omitsEdit(ctx, reader, file, importPosition, copied.position); err != nil {
			return nil, err
		} else if isOmitted {
			incomplete = append(incomplete, file)
		}
	}
	olderPositions, err := p.findPreservedPositions(ctx, reader, olderCopies, slices.Clone(incomplete))
	if err != nil {
		return nil, err
	}
	for _, file := range incomplete {
		if isOmitted, err := p.omitsEdit(ctx, reader, file, max(olderPositions[file.path], importPosition), copied.position); err != nil {
			return nil, err
		} else if isOmitted {
			positions[file.path] = olderPositions[file.path]
		}
	}
	return positions, nil
}

// omitsEdit reports whether the committed file lacks a part of the stored edit from position start to end, other than by a conflict.
func (p *importPlan) omitsEdit(ctx context.Context, reader contentReader, file sourceFile, start, end uint64) (bool, error) {
	before, beforeErr := p.statPath(ctx, start, file.path)
	after, afterErr := p.statPath(ctx, end, file.path)
	committed, readErr := readCommittedState(reader, file)
	if err := cmp.Or(beforeErr, afterErr, readErr); err != nil {
		return false, err
	}
	states, err := p.readStoredStates(ctx, before, after)
	if errors.Is(err, client.ErrUndecodableContent) { // no export has such a version
		return false, nil
	}
	return err == nil && !findRevertedChange(states[0], states[1], committed).isEmpty(), err
}

// checkUnexportedEdits refuses write unless the edits since basePosition, or since a later import wrote the path, cancel out.
func (p *importPlan) checkUnexportedEdits(ctx context.Context, reader contentReader, write overwrite, basePosition uint64) error {
	edits := canceledEdits{write, map[client.Hash]uint64{}}
	var sourceHasCanceledMode bool
	for edit, err := range p.listEdits(ctx, write.current.Path, basePosition, write.lastEdit-1) {
		if err != nil {
			return err
		}
		if p.classifyChange(edit.published).isReplaceable {
			basePosition = edit.published.Position
			break
		}
		if mode := edit.entry.Mode; mode != 0 && mode != write.current.Mode && mode == write.target.Mode {
			sourceHasCanceledMode = true
		}
		if edit.entry.SHA256 != write.current.SHA256 {
			edits.versions[edit.entry.SHA256] = edit.entry.Version
		}
	}
	base, err := p.statPath(ctx, basePosition, write.current.Path)
	isUndone := sourceHasCanceledMode || !isSameFile(base, write.current)
	if err == nil && !isUndone {
		isUndone, err = p.sourceHasCanceledEdit(ctx, reader, edits)
	}
	if isUndone {
		p.refuseOverwrite(write)
	} else if len(edits.versions) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.canceled[write.current.Path] = edits
	}
	return err
}

// sourceHasCanceledEdit reports whether the source creates or deletes the path as one of edits did, or
// whether merging one of them into the source's file would change nothing.
func (p *importPlan) sourceHasCanceledEdit(ctx context.Context, reader contentReader, edits canceledEdits) (bool, error) {
	_, hasEqualVersion := edits.versions[edits.target.SHA256]
	if hasEqualVersion || len(edits.versions) == 0 || edits.target.Mode == 0 {
		return hasEqualVersion, nil
	} else if edits.current.Mode == 0 {
		return true, nil
	}
	var target, base []byte
	if err := reader.readContents([]sourceFile{edits.file}, func(_ int, content []byte) { target = content }); err != nil {
		return false, err
	}
	for index, version := range append([]uint64{edits.current.Version}, slices.Sorted(maps.Values(edits.versions))...) {
		if version == 0 {
			continue
		}
		file, err := p.store.NewSnapshot(version).ReadFile(ctx, edits.current.Path)
		switch {
		case errors.Is(err, client.ErrUndecodableContent): // no export has such a version
		case err != nil:
			return false, err
		case index == 0:
			base = file.Content
		default:
			if merged, conflictCount := linediff.MergeTexts(base, target, file.Content, "", ""); conflictCount == 0 && bytes.Equal(merged, target) {
				return true, nil
			}
		}
	}
	return false, nil
}

// checkCanceledEdits refuses the paths of which upstream has had an intermediate version, as after
// a squash merge without trailers. Undoing that version is then work that git does not have.
func (p *importPlan) checkCanceledEdits(ctx context.Context, source commitSource) error {
	if len(p.canceled) == 0 {
		return nil
	}
	reader, err := source.openContentReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	revisions := []string{source.commit}
	if p.hasPreviousCommit {
		revisions = append(revisions, "^"+p.lineage.newest.Commit)
	}
	for file, err := range source.listCommittedFiles(ctx, revisions, "-m") {
		if err != nil {
			return err
		}
		edits, isCanceled := p.canceled[file.path]
		if !isCanceled {
			continue
		}
		entries, err := hashFiles(reader, []sourceFile{file})
		if err != nil {
			return err
		}
		if _, isIntermediate := edits.versions[entries[file.path].SHA256]; isIntermediate {
			p.refuseOverwrite(edits.overwrite)
			delete(p.canceled, file.path)
		}
	}
	return nil
}

func (p *importPlan) refuseOverwrite(write overwrite) {
	action := "saved"
	if write.current.Version == 0 {
		action = "deleted"
	}
	p.refusals.add(write.current.Path, fmt.Errorf("%s at position %d", action, write.lastEdit))
}
