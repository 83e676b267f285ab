package gitbridge

import (
	"context"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
)

// overwrite changes a path from its stored state to the source's. An absent state has mode 0.
type overwrite struct {
	current, target client.Entry
	lastEdit        uint64
}

// canceledEdits is a path whose unexported edits ended where they began, and the hashes that it had in between.
// The zero hash is a deletion.
type canceledEdits struct {
	overwrite
	hashes []client.Hash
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

// isEditOfSource reports whether an interrupted import of this source had finished with the path before an agent edited it.
// Such an edit stays, as it would have without the interruption.
func (p *importPlan) isEditOfSource(ctx context.Context, write overwrite) (bool, error) {
	index := slices.IndexFunc(p.unfinished, func(attempt importAttempt) bool {
		return attempt.Commit == p.result.Commit && (attempt.Commit != "" || attempt.Directory == p.directoryID)
	})
	if index < 0 || write.lastEdit <= p.unfinished[index].Position {
		return false, nil
	}
	for edit, err := range p.listEdits(ctx, write.current.Path, p.unfinished[index].Position, write.lastEdit) {
		if err != nil || p.classifyChange(edit.published) != (changeOrigin{}) {
			return isSameFile(edit.entry, write.target), err
		}
	}
	initial, err := p.statPath(ctx, p.unfinished[index].Position, write.current.Path)
	return isSameFile(initial, write.target), err
}

// checkOverwrites adds a refusal for each of writes that would undo work which git does not have.
func (p *importPlan) checkOverwrites(ctx context.Context, reader contentReader, writes []overwrite) error {
	var pending []overwrite
	var files []sourceFile
	for _, write := range writes {
		if write.lastEdit <= p.exactPosition {
			continue
		}
		if origin, err := p.findOrigin(ctx, write.lastEdit); err != nil {
			return err
		} else if !origin.isReplaceable {
			pending, files = append(pending, write), append(files, sourceFile{path: write.current.Path})
		}
	}
	positions, err := p.findPreservedPositions(ctx, reader, files)
	if err != nil {
		return err
	}
	for _, write := range pending {
		if position := max(positions[write.current.Path], p.exactPosition); position < write.lastEdit {
			if err := p.checkUnexportedEdits(ctx, write, position); err != nil {
				return err
			}
		}
	}
	return nil
}

// findPreservedPositions maps each path to the newest position whose state of that path one of p.copies holds.
func (p *importPlan) findPreservedPositions(ctx context.Context, reader contentReader, files []sourceFile) (map[string]uint64, error) {
	positions := map[string]uint64{}
	for _, copied := range p.copies {
		if len(files) == 0 {
			break
		}
		stored, err := statFiles(ctx, p.store.NewSnapshot(copied.position), files)
		if err != nil {
			return nil, err
		}
		paths, err := copied.selectPreservedPaths(ctx, reader, stored)
		if err != nil {
			return nil, err
		}
		for _, path := range paths {
			positions[path] = copied.position
		}
		files = slices.DeleteFunc(files, func(file sourceFile) bool { return positions[file.path] != 0 })
	}
	return positions, nil
}

// checkUnexportedEdits refuses write unless the edits since basePosition, or since a later import wrote the path, cancel out.
func (p *importPlan) checkUnexportedEdits(ctx context.Context, write overwrite, basePosition uint64) error {
	var hashes []client.Hash
	for edit, err := range p.listEdits(ctx, write.current.Path, basePosition, write.lastEdit-1) {
		if err != nil {
			return err
		}
		if p.classifyChange(edit.published).isReplaceable {
			basePosition = edit.published.Position
			break
		}
		if edit.entry.SHA256 != write.current.SHA256 {
			hashes = append(hashes, edit.entry.SHA256)
		}
	}
	base, err := p.statPath(ctx, basePosition, write.current.Path)
	if !isSameFile(base, write.current) || slices.Contains(hashes, write.target.SHA256) {
		p.refuseOverwrite(write)
	} else if len(hashes) > 0 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.canceled[write.current.Path] = canceledEdits{write, hashes}
	}
	return err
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
		if slices.Contains(edits.hashes, entries[file.path].SHA256) {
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
