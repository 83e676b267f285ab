package storemerge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// maxOlderExports bounds the recorded exports from before the last import that a merge considers, and separately
// those that only trailers name. Each costs a read of the changed paths, and possibly a merge for each import since.
const maxOlderExports = 32

// loadExports adds the merged exports to b.ancestors, and the others to b.exports.
func (b *Bases) loadExports(ctx context.Context, tags []client.Tag) error {
	source := b.merger.source
	recorded, recordedErr := lineage.ListRecordedExports(ctx, tags, source.Repository)
	committed, parents, committedErr := lineage.ListCommittedExports(ctx, source.Repository, []string{source.ID}, listCommitIDs(b.ancestors))
	unmerged, _, unmergedErr := lineage.ListCommittedExports(ctx, source.Repository, nil, []string{source.ID}, "--all")
	isEnclosed, err := b.findEnclosedExports(ctx, committed, parents)
	if err := cmp.Or(recordedErr, committedErr, unmergedErr, err); err != nil {
		return err
	}
	var merged, enclosed []lineage.Export
	for _, export := range committed {
		switch {
		case export.IsRewritten:
			unmerged = append(unmerged, export)
		case isEnclosed[export.Commit]:
			enclosed = append(enclosed, export)
		default:
			merged = append(merged, export)
		}
	}
	var lastImportPosition uint64
	if len(b.ancestors) > 0 {
		lastImportPosition = b.ancestors[len(b.ancestors)-1].position
	}
	recorded, recordedErr = b.selectExports(ctx, recorded, lastImportPosition)
	merged, committedErr = b.selectExports(ctx, merged, 0)
	unmerged, unmergedErr = b.selectExports(ctx, append(unmerged, b.listOtherImports(tags)...), lineage.UnboundedPosition)
	enclosed, err = b.selectExports(ctx, enclosed, lineage.UnboundedPosition)
	if err := cmp.Or(recordedErr, committedErr, unmergedErr, err); err != nil {
		return err
	}
	var commits []string
	for _, export := range recorded {
		commits = append(commits, export.Commit)
	}
	isAncestor, err := b.merger.findAncestors(ctx, commits)
	for _, export := range recorded {
		switch {
		case isEnclosed[export.Commit]:
			enclosed = append(enclosed, export)
		case isAncestor[export.Commit]:
			merged = append(merged, export)
		default:
			unmerged = append(unmerged, export)
		}
	}
	b.addExports(merged, enclosed, unmerged)
	return err
}

func (b *Bases) addExports(merged, enclosed, unmerged []lineage.Export) {
	for _, export := range merged {
		b.ancestors = append(b.ancestors, ancestor{commit: export.Commit, position: export.Position})
	}
	slices.SortStableFunc(b.ancestors, func(left, right ancestor) int { return cmp.Compare(left.position, right.position) })
	b.isEnclosed = map[uint64]bool{}
	for _, export := range enclosed {
		b.isEnclosed[export.Position] = true
	}
	for _, export := range unmerged {
		b.isEnclosed[export.Position] = false
	}
	b.exports = slices.Sorted(maps.Keys(b.isEnclosed))
	hasCommit := map[uint64]bool{}
	for _, export := range slices.Concat(enclosed, unmerged) {
		if export.Commit != "" {
			hasCommit[export.Position] = true
		}
	}
	b.committedExports = slices.Sorted(maps.Keys(hasCommit))
}

// findEnclosedExports returns those of parents that are one of exports, and the parent of no commit of upstream's own.
// Git merges the net change of a branch, so it keeps what a squash took from such an export and a later one reverted.
func (b *Bases) findEnclosedExports(ctx context.Context, exports []lineage.Export, parents map[string]bool) (map[string]bool, error) {
	isEnclosed := map[string]bool{}
	for _, export := range exports {
		if !export.IsRewritten {
			isEnclosed[export.Commit] = parents[export.Commit]
		}
	}
	if len(isEnclosed) == 0 {
		return nil, nil
	}
	commits, err := b.merger.ListCommits(ctx, []string{b.merger.source.ID}, listCommitIDs(b.ancestors))
	for _, commit := range commits {
		_, isExport := isEnclosed[commit.ID]
		for _, parent := range commit.Parents {
			if !isExport && isEnclosed[parent] {
				isEnclosed[parent] = false
			}
		}
	}
	return isEnclosed, err
}

// listOtherImports returns the imports of directories and of other repositories, whose files upstream may have taken like an export's.
func (b *Bases) listOtherImports(tags []client.Tag) (exports []lineage.Export) {
	for _, record := range protocol.ParseImportRecords(tags) {
		isAncestor := slices.ContainsFunc(b.ancestors, func(listed ancestor) bool { return listed.commit == record.Commit })
		isOtherRepository := b.HasOtherRepository && lineage.IsCommitImport(record) && !isAncestor
		if isOtherRepository || record.Directory != "" && record.State == protocol.ImportExact {
			exports = append(exports, lineage.Export{Position: record.Position})
		}
	}
	return exports
}

// selectExports returns those of exports that the snapshot descends from: all after minPosition, and maxOlderExports more positions.
// The snapshot does not descend from an export whose changes an import with --replace may have removed.
func (b *Bases) selectExports(ctx context.Context, exports []lineage.Export, minPosition uint64) (selected []lineage.Export, _ error) {
	replacePosition, _ := b.lineage.FindReplacePosition()
	slices.SortFunc(exports, func(left, right lineage.Export) int { return cmp.Compare(right.Position, left.Position) })
	olderPositions := map[uint64]bool{}
	for _, export := range exports {
		if export.Position <= replacePosition || len(olderPositions) == maxOlderExports {
			break
		}
		if isOwn, err := export.BelongsTo(ctx, b.merger.store, b.snapshot); err != nil {
			return nil, err
		} else if isOwn {
			selected = append(selected, export)
			if export.Position <= minPosition {
				olderPositions[export.Position] = true
			}
		}
	}
	return selected, nil
}
