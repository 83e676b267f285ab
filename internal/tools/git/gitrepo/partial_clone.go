package gitrepo

import (
	"context"
	"strings"
)

// ListPromisorRemotes returns the remotes that supply the objects which a partial clone lacks.
func (r *Repository) ListPromisorRemotes(ctx context.Context) (remotes []string, _ error) {
	output, err := r.QueryGit(ctx, "config", "--type=bool-or-str", "--get-regexp", `^(remote\..*\.promisor|extensions\.partialclone)$`)
	for line := range strings.Lines(output) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		if name, isRemote := strings.CutPrefix(key, "remote."); !isRemote {
			remotes = append(remotes, value)
		} else if value == "true" {
			remotes = append(remotes, strings.TrimSuffix(name, ".promisor"))
		}
	}
	return remotes, err
}

// FetchObjects fetches objectIDs from a promisor remote, as git's own lazy fetch does. A tree comes with its subtrees.
func (r *Repository) FetchObjects(ctx context.Context, remote string, objectIDs []string) error {
	_, err := r.WithOptions("-c", "fetch.negotiationAlgorithm=noop").RunGitWithInput(ctx, JoinLines(objectIDs), "fetch", "--quiet",
		"--no-tags", "--no-write-fetch-head", "--no-auto-gc", "--recurse-submodules=no", "--filter=blob:none", "--stdin", "--", remote)
	return err
}
