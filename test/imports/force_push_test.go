package imports

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func TestImportDoesNotKeepAFileThatAnAmendRemoved(t *testing.T) {
	for name, options := range map[string][]string{"full": nil, "shallow": {"--depth=2"}} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1"})
			f.SaveFiles("agent", tree{"notes": "1"})
			f.CommitEdits(tree{"secret": "1"})
			f.Run("import", f.CreateClone(options...))
			f.RunGit("rm", "secret")
			f.RunGit("commit", "--amend", "--allow-empty", "--no-edit")
			f.RequireRefusedImport("import "+f.CreateClone(), "does not descend")
			require.Equal(t, tree{"a": "1"}, f.ReadStore())
		})
	}
}

func TestImportDoesNotKeepAFileOfARemovedMergeWithAnotherRoot(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"notes": "1"})
	initialCommit := f.RunGit("rev-parse", "main")
	f.CommitEdits(tree{"vendored": "1"})
	otherRoot := f.RunGit("commit-tree", "-m", "Root", "main^{tree}")
	f.RunCommand(0, "import . --ref "+f.RunGit("commit-tree", "-p", otherRoot, "-p", initialCommit, "-m", "Merge", "main^{tree}"))
	f.RunGit("reset", "--hard", initialCommit)
	f.CommitEdits(tree{"b": "1"})
	f.RequireRefusedImport("import "+f.CreateClone(), "does not descend")
	require.Equal(t, tree{"a": "1", "b": "1"}, f.ReadStore())
}

func TestImportDeletesOnlyWhatItsRepositoryDeletedSinceTheLastImport(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	forkPoint := f.CommitEdits(tree{"app": "1", "lib/split": "1", "notes": "1", "obsolete": "1"})
	f.CommitEdits(tree{"lib/split": absent, "notes": absent})
	f.RunCommand(0, "import .")
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"lib/split": "1", "lib/temporary": "1"})
	f.Run("import", library.Repository)
	f.SaveFiles("agent", tree{"notes": "agent"})
	f.CommitEdits(tree{"obsolete": absent})
	f.RunGit("merge", "--no-ff", "--no-edit", f.RunGit("commit-tree", "-p", forkPoint, "-m", "Old branch", forkPoint+"^{tree}"))
	f.RunCommand(0, "import .")
	require.Equal(t, tree{"app": "1", "lib/split": "1", "lib/temporary": "1", "notes": "agent"}, f.ReadStore())
}

func TestImportKeepsAnotherRepositoryWhoseCommitWasFetched(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "app/old": "1"})
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"lib/main": "1"})
	f.Run("import", library.Repository)
	f.RunGit("fetch", "--quiet", library.Repository, "main:library")
	f.CommitEdits(tree{"app/old": absent})
	f.RunCommand(0, "import .")
	require.Equal(t, tree{"app/main": "1", "lib/main": "1"}, f.ReadStore())
}
