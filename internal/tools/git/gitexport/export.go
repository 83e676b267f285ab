// Package gitexport commits the trees of positions to a git branch.
package gitexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/git/lineage"
	"github.com/civet-labs/cutlog/internal/tools/git/treemerge"
)

// Options are the parameters of Export.
type Options struct {
	Repository, Branch string
	Position           uint64
	// PerTag and PositionsPerCommit add commits before the one at Position: at each
	// tagged position, and at each multiple of PositionsPerCommit.
	PerTag             bool
	PositionsPerCommit uint64
	// PerChange makes each applied change a commit, with its agent as the author.
	PerChange bool
	// Prefix, unless empty, limits the export to the files below that directory.
	Prefix string
	// IncludedPaths are exported although they may belong to another repository. Each is a file or a directory.
	IncludedPaths []string
	// Message replaces the generated subject of the last commit.
	Message string
	// AsRoot starts a new branch without the imported commit as its parent.
	AsRoot bool
	// Parent names the commit that the tree is based on, in place of the recorded imports.
	Parent string
	// SkipUnfinishedImport exports a position that holds a part of an import, without that import's changes.
	SkipUnfinishedImport bool
	// SkipUnexportable accepts a commit that omits stored versions.
	SkipUnexportable bool
	// ConnectionFlags, each after a space, end the cutlog commands that an error advises.
	ConnectionFlags string
}

// Result describes the branch after an export.
type Result struct {
	Branch   string `json:"branch"`
	Position uint64 `json:"position"`
	Commit   string `json:"commit"`
	// NewCommitCount is 0 if the branch, or the imported commit, had the tree already.
	NewCommitCount int `json:"new_commits"`
	// Warnings name the omitted files, and the options that had no effect.
	Warnings []string `json:"warnings,omitempty"`
}

// checkpoint is a commit and the position whose tree it has. In a checkpoint that
// the export starts from, position 0 means that the commit's tree is to be discarded.
type checkpoint struct {
	commit string
	head   client.Head
}

type plannedCommit struct {
	head    client.Head
	subject string
	// modeChanges is the result of advanceModes.
	modeChanges []client.Entry
	// firstChange, unless 0, replaces this commit by one for each change from that position through head.
	firstChange uint64
}

type exportRun struct {
	*gitrepo.Repository
	store     *client.Client
	options   Options
	tags      []client.Tag
	lineage   lineage.Lineage
	retention client.Retention
	// foreignPaths are those of other repositories.
	foreignPaths lineage.ForeignPaths
	// includedFiles are exported although they are below one of foreignPaths.
	includedFiles map[string]bool
	// tree is the tree of options.Position.
	tree *lineage.ExportedTree
	// tipSkipsImport means that the branch's tip leaves out an import's changes, so it differs from the tree of its position.
	tipSkipsImport bool
	// trusted is branchState.trusted.
	trusted checkpoint
	// branches maps each branch to its commit before the export.
	branches map[string]string
	// omissions maps each omitted version to the reason.
	omissions map[client.Entry]string
	warnings  []string
	// emptyTree is the id of the empty tree in the repository's hash algorithm.
	emptyTree string
	// prefixHead is the last result of getHead for options.Prefix.
	prefixHead client.Head
	// commitCount counts the commits of the last runFastImport.
	commitCount int
	// modesByImport caches the results of loadImportedModes.
	modesByImport map[protocol.ImportRecord]importedModes
}

func (r *exportRun) addWarning(format string, arguments ...any) {
	if warning := fmt.Sprintf(format, arguments...); !slices.Contains(r.warnings, warning) {
		r.warnings = append(r.warnings, warning)
	}
}

// Export advances a branch to the tree at a position. The branch moves only after the
// new commits are verified, and only if it holds nothing but an import and earlier exports.
func Export(ctx context.Context, store *client.Client, sequencers *control.Client, options Options) (*Result, error) {
	opened, err := gitrepo.Open(options.Repository)
	if err != nil {
		return nil, err
	}
	run := &exportRun{Repository: opened, store: store, options: options, modesByImport: map[protocol.ImportRecord]importedModes{}}
	run.omissions = map[client.Entry]string{}
	if run.emptyTree, err = opened.RunGit(ctx, "hash-object", "-t", "tree", "--stdin"); err != nil {
		return nil, err
	}
	if run.tags, err = store.ListTags(ctx); err != nil {
		return nil, err
	}
	if run.retention, err = store.GetRetention(ctx); err != nil {
		return nil, err
	}
	if err := run.retention.CheckTree(options.Position); err != nil {
		return nil, fmt.Errorf("%w; to export the next tree that remains, repeat the export with --at %d",
			err, run.retention.FindTree(options.Position))
	}
	if err := run.loadLineage(ctx); err != nil {
		return nil, err
	}
	if run.tree, err = run.loadTree(ctx, options.Position, nil); err != nil {
		return nil, err
	}
	if err := run.checkUnfinishedImport(); err != nil {
		return nil, err
	}
	branch, err := run.inspectBranch(ctx)
	if err != nil {
		return nil, err
	}
	if err := run.checkPrefix(ctx, branch); err != nil {
		return nil, err
	}
	run.trusted = branch.trusted
	plan, err := run.planCommits(ctx, branch)
	if err != nil {
		return nil, err
	}
	if branch.secondParent != "" {
		commit, err := run.writeMergeCommit(ctx, branch)
		if errors.Is(err, treemerge.ErrShallowClone) {
			err = run.newBranchError("cannot be continued, because %v", err)
		}
		if branch.parent = (checkpoint{commit: commit}); err != nil {
			return nil, err
		}
	}
	written, err := run.writeCommits(ctx, branch.parent, plan)
	if err != nil {
		return nil, err
	}
	if branch.secondParent != "" {
		run.commitCount++
	}
	tip := branch.parent
	if len(written) > 0 {
		tip = written[len(written)-1]
	} else if tip != branch.trusted {
		written = append(written, tip) // an unchanged branch is verified too
	}
	if err := run.verifyCommits(ctx, branch.trusted, written); err != nil {
		return nil, err
	}
	if err := run.checkOmissions(ctx); err != nil {
		return nil, err
	}
	// The record precedes the branch, so that an import knows every export that can reach upstream.
	if options.Position > 0 && (options.Prefix == "" || run.commitCount > 0) {
		if err := lineage.RecordExport(ctx, sequencers, opened, tip.commit, run.newTrailers(run.tree.Head)); err != nil {
			return nil, fmt.Errorf("the branch was not moved, because the export was not recorded: %w", err)
		}
	}
	if err := run.moveBranch(ctx, branch.tip, tip.commit); err != nil {
		return nil, err
	}
	return &Result{options.Branch, options.Position, tip.commit, run.commitCount, run.warnings}, nil
}

func (r *exportRun) newTrailers(head client.Head) lineage.Trailers {
	return lineage.Trailers{Prefix: r.options.Prefix, Position: head.Position, HistoryHash: head.HistoryHash.String()}
}

// hasTree reports whether the store has not collected the tree at position.
func (r *exportRun) hasTree(position uint64) bool { return r.retention.CheckTree(position) == nil }

// isBookkeepingTag reports whether tag only delimits the changes of an import.
func isBookkeepingTag(tag client.Tag) bool {
	records := protocol.ParseImportRecords([]client.Tag{tag})
	return len(records) > 0 && !lineage.IsCommitImport(records[0])
}

// planCommits leaves out the commits that would not change the tree, and those within an import.
func (r *exportRun) planCommits(ctx context.Context, branch *branchState) (plan []plannedCommit, err error) {
	tagNames := map[uint64][]string{r.options.Position: nil}
	for _, tag := range r.tags {
		if r.options.PerTag && branch.position < tag.Position && tag.Position <= r.options.Position && !isBookkeepingTag(tag) &&
			r.hasTree(tag.Position) {
			tagNames[tag.Position] = append(tagNames[tag.Position], tag.Name)
		}
	}
	if r.options.PerTag && len(tagNames) == 1 && tagNames[r.options.Position] == nil {
		r.addWarning("--per-tag had no effect: no tag is after position %d and at or before %d", branch.position, r.options.Position)
	}
	positions := slices.Collect(maps.Keys(tagNames))
	if step := r.options.PositionsPerCommit; step > 0 {
		if lastExpired := r.retention.GetLastExpired(); lastExpired/step > branch.position/step {
			r.addWarning("--every made no commits before position %d, because those positions were collected", r.retention.Oldest)
		}
		for multiple := max(branch.position, r.retention.GetLastExpired())/step + 1; multiple <= r.options.Position/step; multiple++ {
			positions = append(positions, multiple*step)
		}
	}
	if r.options.PerChange {
		positions = append(positions, r.listChangeRangeBounds(branch)...)
	}
	positions = slices.DeleteFunc(positions, func(position uint64) bool {
		return position < r.options.Position && r.lineage.IsPartial(position)
	})
	slices.Sort(positions)
	previous, unchangedPosition := branch.parent.head, uint64(0)
	positions = slices.Compact(positions)
	for index, position := range positions {
		head, err := r.getHead(ctx, position)
		if err != nil {
			return nil, err
		}
		if position == r.options.Position {
			head = r.tree.Head
		}
		modeChanges, err := r.advanceModes(ctx, branch.modes, position)
		if err != nil {
			return nil, err
		}
		if index > 0 && r.options.PerChange && r.isChangeRange(positions[index-1], position) {
			plan, previous = append(plan, plannedCommit{head: head, firstChange: positions[index-1] + 1}), head
			continue
		}
		// A root commit, or one that discards its parent's tree, is needed even for an empty tree.
		isUnchanged := head.TreeDigest == previous.TreeDigest && len(modeChanges) == 0
		isNeeded := len(plan) == 0 && branch.needsCommit && (position == r.options.Position || r.options.PerChange)
		if isUnchanged && !isNeeded {
			if isRepair, err := r.replacesUndecodableVersion(ctx, max(previous.Position, unchangedPosition), position); err != nil {
				return nil, err
			} else if !isRepair {
				unchangedPosition = position
				continue
			}
		}
		subject := fmt.Sprintf("Export positions %d to %d", min(previous.Position+1, position), position)
		if names := tagNames[position]; len(names) > 0 {
			subject = fmt.Sprintf("Export tag %s at position %d", strings.Join(names, ", "), position)
		}
		plan, previous = append(plan, plannedCommit{head: head, subject: subject, modeChanges: modeChanges}), head
	}
	if len(plan) > 0 {
		last := &plan[len(plan)-1]
		last.subject = cmp.Or(strings.TrimSpace(r.options.Message), last.subject)
	} else if r.options.Message != "" {
		r.addWarning("--message had no effect: commit %s has the tree already", branch.parent.commit)
	}
	return plan, nil
}
