package campaign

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
func (f *gitFixture) requireUnshallowRemedy(depth int, expected tree) {
	f.T.Helper()
	f.requireRefusedImport("import "+f.createClone(fmt.Sprint("--depth=", depth)), "fetch --unshallow")
	require.Equal(f.T, expected, f.readStore())
}

func TestShallowImportDoesNotKeepAFileThatWasMergedAndDeleted(t *testing.T) {
	for name, merge := range map[string]func(*gitFixture, string){
		"merge": (*gitFixture).mergeBranch, "squash": (*gitFixture).squashWithoutTrailers,
	} {
		t.Run(name, func(t *testing.T) {
			f := startGitFixture(t, tree{"a": "1", "old": "1"})
			f.SaveFiles("agent", tree{"b": "1"})
			f.runCommand(0, "export . --branch night")
			merge(f, "night")
			f.SaveFiles("agent", tree{"unmerged": "2"})
			f.commitEdits(tree{"b": absent, "old": absent})
			f.requireUnshallowRemedy(1, tree{"a": "1", "unmerged": "2"})
		})
	}
}

func TestShallowClonesThatReachTheLastImportKeepUnmergedFiles(t *testing.T) {
	f, expected := &gitFixture{startFixture(t), gittest.InitRepository(t)}, tree{}
	for night := range 4 {
		unmerged, upstream := tree{fmt.Sprint("unmerged", night): "1"}, tree{fmt.Sprint("upstream", night): "2"}
		f.SaveFiles("agent", unmerged)
		f.commitEdits(upstream)
		f.Run("import", f.createClone("--depth=2"))
		maps.Copy(expected, unmerged)
		maps.Copy(expected, upstream)
	}
	require.Equal(t, expected, f.readStore())
}

func TestShallowImportKeepsARevertOfAnExportWhoseParentItLacks(t *testing.T) {
	f, expected := startUndoFixture(t, func(*gitFixture, string) {})
	expected["upstream"] = "1"
	f.commitEdits(tree{"upstream": "1"})
	f.runCommand(0, "import .")
	f.squashWithoutTrailers("first")
	f.repository = f.createClone("--depth=2")
	f.requireTreeAfterImport("", expected)
}

func TestShallowImportOfMergedRepositoriesKeepsADeletion(t *testing.T) {
	f := startGitFixture(t, tree{"app/main": "1", "app/obsolete": "1"})
	library := &gitFixture{f.fixture, gittest.InitRepository(t)}
	library.commitEdits(tree{"lib/main": "1"})
	library.requireUnshallowRemedy(1, tree{"app/main": "1", "app/obsolete": "1", "lib/main": "1"})
	f.SaveFiles("agent", tree{"app/obsolete": absent})
	library.commitEdits(tree{"lib/new": "2"})
	f.Run("import", library.createClone("--depth=2"))
	f.commitEdits(tree{"app/new": "3"})
	f.runGit("pull", "--no-rebase", "--no-edit", "--allow-unrelated-histories", library.repository, "main")
	f.requireRefusal(1, "import --replace "+f.createClone("--depth=2"), "app/obsolete: deleted at position")
	f.requireUnshallowRemedy(2, tree{"app/main": "1", "app/new": "3", "lib/main": "1", "lib/new": "2"})
}

func TestAnotherRepositoryDoesNotHideADeletionFromAShallowImport(t *testing.T) {
	f := startTwoRepositoryFixture(t)
	f.commitEdits(tree{"app/old": absent})
	f.requireUnshallowRemedy(1, tree{"app/main": "1", "lib/main": "1", "lib/old": "1"})
}

func TestImportFetchesAPartialClonesBlobsInBatches(t *testing.T) {
	for _, filter := range []string{"blob:none", "tree:0"} {
		t.Run(filter, func(t *testing.T) {
			f, text := &gitFixture{startFixture(t), gittest.InitRepository(t)}, generateLines("line", 5)
			f.runGit("config", "uploadpack.allowFilter", "true")
			logPath := filepath.Join(t.TempDir(), "fetches")
			for _, header := range []string{"first\n", "second\n"} {
				f.commitEdits(campaigntest.GenerateManyFiles(60, header+text))
				clone := &gitFixture{f.fixture, f.createClone("--no-checkout", "--filter="+filter)}
				clone.runGit("config", "remote.origin.uploadpack", "echo >>'"+logPath+"'; git upload-pack")
				require.NoError(t, os.WriteFile(logPath, nil, 0o666))
				clone.runCommand(0, "import .")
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
			require.Equal(t, expected, f.readStore())
		})
	}
}
