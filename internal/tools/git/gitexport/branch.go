package gitexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
)

// branchState is where an export starts.
type branchState struct {
	// tip is the branch's commit, or "" if the branch does not exist.
	tip string
	// parent is the parent of the first new commit, and position is the last one that it covers.
	parent   checkpoint
	position uint64
	// secondParent is tip, if parent does not descend from it.
	secondParent string
	// tipTrailers are those of tip. For an imported commit they have only the position.
	tipTrailers lineage.Trailers
	// needsCommit means that parent is absent, has no position's tree, or lacks secondParent.
	needsCommit bool
	// trusted is an exact import, from which verification starts, or the zero checkpoint.
	trusted checkpoint
	// modes is the result of loadTipModes, or nil.
	modes map[string]string
}

func (r *exportRun) getBranchRef() string { return gitrepo.BranchRefPrefix + r.options.Branch }

// loadLineage sets the imports of this repository that the exported tree derives from, and the paths of other repositories.
// options.Parent replaces the recorded imports.
func (r *exportRun) loadLineage(ctx context.Context) error {
	r.lineage = lineage.Parse(r.tags, r.options.Position)
	commit, err := r.findOwnCommit(ctx)
	if err != nil || commit == "" {
		return err
	}
	foreign, err := r.lineage.ListForeignImports(ctx, r.Repository, commit)
	if err != nil {
		return err
	}
	own := slices.DeleteFunc(slices.Clone(r.lineage.Imports), func(record protocol.ImportRecord) bool {
		return slices.Contains(foreign, record)
	})
	if r.options.Parent != "" {
		own, r.lineage.LegacyEnd = []protocol.ImportRecord{{Commit: commit, State: protocol.ImportMixed}}, 0
	}
	ownTree := gitrepo.Tree{Repository: r.Repository, ID: commit}
	r.foreignPaths, r.includedFiles, err = r.lineage.FindExportScope(ctx, r.store, r.tags, foreign, ownTree, r.options.Position)
	r.lineage.Imports, r.lineage.Newest = own, own[len(own)-1]
	if err != nil {
		return err
	}
	return r.checkUncertainPaths(ctx)
}

// findOwnCommit returns options.Parent or, in a tree with several repositories, the newest imported commit of this one.
// It prefers one that shares history with HEAD, because a clone may have fetched another repository.
func (r *exportRun) findOwnCommit(ctx context.Context) (ownCommit string, _ error) {
	if r.options.Parent != "" {
		commit, err := r.ResolveCommit(ctx, r.options.Parent)
		if err == nil && commit == "" {
			err = fmt.Errorf("--parent %q names no commit in %s", r.options.Parent, r.options.Repository)
		}
		return commit, err
	} else if len(r.lineage.RootCommits) == 0 {
		return "", nil
	}
	for _, record := range slices.Backward(r.lineage.ListImportsSinceReplace()) {
		commit, err := r.ResolveCommit(ctx, record.Commit)
		if err != nil {
			return "", err
		} else if commit == "" {
			continue
		}
		if mergeBase, err := r.FindMergeBase(ctx, commit, "HEAD"); err != nil || mergeBase != "" {
			return commit, err
		}
		ownCommit = cmp.Or(ownCommit, commit)
	}
	return ownCommit, nil
}

func (r *exportRun) inspectBranch(ctx context.Context) (*branchState, error) {
	_, err := r.RunGit(ctx, "check-ref-format", r.getBranchRef())
	if err != nil || r.options.Branch == "HEAD" || strings.HasPrefix(r.options.Branch, "-") {
		return nil, fmt.Errorf("%q is not a valid branch name", r.options.Branch)
	}
	if r.branches, err = r.ListBranches(ctx); err != nil {
		return nil, err
	}
	if target, err := r.QueryGit(ctx, "symbolic-ref", "--quiet", r.getBranchRef()); err != nil {
		return nil, err
	} else if target != "" {
		return nil, r.newBranchError("is a symbolic ref to %s", target)
	}
	tip := r.branches[r.options.Branch]
	branchBase, newest, err := r.walkBranch(ctx, tip)
	if err != nil {
		return nil, err
	}
	tipTree := &lineage.ExportedTree{Head: client.Head{Position: branchBase.Position}}
	if newest != nil {
		if tipTree, err = r.verifyPosition(ctx, tip, newest); err != nil {
			return nil, err
		}
	}
	tipHead := tipTree.Head
	base, err := r.selectBase(ctx, checkpoint{tip, tipHead}, branchBase)
	if err != nil {
		return nil, err
	}
	branch := &branchState{tip: tip, parent: checkpoint{commit: base.Commit}, position: base.Position}
	branch.needsCommit = !lineage.IsExactImport(base) || !r.hasTree(base.Position)
	if !branch.needsCommit {
		if branch.trusted, err = r.verifyImport(ctx, base); err != nil {
			return nil, err
		}
		if branch.trusted.head, err = r.getHead(ctx, base.Position); err != nil {
			return nil, err
		}
		branch.parent = branch.trusted
	} else if base.Commit == "" {
		if branch.modes, err = r.loadTipModes(ctx, tip); err != nil {
			return nil, err
		}
	}
	if base.Commit != "" && branch.needsCommit && !r.isLimited() {
		branch.trusted = r.findExactImport(ctx, base)
	}
	switch {
	case tip != "" && base.Commit != branchBase.Commit:
		branch.secondParent, err = r.selectSecondParent(ctx, tip, tipTree, branchBase, base)
		branch.needsCommit = branch.needsCommit || branch.secondParent != ""
		if branch.tipTrailers = r.newTrailers(tipHead); newest != nil {
			branch.tipTrailers.HistoryHash = newest.HistoryHash
		}
	case newest != nil:
		branch.parent, branch.position, branch.needsCommit = checkpoint{tip, tipHead}, max(tipHead.Position, base.Position), false
		isStale := tipTree.IsExpired
		if !isStale && len(r.includedFiles) > 0 { // the branch's earlier exports may have left them out
			mismatch := r.verifyCommit(ctx, branch.trusted, branch.parent)
			if isStale = errors.Is(mismatch, errTreeMismatch); !isStale && mismatch != nil {
				return nil, mismatch
			}
		}
		if isStale {
			branch.parent, branch.needsCommit = checkpoint{commit: tip}, true
		}
		if base.Position > tipHead.Position { // the same commit was imported again
			_, err = r.selectSecondParent(ctx, tip, tipTree, branchBase, base)
		}
	}
	if errors.Is(err, client.ErrPositionExpired) {
		err = r.newBranchError("is not merged into commit %s, and the positions that show whether --replace kept it were collected", base.Commit)
	}
	return branch, err
}

// findExactImport returns the newest exact import before the mixed one base, if the repository has it and its tree is
// as an export would write it. Starting from that tree saves writing and verifying all files. Otherwise it returns zero.
func (r *exportRun) findExactImport(ctx context.Context, base protocol.ImportRecord) (none checkpoint) {
	record := r.lineage.FindImport(lineage.IsExactImport)
	if record.Commit == "" || !r.hasTree(record.Position) || r.lineage.HasModes(record.Commit) || r.lineage.HasModes(base.Commit) {
		return none
	}
	isIrregular, err := gitrepo.Tree{Repository: r.Repository, ID: record.Commit}.HasIrregularEntry(ctx, base.Commit)
	if err != nil || isIrregular {
		return none
	}
	verified, err := r.verifyImport(ctx, record)
	if err != nil {
		return none
	}
	return verified
}

// selectBase returns the import that the new commits must descend from, or the zero record for a branch without one.
func (r *exportRun) selectBase(
	ctx context.Context, tip checkpoint, branchBase protocol.ImportRecord,
) (none protocol.ImportRecord, err error) {
	if r.options.AsRoot && branchBase.Commit != "" {
		return none, fmt.Errorf("--root does not apply to branch %s, which descends from commit %s", r.options.Branch, branchBase.Commit)
	}
	if r.options.AsRoot {
		return none, nil
	}
	newest := r.lineage.Newest
	if err := r.checkLegacyImports(ctx); err != nil || newest.Commit == "" {
		return none, err
	}
	if anyCommit, err := r.RunGit(ctx, "rev-list", "--all", "--max-count=1"); err != nil || anyCommit == "" {
		return none, err
	}
	// A branch that was exported without a parent although the store had one stays a history of its own.
	if tip.commit != "" && branchBase.Commit == "" && r.options.Parent == "" && r.lineage.Imports[0].Position <= tip.head.Position {
		if mergeBase, err := r.FindMergeBase(ctx, tip.commit, newest.Commit); err != nil || mergeBase == "" {
			return none, err
		}
	}
	commit, err := r.ResolveCommit(ctx, newest.Commit)
	if err == nil && commit == "" {
		err = fmt.Errorf("%s lacks the imported commit %s; fetch it, or %s", r.options.Repository, newest.Commit, lineageRemedy)
	}
	return newest, err
}

// selectSecondParent continues a branch on a later import. If that commit does not descend from
// tip, tip becomes a second parent, provided that the import kept all of the branch's changes.
func (r *exportRun) selectSecondParent(
	ctx context.Context, tip string, tipTree *lineage.ExportedTree, branchBase, base protocol.ImportRecord,
) (string, error) {
	mergeBase, err := r.FindMergeBase(ctx, tip, base.Commit)
	if err != nil || mergeBase == tip {
		return "", err
	}
	// An import that merges keeps the branch's changes, or what agents have made of them.
	if position, exists := r.lineage.FindReplacePosition(); !exists || position < tipTree.Head.Position {
		return tip, nil
	}
	changedFiles, err := r.listUnmergedFiles(ctx, checkpoint{tip, tipTree.Head}, branchBase.Commit, mergeBase)
	if err != nil {
		return "", err
	}
	exported, exportedErr := lineage.StatFiles(ctx, r.store.NewSnapshot(tipTree.Head.Position), changedFiles)
	imported, importedErr := lineage.StatFiles(ctx, r.store.NewSnapshot(base.Position), changedFiles)
	if err := cmp.Or(exportedErr, importedErr); err != nil {
		return "", err
	}
	for index, entry := range exported {
		if restored, isRestored := tipTree.Restored[entry.Path]; isRestored {
			entry = restored
		}
		if !lineage.IsSameFile(entry, imported[index]) {
			return "", r.newBranchError("is not merged into commit %s, whose import replaced its change to %q", base.Commit, entry.Path)
		}
	}
	return tip, nil
}

// listUnmergedFiles returns every path that the branch changed after mergeBase. The net difference is not
// enough: upstream may have taken one change by a squash merge or a cherry-pick, and not the one that undoes it.
func (r *exportRun) listUnmergedFiles(ctx context.Context, tip checkpoint, branchBase, mergeBase string) ([]gitrepo.File, error) {
	removed, added, err := r.ListTreeDifferences(ctx, cmp.Or(mergeBase, r.emptyTree), tip.commit)
	if err != nil {
		return nil, err
	}
	files, revisions := slices.Concat(removed, added), []string{"--first-parent", tip.commit}
	if mergeBase != "" {
		revisions = append(revisions, "^"+mergeBase)
	}
	for file, err := range r.ListCommittedFiles(ctx, revisions) {
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	// The first commit after a mixed import also undoes changes of its second parent, which its first parent never had.
	start := r.lineage.FindImport(func(record protocol.ImportRecord) bool {
		return record.Commit == branchBase && record.Position <= tip.head.Position
	})
	if start.State == protocol.ImportMixed && mergeBase == branchBase {
		for difference, err := range r.listDifferences(ctx, start.Position, tip.head.Position) {
			if err != nil {
				return nil, err
			}
			if lineage.HashEntry(difference.Old) != lineage.HashEntry(difference.New) {
				files = append(files, gitrepo.File{Path: difference.Path})
			}
		}
	}
	slices.SortFunc(files, func(left, right gitrepo.File) int { return strings.Compare(left.Path, right.Path) })
	return slices.CompactFunc(files, func(left, right gitrepo.File) bool { return left.Path == right.Path }), nil
}

// walkBranch follows the first parents of exported commits from tip down to an import or to the root, and returns the newest export.
func (r *exportRun) walkBranch(ctx context.Context, tip string) (base protocol.ImportRecord, newest *lineage.ExportedCommit, err error) {
	reader, err := r.OpenObjectReader(ctx)
	if err != nil {
		return base, nil, err
	}
	defer reader.Close()
	for commit := tip; commit != ""; {
		if base = r.lineage.FindImport(func(record protocol.ImportRecord) bool { return record.Commit == commit }); base.Commit != "" {
			break
		}
		var exported *lineage.ExportedCommit
		parseContent := func(_ int, content []byte) { exported = lineage.ParseExportedCommit(content) }
		if err := reader.ReadObjects([]string{commit}, parseContent); err != nil {
			return base, nil, err
		}
		if exported == nil {
			return base, nil, r.newBranchError("has commit %s, which is neither an export nor imported at or before position %d",
				commit, r.options.Position)
		}
		if commit = exported.FirstParent; newest == nil {
			newest = exported
		}
		if newest.Prefix != r.options.Prefix {
			return base, nil, r.newBranchError("was exported with --prefix %q", newest.Prefix)
		}
		if newest.Position > r.options.Position {
			return base, nil, r.newBranchError("is at position %d, after position %d", newest.Position, r.options.Position)
		}
	}
	return base, newest, nil
}

func (r *exportRun) newBranchError(format string, arguments ...any) error {
	return fmt.Errorf("branch %s %s; repeat the export with --branch %s", r.options.Branch, fmt.Sprintf(format, arguments...),
		gitrepo.SelectUnusedBranch(r.branches, r.options.Position))
}

// verifyPosition returns the tree of tip. If that was collected, the result has only its position, and IsExpired.
func (r *exportRun) verifyPosition(ctx context.Context, tip string, exported *lineage.ExportedCommit) (*lineage.ExportedTree, error) {
	r.tipSkipsImport = len(exported.SkippedImports) > 0
	if !r.hasTree(exported.Position) {
		if !slices.ContainsFunc(protocol.ParseExportRecords(r.tags), func(record protocol.ExportRecord) bool { return record.Commit == tip }) {
			return nil, r.newBranchError("is at position %d, which was collected, and the store has no record of that export", exported.Position)
		}
		return &lineage.ExportedTree{Head: client.Head{Position: exported.Position}, IsExpired: true}, nil
	}
	tree, err := r.loadTree(ctx, exported.Position, exported.SkippedImports)
	if err == nil && tree.Head.HistoryHash.String() != exported.HistoryHash {
		err = r.newBranchError("was exported from another cluster: the history differs at position %d", exported.Position)
	}
	return tree, err
}

// moveBranch is a compare-and-swap, so a commit that was added in the meantime is never lost.
func (r *exportRun) moveBranch(ctx context.Context, oldCommit, newCommit string) error {
	if oldCommit == newCommit {
		return nil
	}
	isInUse, err := r.IsBranchInUse(ctx, r.options.Branch)
	if err != nil {
		return err
	}
	if isInUse {
		return r.newBranchError("is checked out or being rebased, and its working tree would no longer match it")
	}
	if _, err := r.RunGit(ctx, "update-ref", "--no-deref", "-m", "cutlog export", r.getBranchRef(), newCommit, oldCommit); err != nil {
		return err
	}
	if err := r.SyncRef(ctx, r.getBranchRef()); err != nil {
		r.addWarning("the branch was moved, but a power loss may undo that: %v", err)
	}
	return nil
}
