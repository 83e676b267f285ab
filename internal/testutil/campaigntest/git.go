package campaigntest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/control"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
)

// GitFixture is a cluster and a repository whose branch main is checked out.
type GitFixture struct {
	*Fixture
	Repository string
}

// WithRepository returns a fixture of the same cluster, for repository.
func (f *Fixture) WithRepository(repository string) *GitFixture { return &GitFixture{f, repository} }

// StartGitFixture commits files and imports them.
func StartGitFixture(t *testing.T, files Tree) *GitFixture {
	f := StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(files)
	f.Run("import", f.Repository)
	return f
}

func (f *GitFixture) RunGit(arguments ...string) string {
	f.T.Helper()
	return gittest.RunGit(f.T, f.Repository, arguments...)
}

func (f *GitFixture) CommitEdits(files Tree) (commit string) {
	EditFiles(f.T, f.Repository, files)
	f.RunGit("add", "--all")
	f.RunGit("commit", "--quiet", "--allow-empty", "-m", "Edit")
	return f.RunGit("rev-parse", "HEAD")
}

// RunCommand runs a command line without quoting in the repository, and returns its standard error.
func (f *GitFixture) RunCommand(expectedExitCode int, commandLine string) string {
	f.T.Helper()
	return f.RunIn(f.Repository, expectedExitCode, strings.Fields(commandLine)...).Stderr
}

// StartFixture starts a small cluster, and makes the test parallel.
func StartFixture(t *testing.T) *Fixture {
	t.Parallel()
	return StartCluster(t)
}

func GenerateLines(prefix string, lineCount int) string {
	var text strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&text, "%s%d\n", prefix, index)
	}
	return text.String()
}

func (f *Fixture) CollectHistory() { f.Run("gc", "--before", fmt.Sprint(f.GetHead()), "--force") }

// SquashWithoutTrailers is a squash as git hosts make it, after which the branch and its commits are gone.
func (f *GitFixture) SquashWithoutTrailers(branch string) {
	f.RunGit("merge", "--squash", branch)
	f.RunGit("commit", "-m", "Squash")
	f.RunGit("branch", "-D", branch)
	f.RunGit("reflog", "expire", "--expire=now", "--all")
	f.RunGit("prune")
}

// StartUndoFixture exports a change to the branch first, passes that branch to merge, and reverts the change.
// It returns the tree after one more edit, which is to a file that the reverted change edited too.
func StartUndoFixture(t *testing.T, merge func(f *GitFixture, branch string)) (*GitFixture, Tree) {
	text := GenerateLines("line", 20)
	f := StartGitFixture(t, Tree{"edited": text, "shared": text, "deleted": "1", "script": "1"})
	f.SaveFiles("reverted", Tree{
		"edited": text + "bad\n", "shared": text + "bad\n", "created": "bad", "deleted": Absent, "script": "executable:1",
	})
	f.RunCommand(0, "export . --branch first -m Reviewed")
	merge(f, "first")
	f.Run("revert", "2")
	f.SaveFiles("other", Tree{"shared": "other\n" + text})
	return f, gittest.ReadTree(t, f.CreateCheckout())
}

func (f *GitFixture) MergeBranch(branch string) { f.RunGit("merge", "--no-ff", "--no-edit", branch) }

func (f *GitFixture) SquashBranch(branch string) {
	f.RunGit("merge", "--squash", branch)
	f.RunGit("commit", "--no-edit")
}

// CreateClone returns a clone that lacks the unreachable commits.
func (f *GitFixture) CreateClone(options ...string) string {
	directory := f.T.TempDir()
	f.RunGit(append([]string{"clone", "--quiet", "file://" + f.Repository, directory}, options...)...)
	return directory
}

// WriteGitTree makes files the repository's index, and returns the tree's id.
func WriteGitTree(t *testing.T, repository string, files Tree) string {
	var indexInfo strings.Builder
	for path, description := range files {
		mode, objectID := ParseDescription(description)
		if mode != change.ModeSubmodule {
			objectID = gittest.RunGitWithInput(t, repository, objectID, "hash-object", "-w", "--stdin")
		}
		fmt.Fprintf(&indexInfo, "%s %s\t%s\x00", gitformat.FormatMode(mode), objectID, path)
	}
	gittest.RunGit(t, repository, "read-tree", "--empty")
	gittest.RunGitWithInput(t, repository, indexInfo.String(), "update-index", "-z", "--index-info")
	return gittest.RunGit(t, repository, "write-tree")
}

func CommitFiles(t *testing.T, repository string, files Tree) {
	WriteGitTree(t, repository, files)
	gittest.RunGit(t, repository, "commit", "--quiet", "-m", "Start")
}

func GetTreeID(t *testing.T, repository, revision string) string {
	return gittest.RunGit(t, repository, "rev-parse", revision+"^{tree}")
}

// RequireRoundTrip exports into an empty repository, so that every object comes from the store.
func (f *Fixture) RequireRoundTrip(repository string) {
	destination := gittest.InitRepository(f.T)
	f.Run("export", destination, "--branch", "copy")
	require.Equal(f.T, GetTreeID(f.T, repository, "HEAD"), GetTreeID(f.T, destination, "copy"))
	gittest.RunGit(f.T, destination, "fsck", "--strict")
}

func (f *Fixture) ReadStore() Tree { return f.ReadStoreAt(f.GetHead()) }

func (f *Fixture) ReadStoreAt(position uint64) Tree {
	files := Tree{}
	for file, err := range f.Store.NewSnapshot(position).ReadTree(testcluster.NewContext(f.T), "") {
		require.NoError(f.T, err)
		files[file.Path] = string(file.Content)
	}
	return files
}

// PutImportTag adds a record of the lineage.
func (f *Fixture) PutImportTag(name string, position uint64) {
	require.NoError(f.T, control.NewClient(f.Connect("")).PutImportTag(testcluster.NewContext(f.T), name, position))
}
