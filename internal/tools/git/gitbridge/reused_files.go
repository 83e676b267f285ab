package gitbridge

import (
	"context"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// An import skips an agent's file that equals the commit's, so the history does not show that the commit has it.
// A reuse record bounds the versions of such files, for a later import from a clone that lacks the commit.
// A path list record names the files within that bound which the commit does not have.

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

// recordAbsentPaths lists the surplus files that selectPossiblyImported would otherwise take for this commit's.
// It lists none beside another repository, whose next import must not take its own deleted files for unmerged ones.
func (r *importRun) recordAbsentPaths(ctx context.Context) (err error) {
	if r.plan == nil || len(r.lineage.imports) > 0 && !r.plan.sharesPath.Load() {
		return nil
	}
	bound := max(r.plan.reusedPosition, r.lineage.findReuseBound())
	if r.result.Position <= min(r.lineage.legacyEnd, r.existing.Position()) {
		bound = r.result.Position // findReuseBound will take this import for an earlier release's
	}
	slices.SortFunc(r.plan.surplusFiles, func(left, right client.Entry) int { return strings.Compare(left.Path, right.Path) })
	var files []sourceFile
	for entries := range slices.Chunk(r.plan.surplusFiles, maxChangeFiles) {
		if slices.ContainsFunc(entries, func(entry client.Entry) bool { return entry.Version > bound }) {
			if entries, err = r.store.NewSnapshot(bound).StatFiles(ctx, listPaths(entries)); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			if entry.Version != 0 {
				files = append(files, sourceFile{path: entry.Path})
			}
		}
		r.options.MarkProgress()
	}
	if len(files) == 0 {
		return nil
	}
	for _, entry := range r.plan.surplusFiles {
		if origin, err := r.plan.findOrigin(ctx, entry.Version); err != nil || origin.commit != "" {
			return err
		}
		r.options.MarkProgress()
	}
	return r.recordPathList(ctx, protocol.PathsAbsent, files)
}

// selectPossiblyImported returns those of entries, which are of the last import's position, that its commit may have:
// the paths that existed at findReuseBound or that an import has written since, unless the commit's record lists them as absent.
func (p *importPlan) selectPossiblyImported(ctx context.Context, entries []client.Entry) (map[string]sourceFile, error) {
	bound := min(p.lineage.findReuseBound(), p.lineage.newest.Position)
	var candidates []sourceFile
	for _, entry := range entries {
		if entry.Version != 0 && p.absentPaths[entry.Path] == "" {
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
