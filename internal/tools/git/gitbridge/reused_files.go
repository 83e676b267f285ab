package gitbridge

import (
	"context"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// An import skips an agent's file that equals the commit's, so the history does not show that the commit has it.
// A reuse record bounds the versions of such files, for a later import from a clone that lacks the commit.

// updateReusedPosition takes the stored entries of the source's paths.
func (p *importPlan) updateReusedPosition(ctx context.Context, stored []client.Entry) error {
	if p.result.Commit == "" || p.options.Replace {
		return nil
	}
	p.mutex.Lock()
	position := max(p.reusedPosition, p.lineage.findReuseBound())
	p.mutex.Unlock()
	for _, current := range stored {
		if current.Version <= position {
			continue
		}
		if origin, err := p.findOrigin(ctx, current.Version); err != nil {
			return err
		} else if origin.commit == "" {
			position = current.Version
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reusedPosition = max(p.reusedPosition, position)
	return nil
}

// findReuseBound returns a position after which no import of a commit has skipped an agent's version.
func (l lineage) findReuseBound() uint64 {
	isLegacy := func(record protocol.ImportRecord) bool { return record.Position <= l.legacyEnd }
	return max(l.reusedPosition, l.findImport(isExactImport).Position, l.findImport(isLegacy).Position)
}

func (r *importRun) recordReusedPosition(ctx context.Context) error {
	position := r.existing.Position()
	if r.plan != nil && !r.options.Replace {
		position = r.plan.reusedPosition
	}
	if r.result.Commit == "" || r.result.IsExact || position <= r.lineage.findReuseBound() {
		return nil
	}
	return r.sequencers.PutImportTag(ctx, protocol.FormatReuseTagName(r.result.Commit, position), 0)
}

// selectPossiblyImported returns those of entries, which are of the last import's position, that its commit may have:
// the paths that existed at findReuseBound or that an import has written since.
func (p *importPlan) selectPossiblyImported(ctx context.Context, entries []client.Entry) (map[string]sourceFile, error) {
	bound := min(p.lineage.findReuseBound(), p.lineage.newest.Position)
	var candidates []sourceFile
	for _, entry := range entries {
		if entry.Version != 0 {
			candidates = append(candidates, sourceFile{path: entry.Path, mode: entry.Mode})
		}
	}
	boundEntries, err := statFiles(ctx, p.store.NewSnapshot(bound), candidates)
	if err != nil {
		return nil, err
	}
	files := map[string]sourceFile{}
	for index, file := range candidates {
		if boundEntries[index].Version != 0 {
			files[file.path] = file
			continue
		}
		for edit, err := range p.listEdits(ctx, file.path, bound, p.lineage.newest.Position) {
			if err != nil {
				return nil, err
			}
			if p.classifyChange(edit.published).commit != "" {
				files[file.path] = file
				break
			}
		}
	}
	return files, nil
}
