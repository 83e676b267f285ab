package exports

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

func TestChangedTagsCannotSpoilAnExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	commit := f.RunGit("rev-parse", "HEAD")
	position := f.SaveFiles("agent", tree{"a": "2"})
	f.SaveFiles("agent", tree{"b": "2"})
	require.Contains(t, f.RunCommand(1, "tag git-"+commit+" "+position), "reserved")
	f.RunCommand(1, "tag --delete git-"+commit)
	f.RunCommand(1, "tag git-"+strings.Repeat("ab", 20)+"-mixed")
	f.Run("tag", "import", position)
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, commit, f.RunGit("rev-parse", "night^"))
	require.Equal(t, "a\nb", f.RunGit("diff", "--name-only", "main", "night"))
}

func TestExportDoesNotUndoAnUpstreamRevert(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"flag": "off\n"})
	f.SaveFiles("agent", tree{"a": "1"})
	f.RunCommand(0, "export . --branch night")
	f.RunGit("merge", "night")
	commit := f.CommitEdits(tree{"flag": "on\n"})
	f.RunCommand(0, "import . --replace")
	f.SaveFiles("agent", tree{"a": "2"})
	f.RunCommand(0, "export . --branch night --every 1")
	f.CommitEdits(tree{"flag": "off\n"})
	f.RunGit("merge", "--no-edit", "night")
	require.Equal(t, tree{"flag": "off\n", "a": "2"}, gittest.ReadTree(t, f.Repository))
	require.Equal(t, commit, f.RunGit("rev-parse", "night^@"))
}

func TestImportAppliesUpstreamDeletions(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1", "c": "1"})
	f.SaveFiles("agent", tree{"c": "2", "own": "1"})
	f.CommitEdits(tree{"b": absent, "c": absent})
	f.RequireConflicts("c")
	f.SaveFiles("agent", tree{"c": "1"})

	clone := t.TempDir()
	f.RunGit("clone", "--quiet", "--depth=1", "file://"+f.Repository, clone)
	require.Contains(t, f.RunIn(clone, 1, "import", ".").Stderr, "--unshallow")

	f.RunCommand(0, "import .")
	f.RunCommand(0, "export . --branch night")
	require.Equal(t, "own", f.RunGit("diff", "--name-only", "main", "night"))

	unrelated := gittest.InitRepository(t)
	campaigntest.CommitFiles(t, unrelated, tree{"other": "1"})
	f.Run("import", unrelated)
	require.Equal(t, tree{"a": "1", "own": "1", "other": "1"}, gittest.ReadTree(t, f.CreateCheckout()))
}

func TestEveryPositionKeepsItsParent(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1", "b": "1"})
	first := f.RunGit("rev-parse", "HEAD")
	second, sameTree := f.CommitEdits(tree{"a": "2", "b": absent}), f.CommitEdits(nil)
	parents := map[string]string{f.SaveFiles("agent", tree{"own": "1"}): first}
	for _, commits := range [][]string{{first}, {second, sameTree}, {first}, {sameTree, second}} {
		f.SaveFiles("agent", tree{"own": absent})
		for _, commit := range commits {
			f.RunCommand(0, "import . --replace --agent custom --ref "+commit)
		}
		parents[f.SaveFiles("agent", tree{"own": "1"})] = commits[len(commits)-1]
	}
	for position, parent := range parents {
		f.RunCommand(0, "export . --branch at"+position+" --at "+position)
		require.Equal(t, parent, f.RunGit("rev-parse", "at"+position+"^@"), position)
		require.Equal(t, "own", f.RunGit("diff", "--name-only", parent, "at"+position))
	}
	// Position 6 is the first of the two changes that import the second commit.
	require.Contains(t, f.RunCommand(1, "export . --branch partial --at 6"), second+", which is not recorded as complete")
}

func TestImportKeepsUnexportedWork(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"edited": "1", "deleted": "1"})
	f.CommitEdits(tree{"upstream": "1"})
	f.SaveFiles("agent", tree{"deleted": absent})
	f.SaveFiles("agent", tree{"edited": "2", "created": "1"})
	for _, commandLine := range []string{"import . --replace", "import . --replace --directory"} {
		require.Contains(t, f.RunCommand(1, commandLine),
			"--force:\n  created: saved at position 3\n  deleted: deleted at position 2\n  edited: saved at position 3\n")
	}
	require.EqualValues(t, 3, f.GetHead())

	f.RunCommand(0, "export . --branch night")
	f.RunCommand(0, "import . --replace")
	require.Contains(t, f.RunCommand(1, "export . --branch night"), "is not merged")
	f.SaveFiles("agent", tree{"edited": "3"})
	f.RunCommand(1, "import . --replace")
	f.RunCommand(0, "import . --replace --force")
	f.RequireRoundTrip(f.Repository)

	for _, files := range []tree{{"edited": "4", "deleted": absent}, {"edited": "5", "deleted": "5"}} {
		campaigntest.EditFiles(t, f.Repository, files)
		f.RunCommand(0, "import . --replace --directory")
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
			f, random := campaigntest.StartGitFixture(t, tree{"upstream0": "1\n", "agent0": "1\n"}), rand.New(rand.NewPCG(seed, 5))
			for range 6 {
				compareNightWithGit(f, random)
			}
			f.RunGit("fsck", "--strict")
		})
	}
}

func compareNightWithGit(f *gitFixture, random *rand.Rand) {
	previous, replaces := gittest.ReadTree(f.T, f.Repository), random.IntN(2) == 0
	upstreamEdits := generateEdits(random, previous, "upstream")
	imported := f.CommitEdits(upstreamEdits)
	f.RunCommand(0, fmt.Sprint("import . --jobs 1 --replace=", replaces))

	f.RunGit("checkout", "--quiet", "-B", "expected")
	for range 2 {
		edits := generateEdits(random, gittest.ReadTree(f.T, f.Repository), "agent")
		f.SaveFiles("agent", edits)
		f.CommitEdits(edits)
	}
	f.RunGit("checkout", "--quiet", "main")
	f.RunCommand(0, "export . --branch night"+[]string{"", " --every 1", " --per-tag"}[random.IntN(3)])

	reverts := maps.Clone(upstreamEdits)
	for path := range reverts {
		if reverts[path] = previous[path]; previous[path] == "" {
			reverts[path] = absent
		}
	}
	morning := f.CommitEdits([]tree{nil, reverts}[random.IntN(2)])
	require.Equal(f.T, imported, f.RunGit("merge-base", "--all", "main", "night"))
	f.RunGit("merge", "--no-edit", "expected")
	expected := gittest.ReadTree(f.T, f.Repository)
	f.RunGit("reset", "--hard", morning)
	f.RunGit("merge", "--no-edit", []string{"--ff", "--no-ff", "--squash"}[random.IntN(3)], "night")
	f.CommitEdits(nil)
	require.Equal(f.T, expected, gittest.ReadTree(f.T, f.Repository))
}

func TestImportAndExportReportIneffectiveArguments(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	for _, arguments := range []string{
		"--gitignore", "--force", "--ref=", "--tag=", "--agent=", "--on-conflict=ours", "--on-conflict=store --replace",
		"--on-conflict=store --directory",
	} {
		f.RunCommand(2, "import . "+arguments)
	}
	for _, arguments := range []string{"--every 0", "--message=", "--parent=", "--parent main --root"} {
		f.RunCommand(2, "export . --branch night "+arguments)
	}
	require.Contains(t, f.RunCommand(0, "import ."), "imported already")
	tags := f.Run("tag")
	f.RunCommand(0, "import . --replace")
	require.Equal(t, tags, f.Run("tag"))
	require.Contains(t, f.RunCommand(0, "export . --branch night -m Subject"), "--message had no effect")
	f.SaveFiles("agent", tree{"a": "2"})
	f.SaveFiles("agent", tree{"a": "2"})
	require.Contains(t, f.RunCommand(1, "export . --branch night --root"), "--root does not apply")
	require.Contains(t, f.RunCommand(0, "export . --branch night --per-tag --every 1 -m Subject"), "--per-tag had no effect")
	require.Equal(t, "Subject", f.RunGit("log", "--format=%s", "main..night"))

	f.CommitEdits(tree{"a": "3"})
	f.RunCommand(0, "import . --replace")
	require.Contains(t, f.RunCommand(1, "import . --ref main^"), "--replace")
}
