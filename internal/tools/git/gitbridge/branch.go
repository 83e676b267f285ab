package gitbridge

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/civet-labs/cutlog/client"
)

const (
	// identity is the author and the committer of exported commits. An amend or a
	// rebase replaces the committer, so the result counts as foreign.
	identity       = "cutlog <cutlog@localhost>"
	trailersFormat = "Cutlog-Position: %d\nCutlog-History-Hash: %s\n"
)

var exportedCommitPattern = regexp.MustCompile(`^tree \w+\n(?:parent (\w+)\n)?author .*\ncommitter ` + identity +
	` .*\n\n(?s:.*)\nCutlog-Position: (\d+)\nCutlog-History-Hash: (\w+)\n$`)

// branchState is where an export starts.
type branchState struct {
	// tip is the branch's commit, or "" if the branch does not exist.
	tip string
	// parent is the parent of the first new commit, and position is the last one that it covers.
	parent   checkpoint
	position uint64
	// needsCommit means that parent is absent, or has no position's tree.
	needsCommit bool
	// trusted is an exact import, from which verification starts, or the zero checkpoint.
	trusted checkpoint
}

type exportedCommit struct {
	parent      string
	position    uint64
	historyHash string
}

func (r *exportRun) getBranchRef() string { return "refs/heads/" + r.options.Branch }

func (r *exportRun) inspectBranch(ctx context.Context) (*branchState, error) {
	if _, err := r.runGit(ctx, "check-ref-format", r.getBranchRef()); err != nil || r.options.Branch == "HEAD" || strings.HasPrefix(r.options.Branch, "-") {
		return nil, fmt.Errorf("%q is not a valid branch name", r.options.Branch)
	}
	tip, err := r.resolveCommit(ctx, r.getBranchRef())
	if err != nil {
		return nil, err
	}
	imports := slices.DeleteFunc(parseImportTags(r.tags), func(record importRecord) bool { return record.position > r.options.Position })
	var base importRecord
	var newest *exportedCommit
	if tip == "" {
		base, err = r.selectParentImport(ctx, imports)
	} else {
		base, newest, err = r.walkBranch(ctx, tip, imports)
	}
	if err != nil {
		return nil, err
	}
	branch := &branchState{tip: tip, parent: checkpoint{commit: base.commit}, position: base.position, needsCommit: !base.isExact}
	if base.isExact {
		if branch.parent.head, err = r.store.NewSnapshot(base.position).GetHead(ctx); err != nil {
			return nil, err
		}
		branch.trusted = branch.parent
	}
	if newest != nil {
		branch.parent.commit, branch.position, branch.needsCommit = tip, newest.position, false
		branch.parent.head, err = r.verifyPosition(ctx, newest)
	}
	return branch, err
}

// selectParentImport returns the newest import, or the zero record for a root commit.
func (r *exportRun) selectParentImport(ctx context.Context, imports []importRecord) (importRecord, error) {
	if len(imports) == 0 || r.options.AsRoot {
		return importRecord{}, nil
	}
	newest := imports[len(imports)-1]
	if commit, err := r.resolveCommit(ctx, newest.commit); err != nil || commit != "" {
		return newest, err
	}
	if anyRef, err := r.runGit(ctx, "for-each-ref", "--count=1"); err != nil || anyRef == "" {
		return importRecord{}, err
	}
	return importRecord{}, fmt.Errorf("%s lacks the imported commit %s; fetch it, or use --root for a branch without a parent", r.options.Repository, newest.commit)
}

// walkBranch follows exported commits from tip down to an import or to the root, and returns the newest of them.
func (r *exportRun) walkBranch(ctx context.Context, tip string, imports []importRecord) (base importRecord, newest *exportedCommit, err error) {
	reader, err := r.openObjectReader(ctx)
	if err != nil {
		return base, nil, err
	}
	defer reader.Close()
	for commit := tip; commit != ""; {
		for _, record := range slices.Backward(imports) {
			if record.commit == commit {
				return record, newest, nil
			}
		}
		var exported *exportedCommit
		if err := reader.readObjects([]string{commit}, func(_ int, content []byte) { exported = parseExportedCommit(content) }); err != nil {
			return base, nil, err
		}
		if exported == nil {
			return base, nil, fmt.Errorf("branch %s has commit %s, which is neither an export nor imported at or before position %d; export to another branch",
				r.options.Branch, commit, r.options.Position)
		}
		if commit = exported.parent; newest == nil {
			newest = exported
		}
		if newest.position > r.options.Position {
			return base, nil, fmt.Errorf("branch %s is at position %d, after position %d; export to another branch", r.options.Branch, newest.position, r.options.Position)
		}
	}
	return base, newest, nil
}

// parseExportedCommit returns nil for any other commit.
func parseExportedCommit(content []byte) *exportedCommit {
	match := exportedCommitPattern.FindSubmatch(content)
	if match == nil {
		return nil
	}
	position, err := strconv.ParseUint(string(match[2]), 10, 64)
	if err != nil {
		return nil
	}
	return &exportedCommit{string(match[1]), position, string(match[3])}
}

func (r *exportRun) verifyPosition(ctx context.Context, exported *exportedCommit) (client.Head, error) {
	head, err := r.store.NewSnapshot(exported.position).GetHead(ctx)
	if err == nil && head.HistoryHash.String() != exported.historyHash {
		err = fmt.Errorf("branch %s was exported from another cluster: the history differs at position %d; export to another branch", r.options.Branch, exported.position)
	}
	return head, err
}

// moveBranch is a compare-and-swap, so a commit that was added in the meantime is never lost.
func (r *exportRun) moveBranch(ctx context.Context, oldCommit, newCommit string) error {
	if oldCommit == newCommit {
		return nil
	}
	workingTrees, err := r.runGit(ctx, "worktree", "list", "--porcelain")
	if err != nil {
		return err
	}
	if oldCommit != "" && slices.Contains(strings.Split(workingTrees, "\n"), "branch "+r.getBranchRef()) {
		return fmt.Errorf("branch %s is checked out, and its files would no longer match it; switch to another branch first", r.options.Branch)
	}
	_, err = r.runGit(ctx, "update-ref", "--no-deref", "-m", "cutlog export", r.getBranchRef(), newCommit, oldCommit)
	return err
}
