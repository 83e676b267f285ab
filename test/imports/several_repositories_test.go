package imports

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

func importLibrary(f *gitFixture, files tree) *gitFixture {
	library := f.WithRepository(gittest.InitRepository(f.T))
	library.CommitEdits(files)
	library.RunCommand(0, "import .")
	return library
}

func requireExportedPaths(f *gitFixture, branch, flags, expected string) {
	f.T.Helper()
	f.RunCommand(0, "export . --branch "+branch+flags)
	require.Equal(f.T, expected, f.RunGit("diff", "--name-only", "main", branch))
}

func TestExportHasNoFileOfAnotherRepository(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "shared/app": "1", "app.md": "1"})
	library := importLibrary(f, tree{"lib/main": "1", "shared/lib": "1", "lib.md": "1"})
	f.SaveFiles("agent", tree{"app/new": "2", "shared/app": "2", "lib/new": "2", "shared/lib": "2", "lib.md": "2"})
	for branch, flags := range map[string]string{"night": "", "review": " --per-change"} {
		requireExportedPaths(f, branch, flags, "app/new\nshared/app")
		requireExportedPaths(library, branch, flags, "lib.md\nlib/new\nshared/lib")
	}
	f.MergeBranch("night")
	f.RunCommand(0, "import .")
	requireExportedPaths(f, "night", "", "")

	f.SaveFiles("agent", tree{"notes": "3"})
	f.SaveFiles("agent", tree{"app/main": "3"})
	f.CollectHistory()
	requireExportedPaths(f, "collected", "", "app/main\nnotes")
	requireExportedPaths(library, "collected", "", "lib.md\nlib/new\nnotes\nshared/lib")
}

func TestExportRefusesAPathWhoseOwnerWasCollected(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
	library := importLibrary(f, tree{"lib/main": "1", "lib.md": "1"})
	f.SaveFiles("agent", tree{"lib.md": "2", "app/main": "2"})
	library.CommitEdits(tree{"lib/new": "1"})
	library.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"app/main": "3"})
	f.CollectHistory()
	require.Contains(t, f.RunCommand(1, "export . --branch night"), "history was collected:\n  lib.md\n")
	requireExportedPaths(f, "night", " --skip-unexportable", "app/main")
}

func TestImportChangesNoFileOfAnotherRepository(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"app/util": text, "app/main": "main", "services/app/x": "x"})
	importLibrary(f, tree{"lib/util": text, "services/lib/y": "y", "services/lib.md": "z"})
	f.SaveFiles("agent", tree{"app/util": absent})
	f.CommitEdits(tree{"app/util": text + "upstream\n", "services": absent, "apps/app/x": "x"})
	f.RequireConflicts("app/util")
	f.RequireTreeAfterImport("--on-conflict store",
		tree{"app/main": "main", "apps/app/x": "x", "lib/util": text, "services/lib/y": "y", "services/lib.md": "z"})
}

func TestShallowCloneHidesNoForcePushOfTheFirstRepository(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.CommitEdits(tree{"app/a": "1"})
	f.CommitEdits(tree{"app/b": "1"})
	f.RunCommand(0, "import .")
	importLibrary(f, tree{"lib/main": "1"})
	f.CommitEdits(tree{"app/secret": "1"})
	f.RunCommand(0, "import .")
	f.RunGit("reset", "--hard", "HEAD~1")
	f.CommitEdits(tree{"app/c": "1"})
	clone := f.WithRepository(f.CreateClone("--depth=2"))
	clone.RunAdvisedCommands(clone.RequireRefusal(1, "import .", "fetch --unshallow"))
	clone.RequireRefusal(1, "import .", "does not descend")
}

func TestImportsWithoutRootRecordsKeepBothRepositories(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	library := f.WithRepository(gittest.InitRepository(t))
	importWithoutRoots := func(source *gitFixture, files tree, state string) {
		commit := source.CommitEdits(files)
		f.SaveFiles("import", files)
		f.PutImportTag("git-"+commit+state, f.GetHead())
	}
	importWithoutRoots(f, tree{"app/main": "1"}, "")
	importWithoutRoots(library, tree{"lib/main": "1"}, "-mixed")
	f.CollectHistory()
	f.SaveFiles("agent", tree{"app/main": "2"})
	require.Equal(t, tree{"app/main": "1"}, f.ReadStoreAt(1))
	f.CommitEdits(tree{"app/new": "1"})
	f.RequireRefusal(1, "import .", "import that one again")
	library.RunCommand(0, "import .")
	f.RequireTreeAfterImport("", tree{"app/main": "2", "app/new": "1", "lib/main": "1"})
}

func TestFirstImportFromAShallowCloneOfAnExportIsRefused(t *testing.T) {
	f := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t))
	f.SaveFiles("agent", tree{"a": "1", "b": "1"})
	f.RunCommand(0, "export . --branch night")
	f.RunGit("reset", "--hard", "night")
	f.CommitEdits(tree{"b": absent})
	requireUnshallowRemedy(f, 1, tree{"a": "1"})
}

func TestReplaceAfterAForcePushKeepsAnotherRepository(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
	library := importLibrary(f, tree{"lib/main": "1"})
	removed := f.CommitEdits(tree{"secret/key": "1"})
	f.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"lib/main": "2"})
	f.RunGit("reset", "--hard", "HEAD~1")
	f.RequireRefusedImport("import .", "does not descend")
	require.Equal(t, tree{"app/main": "1", "lib/main": "2"}, f.ReadStore())
	library.CommitEdits(tree{"lib/new": "3"})
	library.RunCommand(0, "import .")
	requireExportedPaths(library, "night", "", "lib/main")
	f.RunGit("reset", "--hard", removed)
	f.RequireTreeAfterImport("", tree{"app/main": "1", "secret/key": "1", "lib/main": "2", "lib/new": "3"})
}

func TestExportOmitsAgentsFilesThatAnotherRepositoryMerged(t *testing.T) {
	for name, take := range map[string]func(*gitFixture, string){
		"merge": (*gitFixture).MergeBranch, "squash": (*gitFixture).SquashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
			library := importLibrary(f, tree{"lib/main": "1"})
			f.SaveFiles("agent", tree{"notes": "notes", "docs/edited": "1", "deleted": "deleted"})
			library.RunCommand(0, "export . --branch night")
			take(library, "night")
			f.SaveFiles("agent", tree{"docs/edited": "2"})
			library.RequireTreeAfterImport("", f.ReadStore())
			f.SaveFiles("agent", tree{"app/main": "2", "deleted": absent})
			requireExportedPaths(f, "night", "", "app/main")
			requireExportedPaths(library, "next", "", "deleted\ndocs/edited")
			f.CollectHistory()
			requireExportedPaths(f, "collected", "", "app/main")
		})
	}
}

func TestExportRefusesACollectedDirectoryInsideASharedOne(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"src/app/main": "1"})
	library := importLibrary(f, tree{"src/lib/private": "1", "lib/main": "1"})
	f.SaveFiles("agent", tree{"src/lib/private": "2", "src/app/main": "2"})
	library.CommitEdits(tree{"lib/main": "2"})
	library.RunCommand(0, "import .")
	f.CollectHistory()
	require.Contains(t, f.RunCommand(1, "export . --branch night --prefix src"), "history was collected:\n  src/lib\n")
	requireExportedPaths(f, "night", " --prefix src/app", "src/app/main")
}

func TestAdvisedExportOfOneOfTwoRepositoriesMerges(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
	importLibrary(f, tree{"lib/main": "1"})
	f.SaveFiles("agent", tree{"app/main": "agent"})
	f.CommitEdits(tree{"app/main": "upstream"})
	f.RunGit("merge", "--no-edit", "-X", "ours", f.RunAdvisedCommands(f.RequireConflicts("app/main")))
	f.RequireTreeAfterImport("", tree{"app/main": "upstream", "lib/main": "1"})
}
