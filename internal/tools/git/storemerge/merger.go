// Package storemerge merges a git commit into the store's tree. It only reads the store: its result is a Plan.
//
// Git sees the store as the merge base with the stored files laid over it, at the paths that can affect the merge.
// So the cost follows the files that the commit changes. journal/import-merge.md has the reasons for each rule.
package storemerge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/treemerge"
)

// mergeSides maps Merger.Winner to the side of a merge into the store.
var mergeSides = map[string]treemerge.Side{protocol.StoreWins: treemerge.Ours, protocol.SourceWins: treemerge.Theirs}

// ErrUnreadableVersion means that the merge would move a stored version whose content cannot be read.
var ErrUnreadableVersion = errors.New("the merge needs an unreadable version")

// Merger merges one commit. It is not safe for concurrent use.
type Merger struct {
	*treemerge.Workspace
	// SourceTree is the tree of the commit.
	SourceTree string
	// Winner, if set, resolves the conflicts. It is protocol.StoreWins or protocol.SourceWins.
	Winner string

	store        *client.Client
	source       gitrepo.Tree
	markProgress func()
	// blobIDs maps the SHA-256 of a stored file to the blob that the workspace has for it.
	blobIDs map[client.Hash]string
	// placeholders maps each blob that stands for an unreadable version to that version.
	placeholders map[string]client.Entry
}

// Conflict is a path that the store and the source have changed in incompatible ways.
type Conflict struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
	// ExportPosition is set if only the changes that agents made after that export conflict. Git's own merge does not see those.
	ExportPosition uint64 `json:"export_position,omitempty"`
	// IsUpstreamsText means that ExportPosition is set, and that the source has neither the exported lines nor the stored ones.
	IsUpstreamsText bool `json:"-"`
	// Winner is the side that resolved the conflict, if one did.
	Winner string `json:"winner,omitempty"`
}

// Rename is a rename of the source that carried an agent's edit.
type Rename struct {
	OldPath string `json:"old_path"`
	NewPath string `json:"new_path"`
}

// Plan is the result of a merge. It must not be saved if it has conflicts and Merger.Winner is not set.
type Plan struct {
	// Snapshot is the store's side of the merge.
	Snapshot client.Snapshot
	// Tree is the merged tree. Outside of Paths it has the source's files, whatever the store has.
	Tree  string
	Paths map[string]bool
	// Files turn Snapshot into the merged tree. The workspace has their contents.
	Files []gitrepo.File
	// MergedPaths are those at which Tree differs from the source.
	MergedPaths map[string]bool
	Conflicts   []Conflict
	Renames     []Rename
}

// OpenMerger returns a merger that the caller must close. markProgress is called after each step.
func OpenMerger(ctx context.Context, store *client.Client, source gitrepo.Tree, markProgress func()) (*Merger, error) {
	workspace, err := treemerge.OpenWorkspace(ctx, source.Repository, gitformat.ObjectFormat(len(source.ID)))
	if err != nil {
		return nil, err
	}
	trees, err := workspace.GetTrees(ctx, source.ID)
	if err != nil {
		workspace.Close()
		return nil, err
	}
	return &Merger{
		Workspace: workspace, SourceTree: trees[0], store: store, source: source, markProgress: markProgress,
		blobIDs: map[client.Hash]string{}, placeholders: map[string]client.Entry{},
	}, nil
}

// MergeSource merges the source into the snapshot of bases.
func (m *Merger) MergeSource(ctx context.Context, bases *Bases) (*Plan, error) {
	base, err := bases.getTree(ctx, lineage.UnboundedPosition)
	if err != nil {
		return nil, err
	}
	paths, err := m.ListChangedPaths(ctx, base, m.SourceTree)
	if err != nil {
		return nil, err
	}
	upstream, err := m.loadUpstreamHistory(ctx, bases, base)
	if err != nil {
		return nil, err
	}
	for path := range upstream.writes {
		paths[path] = true
	}
	selection := pathSelection{Merger: m, paths: paths, snapshot: bases.snapshot, exports: bases.exports}
	if position, commit := bases.findCommonPosition(); bases.hasTree(position) {
		selection.since, selection.sinceCommit = position, commit
	}
	if err := selection.addRelatedPaths(ctx, base, m.SourceTree); err != nil {
		return nil, err
	}
	if len(bases.exports) > 0 {
		if err := m.loadAttributes(ctx, bases.snapshot, paths); err != nil {
			return nil, err
		}
	}
	base, exports, err := m.applyExports(ctx, bases, base, paths, upstream)
	if err != nil {
		return nil, err
	}
	checkResult := func(storeTree, result string, conflicts map[string]Conflict) (_ string, err error) {
		for _, exported := range exports {
			if result, err = m.checkExport(ctx, exported, storeTree, result, conflicts); err != nil {
				return "", err
			}
		}
		return bases.checkUnknownExports(ctx, storeTree, result, conflicts)
	}
	return m.buildPlan(ctx, bases.snapshot, paths, treemerge.Merge{Base: base, Theirs: m.SourceTree}, checkResult)
}

// MergeAgain merges files, which are a part of previous that could not be saved, into a later snapshot.
func (m *Merger) MergeAgain(ctx context.Context, previous *Plan, files []gitrepo.File, snapshot client.Snapshot) (*Plan, error) {
	paths := map[string]bool{}
	for _, file := range files {
		paths[file.Path] = true
	}
	base, err := m.overlayStore(ctx, previous.Tree, previous.Snapshot, paths)
	if err != nil {
		return nil, err
	}
	selection := pathSelection{Merger: m, paths: paths, snapshot: snapshot, since: previous.Snapshot.Position()}
	if err := selection.addRelatedPaths(ctx, base, previous.Tree); err != nil {
		return nil, err
	}
	return m.buildPlan(ctx, snapshot, paths, treemerge.Merge{Base: base, Theirs: previous.Tree}, nil)
}

// resultCheck adds the conflicts that git does not see. It returns result, with the store's side of them if that wins.
type resultCheck func(storeTree, result string, conflicts map[string]Conflict) (string, error)

// buildPlan completes merge with the store's side. checkResult may be nil.
func (m *Merger) buildPlan(
	ctx context.Context, snapshot client.Snapshot, paths map[string]bool, merge treemerge.Merge, checkResult resultCheck,
) (_ *Plan, err error) {
	if merge.Ours, err = m.overlayStore(ctx, merge.Base, snapshot, paths); err != nil {
		return nil, err
	}
	editedPaths, err := m.ListChangedPaths(ctx, merge.Base, merge.Ours)
	if err != nil {
		return nil, err
	}
	if err := m.loadAttributes(ctx, snapshot, editedPaths); err != nil {
		return nil, err
	}
	merge.Winner, merge.UsesAttributes = mergeSides[m.Winner], true
	result, err := m.MergeTrees(ctx, merge)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Snapshot: snapshot, Tree: result.Tree, Paths: paths}
	conflicts := describeConflicts(result.Conflicts)
	if checkResult != nil {
		if plan.Tree, err = checkResult(merge.Ours, plan.Tree, conflicts); err != nil {
			return nil, err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(conflicts)) {
		conflict := conflicts[path]
		conflict.Winner = m.Winner
		plan.Conflicts = append(plan.Conflicts, conflict)
	}
	if plan.MergedPaths, err = m.ListChangedPaths(ctx, m.SourceTree, plan.Tree); err != nil {
		return nil, err
	}
	if plan.Files, err = m.ListChanges(ctx, merge.Ours, plan.Tree); err != nil {
		return nil, err
	}
	for _, file := range plan.Files {
		if entry, isPlaceholder := m.placeholders[file.ObjectID]; isPlaceholder && (m.Winner != "" || len(conflicts) == 0) {
			return nil, fmt.Errorf("%w of %q, from position %d; save that file again or delete it", ErrUnreadableVersion, entry.Path, entry.Version)
		}
	}
	plan.Renames, err = m.listRenames(ctx, plan, merge.Ours, editedPaths)
	return plan, err
}

var conflictReasons = map[string]string{
	"contents":                       "both sides changed it",
	"binary":                         "both sides changed it, and it is binary",
	"modify/delete":                  "one side changed it, and the other deleted it",
	"rename/delete":                  "one side renamed it, and the other deleted it",
	treemerge.RenameCollision:        "one side renamed it to a path that the other created",
	"rename/rename":                  "the sides renamed it differently",
	"file/directory":                 "one side has a file here, and the other a directory",
	"distinct modes":                 "the sides have different types of file here",
	"submodule not initialized":      "both sides changed the submodule's commit",
	"directory rename suggested":     "one side added it to a directory that the other renamed",
	"directory rename unclear split": "one side added a file to this directory, which the other split",
}

// describeConflicts maps each path to its first conflict.
func describeConflicts(conflicts []treemerge.Conflict) map[string]Conflict {
	described := map[string]Conflict{}
	for _, conflict := range conflicts {
		for _, path := range conflict.Paths {
			if _, isDescribed := described[path]; !isDescribed {
				described[path] = Conflict{Path: path, Reason: cmp.Or(conflictReasons[conflict.Kind], conflict.Kind)}
			}
		}
	}
	return described
}

// listRenames returns the renames of plan whose old path is one of editedPaths.
func (m *Merger) listRenames(ctx context.Context, plan *Plan, storeTree string, editedPaths map[string]bool) (renames []Rename, _ error) {
	if !slices.ContainsFunc(plan.Files, func(file gitrepo.File) bool { return file.Mode == 0 && editedPaths[file.Path] }) {
		return nil, nil
	}
	newPaths, err := m.FindRenames(ctx, storeTree, plan.Tree)
	for _, oldPath := range slices.Sorted(maps.Keys(newPaths)) {
		if editedPaths[oldPath] {
			renames = append(renames, Rename{oldPath, newPaths[oldPath]})
		}
	}
	return renames, err
}
