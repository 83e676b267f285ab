package imports

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestLargeImportKeepsTheDeletionOfAFileThatItRenames(t *testing.T) {
	files := campaigntest.PrependDirectory("old", campaigntest.GenerateManyFiles(2100, ""))
	files["old/zz"] = campaigntest.GenerateLines("line", 20)
	f := campaigntest.StartGitFixture(t, files)
	f.RunGit("mv", "old", "new")
	f.RunGit("commit", "-m", "Rename")
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository}))
	f.SaveFiles("agent", tree{"old/zz": absent})
	require.Contains(t, f.RunCommand(campaigntest.ExitConflict, "import ."), "new/zz: one side renamed it, and the other deleted it")
	f.RunCommand(0, "import . --on-conflict store")
	stored := f.ReadStore()
	require.NotContains(t, stored, "new/zz")
	require.Len(t, stored, 2100)
}

func TestImportThatSavesNothingCompletesNoOtherImport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	f.SaveFiles("agent", tree{"a": "2"})
	firstCommit := f.CommitEdits(tree{"a": "2"})
	start := f.GetHead()
	err := importtest.ImportWithSaves(f, 1, func(int) {
		f.CommitEdits(tree{"b": "1"})
		require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Agent: "other"}))
	})
	require.ErrorContains(t, err, "another import")
	// An import that is paused after its last check adds this record.
	f.PutImportTag("git-"+firstCommit+".99", start)
	refusal := f.RunCommand(1, "export . --branch night")
	require.Contains(t, refusal, "not recorded as complete")
	require.Contains(t, f.RunCommand(1, "export . --branch night --parent "+firstCommit), "not recorded as complete")
	f.RunCommand(0, "export . --branch night --skip-unfinished-import --parent "+firstCommit)
	require.Empty(t, strings.TrimSpace(f.RunGit("diff", "--name-only", firstCommit, "night")))
	f.RequireTreeAfterImport("", tree{"a": "2", "b": "1"})
}
