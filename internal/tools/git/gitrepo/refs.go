package gitrepo

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/platform/durable"
	"github.com/civet-labs/cutlog/internal/tools/git/pathset"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// BranchRefPrefix precedes the name of a branch in its ref.
const BranchRefPrefix = "refs/heads/"

// branchStateFiles, in a working tree's git directory, name the branches that a rebase or a bisection will reset or return to.
var branchStateFiles = []string{"rebase-merge/head-name", "rebase-merge/update-refs", "rebase-apply/head-name", "BISECT_START"}

// ListBranches maps each branch to its commit. Resolving a name as a revision would also accept tags and the output of `git describe`.
func (r *Repository) ListBranches(ctx context.Context) (map[string]string, error) {
	output, err := r.RunGit(ctx, "for-each-ref", "--format=%(objectname) %(refname)", BranchRefPrefix)
	branches := map[string]string{}
	for line := range strings.Lines(output) {
		commit, name, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " "+BranchRefPrefix)
		branches[name] = commit
	}
	return branches, err
}

// SelectUnusedBranch returns a name that can be created next to branches.
func SelectUnusedBranch(branches map[string]string, position uint64) string {
	isUsed := map[string]bool{}
	for name := range branches {
		firstComponent, _, _ := strings.Cut(name, "/")
		isUsed[firstComponent] = true
	}
	name := fmt.Sprintf("cutlog-%d", position)
	for ordinal := 2; isUsed[name]; ordinal++ {
		name = fmt.Sprintf("cutlog-%d-%d", position, ordinal)
	}
	return name
}

// GetCommonDirectory returns the git directory that all working trees share.
func (r *Repository) GetCommonDirectory(ctx context.Context) (string, error) {
	directory, err := r.RunGit(ctx, "rev-parse", "--git-common-dir")
	if !filepath.IsAbs(directory) {
		directory = filepath.Join(r.Directory, directory)
	}
	return directory, err
}

// SyncRef makes the rename with which git updated ref durable. Git flushes only the file's content.
func (r *Repository) SyncRef(ctx context.Context, ref string) error {
	commonDirectory, err := r.GetCommonDirectory(ctx)
	if err != nil {
		return err
	}
	directories := map[string]bool{"reftable": true}
	pathset.AddAncestors(directories, ref)
	for directory := range directories {
		if err := durable.SyncDirectory(filepath.Join(commonDirectory, directory)); err != nil && !localfs.IsAbsent(err) {
			return err
		}
	}
	return nil
}

// IsBranchInUse reports whether a working tree has the branch checked out, even before its first commit, or is rebasing or bisecting it.
func (r *Repository) IsBranchInUse(ctx context.Context, branch string) (bool, error) {
	workingTrees, err := r.RunGit(ctx, "worktree", "list", "--porcelain")
	if err != nil || slices.Contains(strings.Split(workingTrees, "\n"), "branch "+BranchRefPrefix+branch) {
		return true, err
	}
	commonDirectory, err := r.GetCommonDirectory(ctx)
	if err != nil {
		return false, err
	}
	linked, err := os.ReadDir(filepath.Join(commonDirectory, "worktrees"))
	if err != nil && !localfs.IsAbsent(err) {
		return false, err
	}
	gitDirectories := []string{commonDirectory}
	for _, entry := range linked {
		gitDirectories = append(gitDirectories, filepath.Join(commonDirectory, "worktrees", entry.Name()))
	}
	for _, directory := range gitDirectories {
		for _, name := range branchStateFiles {
			content, err := os.ReadFile(filepath.Join(directory, name))
			if err != nil && !localfs.IsAbsent(err) {
				return false, err
			}
			if lines := strings.Split(string(content), "\n"); slices.Contains(lines, branch) || slices.Contains(lines, BranchRefPrefix+branch) {
				return true, nil
			}
		}
	}
	return false, nil
}
