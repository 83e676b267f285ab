package imports

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
)

// requireUnshallowRemedy requires that an import from a clone of the given depth is refused, and gives expected after the remedy.
func requireUnshallowRemedy(f *gitFixture, depth int, expected tree) {
	f.T.Helper()
	f.RequireRefusedImport("import "+f.CreateClone(fmt.Sprint("--depth=", depth)), "fetch --unshallow")
	require.Equal(f.T, expected, f.ReadStore())
}

func TestShallowImportDoesNotKeepAFileThatWasMergedAndDeleted(t *testing.T) {
	for name, merge := range map[string]func(*gitFixture, string){
		"merge": (*gitFixture).MergeBranch, "squash": (*gitFixture).SquashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := campaigntest.StartGitFixture(t, tree{"a": "1", "old": "1"})
			f.SaveFiles("agent", tree{"b": "1"})
			f.RunCommand(0, "export . --branch night")
			merge(f, "night")
			f.SaveFiles("agent", tree{"unmerged": "2"})
			f.CommitEdits(tree{"b": absent, "old": absent})
			requireUnshallowRemedy(f, 1, tree{"a": "1", "unmerged": "2"})
		})
	}
}

func TestShallowClonesThatReachTheLastImportKeepUnmergedFiles(t *testing.T) {
	f, expected := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), tree{}
	for night := range 4 {
		unmerged, upstream := tree{fmt.Sprint("unmerged", night): "1"}, tree{fmt.Sprint("upstream", night): "2"}
		f.SaveFiles("agent", unmerged)
		f.CommitEdits(upstream)
		f.Run("import", f.CreateClone("--depth=2"))
		maps.Copy(expected, unmerged)
		maps.Copy(expected, upstream)
	}
	require.Equal(t, expected, f.ReadStore())
}

func TestShallowImportKeepsARevertOfAnExportWhoseParentItLacks(t *testing.T) {
	f, expected := campaigntest.StartUndoFixture(t, func(*gitFixture, string) {})
	expected["upstream"] = "1"
	f.CommitEdits(tree{"upstream": "1"})
	f.RunCommand(0, "import .")
	f.SquashWithoutTrailers("first")
	f.Repository = f.CreateClone("--depth=2")
	f.RequireTreeAfterUndoConflict("store", expected)
}

func TestShallowImportOfMergedRepositoriesKeepsADeletion(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"app/main": "1", "app/obsolete": "1"})
	library := f.WithRepository(gittest.InitRepository(t))
	library.CommitEdits(tree{"lib/main": "1"})
	requireUnshallowRemedy(library, 1, tree{"app/main": "1", "app/obsolete": "1", "lib/main": "1"})
	f.SaveFiles("agent", tree{"app/obsolete": absent})
	library.CommitEdits(tree{"lib/new": "2"})
	f.Run("import", library.CreateClone("--depth=2"))
	f.CommitEdits(tree{"app/new": "3"})
	f.RunGit("pull", "--no-rebase", "--no-edit", "--allow-unrelated-histories", library.Repository, "main")
	f.RequireRefusal(1, "import --replace "+f.CreateClone("--depth=2"), "app/obsolete: deleted at position")
	requireUnshallowRemedy(f, 2, tree{"app/main": "1", "app/new": "3", "lib/main": "1", "lib/new": "2"})
}

func TestAnotherRepositoryDoesNotHideADeletionFromAShallowImport(t *testing.T) {
	f := startTwoRepositoryFixture(t)
	f.CommitEdits(tree{"app/old": absent})
	requireUnshallowRemedy(f, 1, tree{"app/main": "1", "lib/main": "1", "lib/old": "1"})
}

func TestImportFetchesAPartialClonesBlobsInBatches(t *testing.T) {
	for _, filter := range []string{"blob:none", "tree:0"} {
		t.Run(filter, func(t *testing.T) {
			f, text := campaigntest.StartFixture(t).WithRepository(gittest.InitRepository(t)), campaigntest.GenerateLines("line", 5)
			f.RunGit("config", "uploadpack.allowFilter", "true")
			logPath := filepath.Join(t.TempDir(), "fetches")
			for _, header := range []string{"first\n", "second\n"} {
				f.CommitEdits(campaigntest.GenerateManyFiles(60, header+text))
				clone := f.WithRepository(f.CreateClone("--no-checkout", "--filter="+filter))
				clone.RunGit("config", "remote.origin.uploadpack", "echo >>'"+logPath+"'; git upload-pack")
				require.NoError(t, os.WriteFile(logPath, nil, 0o666))
				clone.RunCommand(0, "import .")
				log, err := os.ReadFile(logPath)
				require.NoError(t, err)
				require.NotEmpty(t, log)
				require.LessOrEqual(t, len(log), 5, "the log has one byte for each fetch")
				if header == "first\n" {
					f.SaveFiles("agent", tree{"d00/f0000": header + text + "agent\n"})
				}
			}
			expected := campaigntest.GenerateManyFiles(60, "second\n"+text)
			expected["d00/f0000"] = "second\n" + text + "agent\n"
			require.Equal(t, expected, f.ReadStore())
		})
	}
}

func TestShallowImportSeesARenameFromBeforeItsOldestImport(t *testing.T) {
	text := campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, tree{"old": text})
	f.SaveFiles("agent", tree{"old": absent, "new": text})
	f.CommitEdits(tree{"other": "1"})
	f.RunCommand(0, "import .")
	f.CommitEdits(tree{"old": absent})
	f.Repository = f.CreateClone("--depth=2")
	f.RequireConflicts("new", "old")
}
