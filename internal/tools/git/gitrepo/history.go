package gitrepo

import (
	"context"
	"slices"
	"strings"
)

// Commit is a node of the history. A commit at the boundary of a shallow clone has no parents.
type Commit struct {
	ID      string
	Parents []string
}

// ListCommits returns the commits that included reach and excluded do not, children first. options are those of `git rev-list`.
func (r *Repository) ListCommits(ctx context.Context, included, excluded []string, options ...string) (commits []Commit, _ error) {
	revisions := slices.Clone(included)
	for _, commit := range excluded {
		revisions = append(revisions, "^"+commit)
	}
	if len(included) == 0 && !slices.Contains(options, "--all") {
		return nil, nil
	}
	arguments := slices.Concat([]string{"rev-list", "--parents", "--topo-order", "--encoding=UTF-8"}, options, []string{"--stdin"})
	output, err := r.RunGitWithInput(ctx, JoinLines(revisions), arguments...)
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		commits = append(commits, Commit{fields[0], fields[1:]})
	}
	return commits, err
}

// ListRoots returns the commits without parents that commit descends from.
func (r *Repository) ListRoots(ctx context.Context, commit string) ([]string, error) {
	output, err := r.RunGitWithInput(ctx, commit+"\n", "rev-list", "--max-parents=0", "--stdin")
	return strings.Fields(output), err
}

// JoinLines ends each of lines with a newline.
func JoinLines(lines []string) string {
	return strings.Join(append(slices.Clip(lines), ""), "\n")
}

// IsShallow reports whether the repository lacks the parents of some commit.
func (r *Repository) IsShallow(ctx context.Context) (bool, error) {
	output, err := r.RunGit(ctx, "rev-parse", "--is-shallow-repository")
	return output == "true", err
}

// GetPath returns the absolute form of `git rev-parse --git-path name`.
func (r *Repository) GetPath(ctx context.Context, name string) (string, error) {
	return r.RunGit(ctx, "rev-parse", "--path-format=absolute", "--git-path", name)
}
