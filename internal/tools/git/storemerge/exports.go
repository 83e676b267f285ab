package storemerge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/treemerge"
)

// A squash, a rebase or a cherry-pick takes an export's changes without its commit. Where a commit of upstream
// has all of an export's changes to a file, the exported version is that file's merge base, as after `git merge`.
// For the other files, the result must keep what agents have changed since the export.

// maxCandidateCommits bounds the commits, besides the source, that are tested for the changes of one export.
const maxCandidateCommits = 4

// exportedTree is the merge base with the changes of an export that upstream is not known to have.
type exportedTree struct {
	position uint64
	tree     string
	// isEnclosed is export.isEnclosed.
	isEnclosed bool
}

// upstreamHistory is the source's first parents that descend from the merge base, oldest first.
type upstreamHistory struct {
	trees []string
	// writes maps a path to its versions in those commits. The first commit is compared with the merge base.
	writes map[string][]upstreamWrite
	// baseIndexes maps a path to the commit that had the exported version which is now its merge base.
	baseIndexes map[string]int
}

type upstreamWrite struct {
	commitIndex int
	file        gitrepo.File
}

// listWrites returns the versions of path that are not older than its merge base.
func (h *upstreamHistory) listWrites(path string) []upstreamWrite {
	return slices.DeleteFunc(slices.Clone(h.writes[path]), func(write upstreamWrite) bool { return write.commitIndex < h.baseIndexes[path] })
}

func (m *Merger) loadUpstreamHistory(ctx context.Context, bases *Bases, base string) (*upstreamHistory, error) {
	history := &upstreamHistory{writes: map[string][]upstreamWrite{}, baseIndexes: map[string]int{}}
	if len(bases.exports) == 0 {
		return history, nil
	}
	commits, err := m.listNewCommits(ctx, bases)
	if err != nil {
		return nil, err
	}
	if history.trees, err = m.GetTrees(ctx, commits...); err != nil {
		return nil, err
	}
	err = m.VisitTreeChanges(ctx, append([]string{base}, history.trees...), func(index int, file gitrepo.File) {
		history.writes[file.Path] = append(history.writes[file.Path], upstreamWrite{index, file})
	})
	return history, err
}

// listNewCommits returns the commits of upstreamHistory. The last is the source.
func (m *Merger) listNewCommits(ctx context.Context, bases *Bases) ([]string, error) {
	heads, err := bases.listHeads(ctx, lineage.UnboundedPosition)
	firstParents, headCounts := map[string]string{}, map[string]int{}
	for _, head := range heads {
		descendants, err := m.ListCommits(ctx, []string{m.source.ID}, []string{head}, "--ancestry-path")
		if err != nil {
			return nil, err
		}
		for _, commit := range descendants {
			firstParents[commit.ID] = commit.Parents[0]
			headCounts[commit.ID]++
		}
	}
	commits := []string{m.source.ID}
	for commit := firstParents[m.source.ID]; commit != "" && headCounts[commit] == len(heads); commit = firstParents[commit] {
		commits = append(commits, commit)
	}
	slices.Reverse(commits)
	return commits, err
}

// applyExports advances base to the exported versions that upstream has had, and returns the exports of which more remains.
func (m *Merger) applyExports(
	ctx context.Context, bases *Bases, base string, paths map[string]bool, upstream *upstreamHistory,
) (_ string, remaining []exportedTree, _ error) {
	var exports []exportedTree
	var advancedBases []string
	initialBase := base
	for _, listed := range bases.exports {
		tree, err := m.rebaseExport(ctx, bases, listed, paths)
		if errors.Is(err, client.ErrPositionExpired) {
			bases.addExpiredExport(listed)
			continue
		} else if err != nil {
			return "", nil, err
		}
		// An export that has the initial base undoes an earlier one, which matters only if that one has advanced the base.
		if tree == "" && base == initialBase {
			continue
		}
		rebased := cmp.Or(tree, initialBase)
		if tree, err = m.restrictToPrefix(ctx, bases, listed, rebased, initialBase, base); err != nil {
			return "", nil, err
		}
		if previousBase := base; !listed.isEnclosed && !listed.isUnverified {
			orderedBase, err := m.advanceBase(ctx, base, tree, listed.hasPrefix, upstream)
			if err != nil {
				return "", nil, err
			} else if orderedBase != previousBase && !listed.hasPrefix {
				bases.takenPosition = listed.position
			}
			if base = orderedBase; len(exports) > 0 {
				if base, err = m.addRevertedChanges(ctx, initialBase, orderedBase, rebased, listed.hasPrefix, upstream); err != nil {
					return "", nil, err
				}
			}
			// Upstream's commits fit either base, so the result must also keep what agents have changed since orderedBase.
			if base != orderedBase {
				previous := exportedTree{position: exports[len(exports)-1].position, tree: orderedBase}
				exports, advancedBases = append(exports, previous), append(advancedBases, base)
			}
		}
		exports, advancedBases = append(exports, exportedTree{listed.position, tree, listed.isEnclosed}), append(advancedBases, base)
	}
	for index, export := range exports {
		// A later export that upstream has had settles the hunks that it changed.
		merged, err := m.MergeTrees(ctx, treemerge.Merge{Base: advancedBases[index], Ours: base, Theirs: export.tree, Winner: treemerge.Ours})
		if err != nil {
			return "", nil, err
		}
		if merged.Tree != base {
			remaining = append(remaining, exportedTree{export.position, merged.Tree, export.isEnclosed})
		}
	}
	return base, remaining, nil
}

// restrictToPrefix returns rebased, the result of rebaseExport, with the files of base outside the prefix of exported.
// It has those of initialBase there, which would pass for a revert of the earlier exports that base has.
func (m *Merger) restrictToPrefix(ctx context.Context, bases *Bases, exported export, rebased, initialBase, base string) (string, error) {
	if exported.prefix == "" || base == initialBase {
		return rebased, nil
	}
	advancedPaths, advancedErr := m.ListChangedPaths(ctx, initialBase, base)
	exportedPaths, exportedErr := m.ListChangedPaths(ctx, initialBase, rebased)
	exportBase, err := bases.getTree(ctx, exported.position)
	if err := cmp.Or(advancedErr, exportedErr, err); err != nil {
		return "", err
	}
	newPaths, err := m.FindRenames(ctx, exportBase, initialBase)
	if err != nil {
		return "", err
	}
	oldPaths := map[string]string{}
	for oldPath, newPath := range newPaths {
		oldPaths[newPath] = oldPath
	}
	maps.DeleteFunc(advancedPaths, func(path string, _ bool) bool {
		return exportedPaths[path] || change.HasPrefix(cmp.Or(oldPaths[path], path), exported.prefix)
	})
	return m.overlayTree(ctx, rebased, base, slices.Collect(maps.Keys(advancedPaths)))
}

// addRevertedChanges returns base with the changes from initialBase to export that a commit of upstream had and the source lacks.
// advanceBase misses those in a file that an earlier export has advanced, if upstream did not take the two in order or whole.
func (m *Merger) addRevertedChanges(
	ctx context.Context, initialBase, base, export string, hasPrefix bool, upstream *upstreamHistory,
) (string, error) {
	unordered := &upstreamHistory{trees: upstream.trees, writes: map[string][]upstreamWrite{}, baseIndexes: map[string]int{}}
	for path := range upstream.baseIndexes {
		if writes := upstream.writes[path]; len(writes) > 1 {
			unordered.writes[path] = writes
		}
	}
	if len(unordered.writes) == 0 {
		return base, nil
	}
	merged, effects, err := m.listMergeEffects(ctx, treemerge.Merge{Base: initialBase, Ours: base, Theirs: export, Winner: treemerge.Theirs})
	maps.DeleteFunc(unordered.writes, func(path string, _ []upstreamWrite) bool { return effects[path] == noEffect })
	if err != nil || len(unordered.writes) == 0 {
		return base, err
	}
	if _, err := m.advanceBase(ctx, initialBase, export, hasPrefix, unordered); err != nil || len(unordered.baseIndexes) == 0 {
		return base, err
	}
	isInSource, err := m.findContainedChanges(ctx, initialBase, m.SourceTree, export)
	if err != nil {
		return "", err
	}
	var paths []string
	for path, commitIndex := range unordered.baseIndexes {
		if !isInSource(path) {
			paths, upstream.baseIndexes[path] = append(paths, path), max(upstream.baseIndexes[path], commitIndex)
		}
	}
	return m.overlayTree(ctx, base, merged, paths)
}

// rebaseExport returns the tree of exported, moved across each later import and merged export. A hunk that one
// of those changed is settled, and takes its version. The result is "" if no change of the export remains.
func (m *Merger) rebaseExport(ctx context.Context, bases *Bases, exported export, paths map[string]bool) (string, error) {
	position := exported.position
	base, baseErr := bases.getTree(ctx, position)
	finalBase, finalErr := bases.getTree(ctx, lineage.UnboundedPosition)
	if err := cmp.Or(baseErr, finalErr); err != nil {
		return "", err
	}
	paths, err := m.addRenameSources(ctx, paths, base, finalBase)
	if err != nil {
		return "", err
	}
	// A shallow clone may lack the import that the export started from. The store has that tree, with agents' earlier edits.
	if record := bases.lineage.FindImportAt(position); base == m.EmptyTree && record.Commit != "" && len(bases.ancestors) > 0 {
		if base, err = m.overlayStore(ctx, finalBase, m.store.NewSnapshot(record.Position), paths); err != nil {
			return "", err
		}
	}
	tree, err := m.overlayExport(ctx, base, exported, paths)
	for _, later := range bases.ancestors[bases.countAncestors(position):] {
		if err != nil || tree == base {
			break
		}
		merge := treemerge.Merge{Base: base, Theirs: tree, Winner: treemerge.Ours}
		if merge.Ours, err = bases.getTree(ctx, later.position); err != nil {
			break
		}
		var merged treemerge.Result
		merged, err = m.MergeTrees(ctx, merge)
		base, tree = merge.Ours, merged.Tree
		m.markProgress()
	}
	if tree == base {
		return "", err
	}
	return tree, err
}

// addRenameSources returns paths and, if one of them is new in newTree, the paths that it may have had in oldTree.
func (m *Merger) addRenameSources(ctx context.Context, paths map[string]bool, oldTree, newTree string) (map[string]bool, error) {
	if oldTree == newTree || oldTree == m.EmptyTree {
		return paths, nil
	}
	extended, hasNewPath := maps.Clone(paths), false
	differences, err := m.ListDifferences(ctx, oldTree, newTree, "--diff-filter=AD")
	for _, sides := range differences {
		if path := sides[0].Path; sides[0].Mode != 0 {
			extended[path] = true
		} else if paths[path] {
			hasNewPath = true
		}
	}
	if hasNewPath {
		return extended, err
	}
	return paths, err
}

// advanceBase returns base with each file of export whose changes a commit of upstream has. If hasPrefix is set, a deletion
// may be a move out of the prefix, so it counts only in a commit that has the whole export. Upstream may have deleted the file itself.
func (m *Merger) advanceBase(ctx context.Context, base, export string, hasPrefix bool, upstream *upstreamHistory) (string, error) {
	differences, err := m.ListDifferences(ctx, base, export)
	if err != nil {
		return "", err
	}
	var pending []gitrepo.File
	isAdvanced, fileCounts := map[string]bool{}, map[int]int{}
	for _, sides := range differences {
		file, writes := sides[1], upstream.listWrites(sides[1].Path)
		// A deletion may be half of a rename, so only a merge shows that both sides mean the same.
		if index := slices.IndexFunc(writes, func(write upstreamWrite) bool { return write.file == file }); index >= 0 && file.Mode != 0 {
			isAdvanced[file.Path], upstream.baseIndexes[file.Path] = true, writes[index].commitIndex
		} else if len(writes) > 0 {
			pending = append(pending, file)
		}
		for _, write := range writes {
			fileCounts[write.commitIndex]++
		}
	}
	// A squash changes more of the export's files than other commits do.
	candidates := slices.SortedFunc(maps.Keys(fileCounts), func(left, right int) int {
		return cmp.Or(cmp.Compare(fileCounts[right], fileCounts[left]), cmp.Compare(left, right))
	})
	candidates = append(candidates[:min(len(candidates), maxCandidateCommits)], len(upstream.trees)-1)
	slices.Sort(candidates)
	for _, commitIndex := range slices.Compact(candidates) {
		if len(pending) == 0 {
			break
		}
		hasChange, err := m.findContainedChanges(ctx, base, upstream.trees[commitIndex], export)
		if err != nil {
			return "", err
		}
		takesDeletions := !hasPrefix || !slices.ContainsFunc(differences, func(sides [2]gitrepo.File) bool { return !hasChange(sides[1].Path) })
		pending = slices.DeleteFunc(pending, func(file gitrepo.File) bool {
			isContained := upstream.listWrites(file.Path)[0].commitIndex <= commitIndex && hasChange(file.Path) && (file.Mode != 0 || takesDeletions)
			if isContained {
				isAdvanced[file.Path], upstream.baseIndexes[file.Path] = true, commitIndex
			}
			return isContained
		})
	}
	return m.ApplyDifferences(ctx, base, export, differences, isAdvanced)
}

// findContainedChanges returns a function that reports whether merging export into tree would leave a path as it is.
func (m *Merger) findContainedChanges(ctx context.Context, base, tree, export string) (func(path string) bool, error) {
	_, effects, err := m.listMergeEffects(ctx, treemerge.Merge{Base: base, Ours: tree, Theirs: export})
	if err != nil {
		return nil, err
	}
	// The change to a path that tree has deleted may have followed a rename to any of its new paths.
	isDeleted, changesNewPath := map[string]bool{}, false
	differences, err := m.ListDifferences(ctx, base, tree, "--diff-filter=AD")
	for _, sides := range differences {
		isDeleted[sides[0].Path] = sides[1].Mode == 0
		changesNewPath = changesNewPath || sides[0].Mode == 0 && effects[sides[0].Path] != noEffect
	}
	return func(path string) bool { return effects[path] == noEffect && (!isDeleted[path] || !changesNewPath) }, err
}

// mergeEffect is what a merge does to a path of Merge.Ours.
type mergeEffect int

const (
	noEffect mergeEffect = iota
	cleanChange
	conflictingChange
)

// listMergeEffects returns the merged tree, and the paths that it affects.
func (m *Merger) listMergeEffects(ctx context.Context, merge treemerge.Merge) (string, map[string]mergeEffect, error) {
	merge.UsesUnions = true
	merged, err := m.MergeTrees(ctx, merge)
	if err != nil {
		return "", nil, err
	}
	paths, err := m.ListChangedPaths(ctx, merge.Ours, merged.Tree)
	effects := map[string]mergeEffect{}
	for path := range paths {
		effects[path] = cleanChange
	}
	for path := range describeConflicts(merged.Conflicts) {
		effects[path] = conflictingChange
	}
	m.markProgress()
	return merged.Tree, effects, err
}

// checkExport adds to conflicts the paths at which result lacks a change that agents made after export.
// It returns result, with those changes if the store wins.
func (m *Merger) checkExport(
	ctx context.Context, export exportedTree, storeTree, result string, conflicts map[string]Conflict,
) (string, error) {
	merge := treemerge.Merge{Base: export.tree, Ours: result, Theirs: storeTree, Winner: treemerge.Theirs}
	restored, effects, err := m.listMergeEffects(ctx, merge)
	if err == nil && export.isEnclosed {
		restored, err = m.dropConflictingChanges(ctx, result, restored, effects)
	}
	reason := fmt.Sprintf("the source changes what agents changed or reverted after the export of position %d", export.position)
	for path, effect := range effects {
		conflict := cmp.Or(conflicts[path], Conflict{Path: path, Reason: reason, ExportPosition: export.position, IsUpstreamsText: true})
		conflict.IsUpstreamsText = conflict.IsUpstreamsText && effect == conflictingChange
		conflicts[path] = conflict
	}
	if m.Winner == protocol.StoreWins {
		return restored, err
	}
	return result, err
}

// dropConflictingChanges removes the conflicts from effects, and returns merged with the files of original at their paths.
func (m *Merger) dropConflictingChanges(ctx context.Context, original, merged string, effects map[string]mergeEffect) (string, error) {
	var paths []string
	for path, effect := range effects {
		if effect == conflictingChange {
			paths = append(paths, path)
			delete(effects, path)
		}
	}
	return m.overlayTree(ctx, merged, original, paths)
}
