package nights

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// releaseCommit ends the part of this project's history that is replayed, so later commits do not change the test.
const releaseCommit = "ce48c43d90cbb6929c330c77e8a4030dc680bf55"

// stableLineCount is the number of lines at the start of a shared file that no upstream commit changes. Agents insert theirs there.
const stableLineCount = 8

// upstream replays a history onto the branch main, commit by commit.
type upstream struct {
	t         *testing.T
	directory string
	// commits have the trees of that history, oldest first, and each has the previous one as its parent.
	commits []string
	// index is that of the last commit that main has.
	index int
}

func (u *upstream) runGit(arguments ...string) string {
	u.t.Helper()
	return gittest.RunGit(u.t, u.directory, arguments...)
}

func createUpstream(t *testing.T, commitCount int) *upstream {
	u, source, tip := &upstream{t: t, directory: gittest.InitRepository(t)}, testcluster.GetModuleRoot(), releaseCommit
	if gittest.NewGitCommand(source, "rev-parse", "--verify", fmt.Sprint(tip, "~", commitCount)).Run() != nil {
		t.Log("the history is generated, because the module's repository lacks it")
		source, tip = generateHistory(t, commitCount), "HEAD"
	}
	objects := gittest.RunGit(t, source, "rev-parse", "--path-format=absolute", "--git-path", "objects")
	gittest.WriteFile(t, u.directory, filepath.Join(".git", "objects", "info", "alternates"), objects+"\n")
	trees := gittest.RunGit(t, source, "log", "--first-parent", "--reverse", "--format=%T", fmt.Sprint("-", commitCount+1), tip)
	for index, tree := range strings.Fields(trees) {
		arguments := []string{"commit-tree", "-m", fmt.Sprint("Commit ", index), tree}
		if index > 0 {
			arguments = append(arguments, "-p", u.commits[index-1])
		}
		u.commits = append(u.commits, u.runGit(arguments...))
	}
	u.runGit("reset", "--hard", u.commits[0])
	return u
}

func generateHistory(t *testing.T, commitCount int) string {
	directory, random, files := gittest.InitRepository(t), rand.New(rand.NewPCG(1, 2)), campaigntest.Tree{}
	for index := range 30 {
		for line := range 2 * stableLineCount {
			files[fmt.Sprintf("d%d/f%d", index%4, index)] += fmt.Sprintln("file", index, "line", line)
		}
	}
	for commit := range commitCount + 1 {
		index := random.IntN(30)
		files[fmt.Sprintf("d%d/f%d", index%4, index)] += fmt.Sprintln("commit", commit)
		files[fmt.Sprint("added/", commit)] = fmt.Sprintln(commit)
		campaigntest.EditFiles(t, directory, files)
		gittest.RunGit(t, directory, "add", "--all")
		gittest.RunGit(t, directory, "commit", "--quiet", "-m", "Edit")
	}
	return directory
}

// advance adds the next count commits to main.
func (u *upstream) advance(count int) {
	u.runGit("cherry-pick", "--keep-redundant-commits", u.commits[u.index]+".."+u.commits[u.index+count])
	u.index += count
}

// listSharedPaths returns up to count text files that upstream edits, but never in their first stableLineCount lines.
func (u *upstream) listSharedPaths(count int) (paths []string) {
	last := u.commits[len(u.commits)-1]
	for path := range strings.SplitSeq(u.runGit("diff", "-z", "--name-only", "--diff-filter=M", u.commits[0], last), "\x00") {
		var starts []string
		for _, commit := range append(strings.Fields(u.runGit("rev-list", last, "--", path)), u.commits[0]) {
			content, _ := gittest.NewGitCommand(u.directory, "show", commit+":"+path).Output() // a deleted file has no lines
			lines := strings.SplitAfterN(string(content), "\n", stableLineCount+1)
			if len(lines) <= stableLineCount || strings.Contains(string(content), "\x00") {
				starts = nil
				break
			}
			starts = append(starts, strings.Join(lines[:stableLineCount], ""))
		}
		if len(slices.Compact(starts)) == 1 {
			paths = append(paths, path)
		}
		if len(paths) == count {
			break
		}
	}
	require.NotEmpty(u.t, paths)
	return paths
}

// mergeWithoutStore returns the tree that git gives for upstream's own commits and one commit of edits to its first tree.
func (u *upstream) mergeWithoutStore(edits []edit) string {
	directory := u.t.TempDir()
	u.runGit("worktree", "add", "--detach", directory, u.commits[0])
	files := gittest.ReadTree(u.t, directory)
	edited := campaigntest.Tree{}
	for _, applied := range edits {
		files[applied.path] = applied.apply(files[applied.path])
		edited[applied.path] = files[applied.path]
	}
	for path, content := range edited {
		_, content = campaigntest.ParseDescription(content)
		gittest.WriteFile(u.t, directory, path, content)
	}
	gittest.RunGit(u.t, directory, "add", "--all")
	gittest.RunGit(u.t, directory, "commit", "--quiet", "-m", "Edits of the agents")
	return u.runGit("merge-tree", "--write-tree", gittest.RunGit(u.t, directory, "rev-parse", "HEAD"), u.commits[u.index])
}
