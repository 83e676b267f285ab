package campaign

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// gitFixture is a cluster and a repository whose branch main is checked out.
type gitFixture struct {
	*fixture
	repository string
}

// startGitFixture commits files and imports them.
func startGitFixture(t *testing.T, files tree) *gitFixture {
	f := &gitFixture{startFixture(t), gittest.InitRepository(t)}
	f.commitEdits(files)
	f.Run("import", f.repository)
	return f
}

func (f *gitFixture) runGit(arguments ...string) string {
	f.T.Helper()
	return gittest.RunGit(f.T, f.repository, arguments...)
}

func (f *gitFixture) commitEdits(files tree) (commit string) {
	campaigntest.EditFiles(f.T, f.repository, files)
	f.runGit("add", "--all")
	f.runGit("commit", "--quiet", "--allow-empty", "-m", "Edit")
	return f.runGit("rev-parse", "HEAD")
}

// runCommand runs a command line without quoting in the repository, and returns its standard error.
func (f *gitFixture) runCommand(expectedExitCode int, commandLine string) string {
	f.T.Helper()
	return f.RunIn(f.repository, expectedExitCode, strings.Fields(commandLine)...).Stderr
}

func TestChangedTagsCannotSpoilAnExport(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1"})
	commit := f.runGit("rev-parse", "HEAD")
	position := f.SaveFiles("agent", tree{"a": "2"})
	f.SaveFiles("agent", tree{"b": "2"})
	require.Contains(t, f.runCommand(1, "tag git-"+commit+" "+position), "reserved")
	f.runCommand(1, "tag --delete git-"+commit)
	f.runCommand(1, "tag git-"+strings.Repeat("ab", 20)+"-mixed")
	f.Run("tag", "import", position)
	f.runCommand(0, "export . --branch night")
	require.Equal(t, commit, f.runGit("rev-parse", "night^"))
	require.Equal(t, "a\nb", f.runGit("diff", "--name-only", "main", "night"))
}

func TestExportDoesNotUndoAnUpstreamRevert(t *testing.T) {
	f := startGitFixture(t, tree{"flag": "off\n"})
	f.SaveFiles("agent", tree{"a": "1"})
	f.runCommand(0, "export . --branch night")
	f.runGit("merge", "night")
	commit := f.commitEdits(tree{"flag": "on\n"})
	f.runCommand(0, "import . --replace")
	f.SaveFiles("agent", tree{"a": "2"})
	f.runCommand(0, "export . --branch night --every 1")
	f.commitEdits(tree{"flag": "off\n"})
	f.runGit("merge", "--no-edit", "night")
	require.Equal(t, tree{"flag": "off\n", "a": "2"}, gittest.ReadTree(t, f.repository))
	require.Equal(t, commit, f.runGit("rev-parse", "night^@"))
}

func TestImportAppliesUpstreamDeletions(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.SaveFiles("agent", tree{"c": "2", "own": "1"})
	f.commitEdits(tree{"b": absent, "c": absent})
	f.requireConflicts("c")
	f.SaveFiles("agent", tree{"c": "1"})

	clone := t.TempDir()
	f.runGit("clone", "--quiet", "--depth=1", "file://"+f.repository, clone)
	require.Contains(t, f.RunIn(clone, 1, "import", ".").Stderr, "--unshallow")

	f.runCommand(0, "import .")
	f.runCommand(0, "export . --branch night")
	require.Equal(t, "own", f.runGit("diff", "--name-only", "main", "night"))

	unrelated := gittest.InitRepository(t)
	commitFiles(t, unrelated, tree{"other": "1"})
	f.Run("import", unrelated)
	require.Equal(t, tree{"a": "1", "own": "1", "other": "1"}, gittest.ReadTree(t, f.CreateCheckout()))
}

func TestEveryPositionKeepsItsParent(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1", "b": "1"})
	first := f.runGit("rev-parse", "HEAD")
	second, sameTree := f.commitEdits(tree{"a": "2", "b": absent}), f.commitEdits(nil)
	parents := map[string]string{f.SaveFiles("agent", tree{"own": "1"}): first}
	for _, commits := range [][]string{{first}, {second, sameTree}, {first}, {sameTree, second}} {
		f.SaveFiles("agent", tree{"own": absent})
		for _, commit := range commits {
			f.runCommand(0, "import . --replace --agent custom --ref "+commit)
		}
		parents[f.SaveFiles("agent", tree{"own": "1"})] = commits[len(commits)-1]
	}
	for position, parent := range parents {
		f.runCommand(0, "export . --branch at"+position+" --at "+position)
		require.Equal(t, parent, f.runGit("rev-parse", "at"+position+"^@"), position)
		require.Equal(t, "own", f.runGit("diff", "--name-only", parent, "at"+position))
	}
	// Position 6 is the first of the two changes that import the second commit.
	require.Contains(t, f.runCommand(1, "export . --branch partial --at 6"), second+", which is not recorded as complete")
}

func TestImportKeepsUnexportedWork(t *testing.T) {
	f := startGitFixture(t, tree{"edited": "1", "deleted": "1"})
	f.commitEdits(tree{"upstream": "1"})
	f.SaveFiles("agent", tree{"deleted": absent})
	f.SaveFiles("agent", tree{"edited": "2", "created": "1"})
	for _, commandLine := range []string{"import . --replace", "import . --replace --directory"} {
		require.Contains(t, f.runCommand(1, commandLine),
			"--force:\n  created: saved at position 3\n  deleted: deleted at position 2\n  edited: saved at position 3\n")
	}
	require.EqualValues(t, 3, f.GetHead())

	f.runCommand(0, "export . --branch night")
	f.runCommand(0, "import . --replace")
	require.Contains(t, f.runCommand(1, "export . --branch night"), "is not merged")
	f.SaveFiles("agent", tree{"edited": "3"})
	f.runCommand(1, "import . --replace")
	f.runCommand(0, "import . --replace --force")
	f.requireRoundTrip(f.repository)

	for _, files := range []tree{{"edited": "4", "deleted": absent}, {"edited": "5", "deleted": "5"}} {
		campaigntest.EditFiles(t, f.repository, files)
		f.runCommand(0, "import . --replace --directory")
	}
}

// generateEdits adds, deletes and rewrites files whose names start with prefix.
func generateEdits(random *rand.Rand, files tree, prefix string) tree {
	edits := tree{}
	for range 2 {
		path := fmt.Sprint(prefix, random.IntN(4))
		if edits[path] = fmt.Sprintln(random.Int()); files[path] != "" && random.IntN(2) == 0 {
			edits[path] = absent
		}
	}
	return edits
}

// Each night's edits also go to a plain git branch from the imported commit. Merging either must give the same tree.
func TestMergedExportsEqualMergedGitBranches(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			f, random := startGitFixture(t, tree{"upstream0": "1\n", "agent0": "1\n"}), rand.New(rand.NewPCG(seed, 5))
			for range 6 {
				f.compareNightWithGit(random)
			}
			f.runGit("fsck", "--strict")
		})
	}
}

func (f *gitFixture) compareNightWithGit(random *rand.Rand) {
	previous, replaces := gittest.ReadTree(f.T, f.repository), random.IntN(2) == 0
	upstreamEdits := generateEdits(random, previous, "upstream")
	imported := f.commitEdits(upstreamEdits)
	f.runCommand(0, fmt.Sprint("import . --jobs 1 --replace=", replaces))

	f.runGit("checkout", "--quiet", "-B", "expected")
	for range 2 {
		edits := generateEdits(random, gittest.ReadTree(f.T, f.repository), "agent")
		f.SaveFiles("agent", edits)
		f.commitEdits(edits)
	}
	f.runGit("checkout", "--quiet", "main")
	f.runCommand(0, "export . --branch night"+[]string{"", " --every 1", " --per-tag"}[random.IntN(3)])

	reverts := maps.Clone(upstreamEdits)
	for path := range reverts {
		if reverts[path] = previous[path]; previous[path] == "" {
			reverts[path] = absent
		}
	}
	morning := f.commitEdits([]tree{nil, reverts}[random.IntN(2)])
	require.Equal(f.T, imported, f.runGit("merge-base", "--all", "main", "night"))
	f.runGit("merge", "--no-edit", "expected")
	expected := gittest.ReadTree(f.T, f.repository)
	f.runGit("reset", "--hard", morning)
	f.runGit("merge", "--no-edit", []string{"--ff", "--no-ff", "--squash"}[random.IntN(3)], "night")
	f.commitEdits(nil)
	require.Equal(f.T, expected, gittest.ReadTree(f.T, f.repository))
}

func TestImportAndExportReportIneffectiveArguments(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	for _, arguments := range []string{
		"--gitignore", "--force", "--ref=", "--tag=", "--agent=", "--on-conflict=ours", "--on-conflict=store --replace",
		"--on-conflict=store --directory",
	} {
		f.runCommand(2, "import . "+arguments)
	}
	for _, arguments := range []string{"--every 0", "--message=", "--parent=", "--parent main --root"} {
		f.runCommand(2, "export . --branch night "+arguments)
	}
	require.Contains(t, f.runCommand(0, "import ."), "imported already")
	tags := f.Run("tag")
	f.runCommand(0, "import . --replace")
	require.Equal(t, tags, f.Run("tag"))
	require.Contains(t, f.runCommand(0, "export . --branch night -m Subject"), "--message had no effect")
	f.SaveFiles("agent", tree{"a": "2"})
	f.SaveFiles("agent", tree{"a": "2"})
	require.Contains(t, f.runCommand(1, "export . --branch night --root"), "--root does not apply")
	require.Contains(t, f.runCommand(0, "export . --branch night --per-tag --every 1 -m Subject"), "--per-tag had no effect")
	require.Equal(t, "Subject", f.runGit("log", "--format=%s", "main..night"))

	f.commitEdits(tree{"a": "3"})
	f.runCommand(0, "import . --replace")
	require.Contains(t, f.runCommand(1, "import . --ref main^"), "--replace")
}
