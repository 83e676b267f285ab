package storemerge

import (
	"cmp"
	"context"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// maxExportSamples bounds the exports whose trees or commits a merge reads. The files of an older one are unknown once it is collected.
const maxExportSamples = 256

// export is a position whose tree may have reached upstream without its commit.
type export struct {
	lineage.Export
	// isQuoted means that a new commit of upstream has its trailers.
	isQuoted bool
	// hasCommit means that the clone has the exported commit.
	hasCommit bool
	// isVerified means that it is surely of this history.
	isVerified bool
}

// loadExports adds the merged exports to b.ancestors, and every export to b.exports.
func (b *Bases) loadExports(ctx context.Context, tags []client.Tag) error {
	source, imported := b.merger.source, listCommitIDs(b.ancestors)
	b.settledPosition, b.recordsExports = b.lineage.FindSettledPosition(imported)
	recorded, recordedErr := lineage.ListRecordedExports(ctx, tags, source.Repository)
	committed, _, committedErr := lineage.ListCommittedExports(ctx, source.Repository, []string{source.ID}, imported)
	unmerged, _, unmergedErr := lineage.ListCommittedExports(ctx, source.Repository, nil, []string{source.ID}, "--all")
	listed := slices.Concat(committed, recorded, unmerged)
	var commits []string
	for _, other := range listed {
		commits = append(commits, other.Commit)
	}
	isAncestor, err := b.merger.findAncestors(ctx, commits)
	if err := cmp.Or(recordedErr, committedErr, unmergedErr, err); err != nil {
		return err
	}
	isTagged, isForeign, isQuoted, isContinued := map[string]bool{}, map[string]bool{}, map[uint64]bool{}, map[uint64]bool{}
	for _, other := range recorded {
		isTagged[other.Commit] = isTagged[other.Commit] || other.HistoryHash == ""
	}
	for _, other := range committed {
		isContinued[other.ParentPosition] = true
	}
	replacePosition, _ := b.lineage.FindReplacePosition()
	b.upstreamExports = map[string][]uint64{}
	continuations := map[uint64][]uint64{}
	for index, other := range listed {
		isNew, isOnRef := index < len(committed), index >= len(committed)+len(recorded)
		// The commit of a single change counts only if it ends an export, which has a record, or the part that upstream has taken.
		// A collected one is a part of the export that continues it.
		if isNew && isContinued[other.Position] && !b.hasTree(other.Position) {
			continuations[other.ParentPosition] = continuations[other.Position]
			b.upstreamExports[other.Commit] = append(b.upstreamExports[other.Commit], continuations[other.Position]...)
			continue
		} else if isOnRef && (other.IsRewritten || other.ParentPosition != 0 && !isQuoted[other.Position]) {
			continue
		}
		// The history hash of a collected position is unknown, so only a tag shows that its export is this cluster's.
		isMerged, isPresent := isAncestor[other.Commit]
		added := export{other, isNew && other.IsRewritten, isPresent && !other.IsRewritten, isTagged[other.Commit]}
		if b.hasTree(other.Position) {
			if added.isVerified, err = other.BelongsTo(ctx, b.merger.store, b.snapshot); err != nil {
				return err
			} else if !added.isVerified || isForeign[other.Commit] && !other.IsRewritten {
				isForeign[other.Commit] = true
				continue
			}
		}
		if isNew && added.isVerified {
			b.upstreamExports[other.Commit] = append(b.upstreamExports[other.Commit], other.Position)
			continuations[other.ParentPosition] = []uint64{other.Position}
		}
		// The store does not descend from an export whose changes an import with --replace may have removed.
		if other.Position > replacePosition && added.isVerified && added.hasCommit && isMerged {
			b.ancestors = append(b.ancestors, ancestor{commit: other.Commit, position: other.Position, hasPrefix: other.HasPrefix})
		} else if isOnRef && !b.recordsExports && added.isVerified && !isTagged[other.Commit] && !other.HasPrefix {
			b.LegacyExports = append(b.LegacyExports, protocol.ExportRecord{Commit: other.Commit, Position: other.Position})
		}
		isQuoted[other.Position], b.exports = isQuoted[other.Position] || added.isQuoted, append(b.exports, added)
	}
	slices.SortStableFunc(b.ancestors, func(left, right ancestor) int { return cmp.Compare(left.position, right.position) })
	slices.SortStableFunc(b.exports, func(left, right export) int { return cmp.Compare(right.Position, left.Position) })
	return nil
}

// listRecentExports returns, in ascending order, the exported positions that upstream is likely to take:
// those after the last import, the newest protocol.RetainedExportCount before it, and those whose trailers it has.
func (b *Bases) listRecentExports() (positions []uint64) {
	olderCount, lastImport := 0, b.findImportAt(lineage.UnboundedPosition)
	for _, listed := range b.exports {
		if len(positions) > 0 && positions[len(positions)-1] == listed.Position {
			continue
		} else if listed.Position <= lastImport.position && !listed.isQuoted {
			olderCount++
		}
		if olderCount <= protocol.RetainedExportCount || listed.isQuoted {
			positions = append(positions, listed.Position)
		}
	}
	slices.Reverse(positions)
	return positions
}

// GetSettlement returns the position through which the merge has settled the exports, and whether the records lack that.
// An export is settled once upstream has taken it or a later one, or a side was chosen because its files were unknown.
func (b *Bases) GetSettlement() (position uint64, isNew bool) {
	position = max(b.takenPosition, b.GetMergedPosition())
	for _, taken := range b.exports {
		if taken.Position == position { // a position that needed no commit has the changes of an earlier one
			position = b.exports[slices.IndexFunc(b.exports, func(listed export) bool { return listed.Commit == taken.Commit })].Position
		}
	}
	return position, position > b.settledPosition || !b.recordsExports
}

// getSettledPosition returns the position through which this merge or an earlier one has settled the exports.
func (b *Bases) getSettledPosition() uint64 {
	position, _ := b.GetSettlement()
	return max(position, b.settledPosition)
}

// takesExports reports whether upstream has taken an export. One of a prefix is never settled, so its existence counts.
func (b *Bases) takesExports() bool {
	return b.getSettledPosition() > 0 || slices.ContainsFunc(b.exports, func(listed export) bool { return listed.HasPrefix })
}

// settleExport says that upstream has a change which the first export from position on had.
func (b *Bases) settleExport(position uint64) {
	for _, listed := range slices.Backward(b.exports) {
		if listed.Position >= position {
			if !listed.HasPrefix {
				b.takenPosition = max(b.takenPosition, listed.Position)
			}
			return
		}
	}
}
