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
const maxOlderExports = protocol.RetainedExportCount

// exportKey identifies the files of an export.
type exportKey struct {
	position uint64
	// prefix is empty despite hasPrefix if the clone lacks the commit. The whole tree of position then stands for the export.
	hasPrefix bool
	prefix    string
}

// export is a tree of the store that may have reached upstream without its commit.
type export struct {
	exportKey
	// commit is empty for the import of another source. tree is that of commit, or empty if the files come from the store.
	commit, tree string
	// isEnclosed means that upstream has merged it, but only as a part of a later export. Upstream may have restored
	// such a change on purpose, so it is never a merge base, and only its own lines are a conflict.
	isEnclosed bool
	// isUnverified means that it may be another cluster's, so it is never a merge base.
	isUnverified bool
}

// loadExports adds the merged exports to b.ancestors, and the others to b.exports or b.expiredExports.
func (b *Bases) loadExports(ctx context.Context, tags []client.Tag) error {
	source, imported := b.merger.source, listCommitIDs(b.ancestors)
	b.settledPosition, b.recordsExports = b.lineage.FindSettledPosition(imported)
	recorded, recordedErr := lineage.ListRecordedExports(ctx, tags, source.Repository)
	committed, parents, committedErr := lineage.ListCommittedExports(ctx, source.Repository, []string{source.ID}, imported)
	unmerged, _, unmergedErr := lineage.ListCommittedExports(ctx, source.Repository, nil, []string{source.ID}, "--all")
	isEnclosed, err := b.findEnclosedExports(ctx, committed, parents)
	if err := cmp.Or(recordedErr, committedErr, unmergedErr, err); err != nil {
		return err
	}
	var merged, enclosed, rewritten []lineage.Export
	for _, listed := range committed {
		switch {
		case listed.IsRewritten:
			rewritten = append(rewritten, listed)
		case isEnclosed[listed.Commit]:
			enclosed = append(enclosed, listed)
		default:
			merged = append(merged, listed)
		}
	}
	// The commit of a single change counts only if it ends an export, which has a record, or if upstream has taken it.
	isSingleChange := func(listed lineage.Export) bool { return listed.ParentPosition != 0 }
	unmerged, enclosed = slices.DeleteFunc(unmerged, isSingleChange), slices.DeleteFunc(enclosed, isSingleChange)
	var lastImportPosition uint64
	if len(b.ancestors) > 0 {
		lastImportPosition = b.ancestors[len(b.ancestors)-1].position
	}
	recorded, recordedErr = b.selectExports(ctx, recorded, lastImportPosition)
	merged, committedErr = b.selectExports(ctx, merged, 0)
	unmerged, unmergedErr = b.selectExports(ctx, append(unmerged, b.listOtherImports(tags)...), lineage.UnboundedPosition)
	enclosed, err = b.selectExports(ctx, enclosed, lineage.UnboundedPosition)
	rewritten, rewrittenErr := b.selectExports(ctx, dropContinuedExports(rewritten), lastImportPosition)
	if err := cmp.Or(recordedErr, committedErr, unmergedErr, rewrittenErr, err); err != nil {
		return err
	}
	for _, listed := range unmerged {
		isRecorded := slices.ContainsFunc(recorded, func(other lineage.Export) bool { return other.Position == listed.Position })
		if !b.recordsExports && !isRecorded && listed.Commit != "" && !listed.IsRewritten && !listed.HasPrefix && b.hasTree(listed.Position) {
			b.LegacyExports = append(b.LegacyExports, protocol.ExportRecord{Commit: listed.Commit, Position: listed.Position})
		}
	}
	return b.addExports(ctx, recorded, slices.Concat(merged, enclosed, unmerged, rewritten), isEnclosed)
}

// dropContinuedExports keeps only the last of consecutive changes, whose tree has the others.
func dropContinuedExports(exports []lineage.Export) []lineage.Export {
	isParent := map[exportKey]bool{}
	for _, listed := range exports {
		isParent[exportKey{listed.ParentPosition, listed.HasPrefix, listed.Prefix}] = true
	}
	return slices.DeleteFunc(exports, func(listed lineage.Export) bool {
		return isParent[exportKey{listed.Position, listed.HasPrefix, listed.Prefix}]
	})
}

// addExports takes the exports that records name, and those that only trailers or the records of imports do.
func (b *Bases) addExports(ctx context.Context, recorded, others []lineage.Export, isEnclosed map[string]bool) error {
	var commits []string
	isTagged := map[exportKey]bool{}
	for _, listed := range slices.Concat(recorded, others) {
		commits = append(commits, listed.Commit)
	}
	isAncestor, err := b.merger.findAncestors(ctx, commits)
	if err != nil {
		return err
	}
	exports := map[exportKey]export{}
	for index, listed := range slices.Concat(recorded, others) {
		// The history hash of a collected position is unknown, so only a tag shows that its export is this cluster's.
		isUnverified := listed.HistoryHash != "" && !b.hasTree(listed.Position)
		isMerged, isPresent := isAncestor[listed.Commit]
		key := exportKey{listed.Position, listed.HasPrefix, listed.Prefix}
		if key.hasPrefix && key.prefix == "" && isPresent {
			if key.prefix, err = lineage.ReadPrefix(ctx, b.merger.source.Repository, listed.Commit); err != nil {
				return err
			}
		}
		isTagged[key] = isTagged[key] || index < len(recorded) && listed.HistoryHash == ""
		added, isListed := exports[key]
		switch {
		case isUnverified && isTagged[key]:
			continue
		case isMerged && !listed.IsRewritten && !isEnclosed[listed.Commit] && !isUnverified:
			b.ancestors = append(b.ancestors, ancestor{commit: listed.Commit, position: listed.Position, hasPrefix: listed.HasPrefix})
			continue
		}
		added.exportKey, added.isUnverified = key, isUnverified
		added.isEnclosed = isEnclosed[listed.Commit] && (added.isEnclosed || !isListed)
		if isPresent && !listed.IsRewritten && added.tree == "" && (index < len(recorded) || isUnverified) {
			added.commit, added.tree = listed.Commit, listed.Commit
		}
		added.commit = cmp.Or(added.commit, listed.Commit)
		exports[key] = added
	}
	slices.SortStableFunc(b.ancestors, func(left, right ancestor) int { return cmp.Compare(left.position, right.position) })
	commits = nil
	for _, added := range slices.SortedFunc(maps.Values(exports), func(left, right export) int {
		return cmp.Or(cmp.Compare(left.position, right.position), cmp.Compare(left.prefix, right.prefix), cmp.Compare(left.commit, right.commit))
	}) {
		if added.tree != "" {
			b.exports, commits = append(b.exports, added), append(commits, added.commit)
		} else if b.hasTree(added.position) {
			b.exports = append(b.exports, added)
		} else {
			b.addExpiredExport(added)
		}
	}
	trees, err := b.merger.GetTrees(ctx, commits...)
	for index := 0; err == nil && len(trees) > 0; index++ {
		if b.exports[index].tree != "" {
			b.exports[index].tree, trees = trees[0], trees[1:]
		}
	}
	return err
}

// addExpiredExport ignores a settled export, and the import of another source.
func (b *Bases) addExpiredExport(expired export) {
	if expired.position > b.settledPosition && expired.commit != "" {
		b.expiredExports = append(b.expiredExports, expired)
	}
}

// GetSettlement returns the position through which the merge has settled the exports, and whether the records lack that.
// An export is settled once upstream has taken it or a later one, or a side was chosen because it had expired.
func (b *Bases) GetSettlement() (position uint64, isNew bool) {
	taken := max(b.takenPosition, b.GetMergedPosition())
	exports := slices.Concat(b.exports, b.expiredExports)
	for _, listed := range exports {
		// A position that needed no commit has the changes of an earlier one.
		isTaken := func(other export) bool { return other.commit == listed.commit && other.position <= taken }
		if listed.commit != "" && (!listed.hasPrefix || listed.position <= taken) && slices.ContainsFunc(exports, isTaken) {
			position = max(position, listed.position)
		}
	}
	return position, position > b.settledPosition || !b.recordsExports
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
			exports = append(exports, lineage.Export{Trailers: lineage.Trailers{Position: record.Position}})
		}
	}
	return exports
}

// selectExports returns those of exports that the snapshot may descend from: all after minPosition, and maxOlderExports more positions.
// The snapshot does not descend from an export whose changes an import with --replace may have removed.
func (b *Bases) selectExports(ctx context.Context, exports []lineage.Export, minPosition uint64) (selected []lineage.Export, _ error) {
	replacePosition, _ := b.lineage.FindReplacePosition()
	slices.SortFunc(exports, func(left, right lineage.Export) int { return cmp.Compare(right.Position, left.Position) })
	olderPositions := map[uint64]bool{}
	for _, export := range exports {
		if export.Position <= replacePosition || len(olderPositions) == maxOlderExports {
			break
		}
		if isOwn, err := export.BelongsTo(ctx, b.merger.store, b.snapshot); err != nil && b.hasTree(export.Position) {
			return nil, err
		} else if isOwn || !b.hasTree(export.Position) {
			selected = append(selected, export)
			if export.Position <= minPosition {
				olderPositions[export.Position] = true
			}
		}
	}
	return selected, nil
}
