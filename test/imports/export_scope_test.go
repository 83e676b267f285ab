package imports

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestExportHasAFileOlderThanAnotherRepositorysDirectory(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"code": "1"})
	f.SaveFiles("agent", tree{"docs/app": "1"})
	requireExportedPaths(f, "night", "", "docs/app")
	importLibrary(f, tree{"docs/lib": "1"})
	f.SaveFiles("agent", tree{"docs/app": "2", "docs/lib": "2", "docs/new": "2"})
	for branch, flags := range map[string]string{"night": "", "new": "", "review": " --per-change"} {
		requireExportedPaths(f, branch, flags, "docs/app")
		require.Equal(t, "2", f.RunGit("show", branch+":docs/app"))
	}
}

func TestExportRefusesAnOlderFileThatAnotherRepositoryMayHaveMerged(t *testing.T) {
	for name, take := range map[string]func(*gitFixture, string){
		"merged": (*gitFixture).MergeBranch, "pending": func(*gitFixture, string) {},
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"code": "1"})
			library := importLibrary(f, tree{"lib/main": "1"})
			f.SaveFiles("agent", tree{"docs/first": "1", "code": "2"})
			library.RunCommand(0, "export . --branch night")
			take(library, "night")
			library.CommitEdits(tree{"docs/second": "1"})
			if library.RunCommand(0, "import ."); name == "merged" {
				requireExportedPaths(f, "night", "", "code")
				return
			}
			require.Contains(t, f.RunCommand(1, "export . --branch night"), ":\n  docs/first\n")
			requireExportedPaths(f, "night", " --skip-unexportable", "code")
			requireExportedPaths(f, "new", " --include docs", "code\ndocs/first")
		})
	}
}

func TestExportHasAFileMovedIntoAnotherRepositorysDirectory(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"code": "1", "old/moved": "moved"})
	importLibrary(f, tree{"lib/moved": "moved"})
	f.SaveFiles("agent", tree{"old/moved": absent, "lib/app/moved": "moved", "lib/new": "1"})
	requireExportedPaths(f, "night", "", "lib/app/moved")
	f.SaveFiles("agent", tree{"lib/app/moved": "edited"})
	require.Contains(t, f.RunCommand(1, "export . --branch night"), ":\n  lib/app/moved\n")
	requireExportedPaths(f, "night", " --include lib", "lib/app/moved\nold/moved")
}

func TestExportHasAFileOfASharedDirectoryThatUpstreamEmptied(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"code": "1", "src/app": "1"})
	importLibrary(f, tree{"src/lib": "1"})
	f.SaveFiles("agent", tree{"src/new": "2", "src/lib": "2"})
	f.CommitEdits(tree{"src": absent})
	f.RunCommand(0, "import .")
	requireExportedPaths(f, "night", "", "src/new")
	f.SaveFiles("agent", tree{"src/new": "3", "src/later": "3"})
	require.Contains(t, f.RunCommand(1, "export . --branch night"), ":\n  src/new\nrepeat")
	requireExportedPaths(f, "night", " --include src", "src/new")
	f.CollectHistory()
	requireExportedPaths(f, "new", " --include src/new --skip-unexportable", "src/new")
}

func TestExportIncludesFilesWhoseOwnerWasCollected(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
	f.SaveFiles("agent", tree{"NOTES": "1", "lib/notes": "1"})
	importLibrary(f, tree{"lib/main": "1"})
	f.SaveFiles("agent", tree{"app/main": "2"})
	f.CollectHistory()
	require.Contains(t, f.RunCommand(1, "export . --branch night"), ":\n  NOTES\n  lib/notes\n")
	requireExportedPaths(f, "night", " --include NOTES --skip-unexportable", "NOTES\napp/main")
	requireExportedPaths(f, "night", " --include NOTES --include lib", "NOTES\napp/main\nlib/notes")
}

func TestExportRefusesAFileMovedRenamedAndEdited(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"code": "1", "old/moved": text})
	importLibrary(f, tree{"lib/main": "1"})
	f.SaveFiles("agent", tree{"old/moved": absent, "lib/renamed": text + "edited\n", "lib/new": "unrelated\n"})
	require.Contains(t, f.RunCommand(1, "export . --branch night"), ":\n  lib/renamed\nrepeat")
	requireExportedPaths(f, "night", " --include lib", "lib/renamed")
}

func TestCollectionKeepsAnotherRepositorysLoneFileApart(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"src/app": "1"})
	library := importLibrary(f, tree{"src/private": "1", "lib/main": "1"})
	f.SaveFiles("agent", tree{"src/private": "2", "src/exported": "2"})
	f.CommitEdits(tree{"src/removed": "1"})
	f.RunCommand(0, "import .")
	requireExportedPaths(f, "night", "", "src/exported")
	library.CommitEdits(tree{"lib/main": "2"})
	library.RunCommand(0, "import .")
	f.SaveFiles("agent", tree{"lib/main": "3"})
	f.CollectHistory()
	require.Contains(t, f.RunCommand(1, "export . --branch new"), ":\n  src/private\nrepeat")
	requireExportedPaths(f, "new", " --skip-unexportable", "src/exported")
	f.RunGit("reset", "--hard", "HEAD~1")
	f.RunCommand(0, "import . --replace --force")
	require.Equal(t, "2", f.ReadStore()["src/private"])
	require.NotContains(t, f.ReadStore(), "src/removed")
}

func TestExportOmitsAFileMergedBeforeItsRepositoryWasImported(t *testing.T) {
	for name, take := range map[string]func(*gitFixture, string){
		"merge": (*gitFixture).MergeBranch, "squash": (*gitFixture).SquashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"app/main": "1"})
			f.SaveFiles("agent", tree{"notes": "1", "feature/main": "1"})
			f.RunCommand(0, "export . --branch night")
			take(f, "night")
			f.SaveFiles("agent", tree{"app/main": "2", "unmerged": "1"})
			f.RunCommand(0, "import .")
			requireExportedPaths(importLibrary(f, tree{"lib/main": "1"}), "night", "", "unmerged")
		})
	}
}

// startCollectedDirectory collects a history in which agents saved docs/app before another repository had that directory.
func startCollectedDirectory(t *testing.T, isExported, isEdited bool) *gitFixture {
	f := campaigntest.StartGitFixture(t, tree{"code": "1"})
	library := importLibrary(f, tree{"lib/main": "1"})
	f.SaveFiles("agent", tree{"docs/app": "1"})
	library.CommitEdits(tree{"docs/lib": "1"})
	if library.RunCommand(0, "import ."); isExported {
		requireExportedPaths(f, "night", "", "docs/app")
	}
	if isEdited {
		f.SaveFiles("agent", tree{"docs/app": "2"})
	}
	f.SaveFiles("agent", tree{"code": "2"})
	f.CollectHistory()
	return f
}

func TestExportRefusesAnOlderFileAfterACollection(t *testing.T) {
	for name, isExported := range map[string]bool{"unedited": false, "exported and edited": true} {
		t.Run(name, func(t *testing.T) {
			f := startCollectedDirectory(t, isExported, isExported)
			require.Contains(t, f.RunCommand(1, "export . --branch new"), ":\n  docs/app\nrepeat")
			requireExportedPaths(f, "new", " --include docs", "code\ndocs/app")
		})
	}
}

func TestKnownIssueCollectionRemovesAnOlderFileFromAnExport(t *testing.T) {
	output, _ := startCollectedDirectory(t, false, true).RunShell("cutlog export . --branch new && git diff --name-only main new")
	knownissue.ExpectFailure(t, strings.Contains(output, "docs/app"), "the export has or refuses the file", output)
}
