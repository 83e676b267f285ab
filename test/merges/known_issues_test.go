package merges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// Upstream takes a whole export in each case, so the export's record and upstream's commits show whose change it is.
func TestKnownIssueImportConflictsAfterAWholeExportAndARevert(t *testing.T) {
	for name, startCase := range map[string]func(*testing.T) *gitFixture{
		"agents revert a squash without trailers": func(t *testing.T) *gitFixture {
			f, _ := campaigntest.StartUndoFixture(t, (*gitFixture).SquashWithoutTrailers)
			return f
		},
		"agents revert a squashed line of a union file": func(t *testing.T) *gitFixture {
			f := campaigntest.StartGitFixture(t, tree{".gitattributes": "log merge=union\n", "log": "0\n"})
			f.SaveFiles("agent", tree{"log": "0\nexported\n"})
			f.RunCommand(0, "export . --branch night")
			f.SquashWithoutTrailers("night")
			f.SaveFiles("agent", tree{"log": "0\nagent\n"})
			f.CommitEdits(tree{"log": "0\nexported\nlater\n"})
			return f
		},
	} {
		t.Run(name, func(t *testing.T) { expectImportConflict(t, startCase(t)) })
	}
}

func TestKnownIssueUpstreamsOwnRevertUndoesAnUnmergedExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"config": "disabled\n"})
	f.SaveFiles("agent", tree{"config": "enabled\n", "feature": "needs that edit\n"})
	f.RunCommand(0, "export . --branch night")
	f.CommitEdits(tree{"config": "enabled\n"})
	f.CommitEdits(tree{"config": "disabled\n"})
	output, exitCode := f.RunShell("cutlog import .")
	require.Contains(t, []int{0, exitConflict}, exitCode, output)
	knownissue.ExpectFailure(t, f.ReadStore()["config"] == "enabled\n", "the import keeps the agents' edit, or conflicts", output)
}

func TestKnownIssueImportConflictsWithAnEditOfASquashedUnionLine(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{".gitattributes": "log merge=union\n", "log": "top\nbottom\n"})
	f.SaveFiles("agent", tree{"log": "top\nfirst\nbottom\n"})
	f.RunCommand(0, "export . --branch night")
	f.SaveFiles("agent", tree{"log": "top\nsecond\nbottom\n"})
	f.SquashWithoutTrailers("night")
	expectImportConflict(t, f)
}

func TestKnownIssueImportConflictsWithACollectedRevertOfARebasedExport(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"README": "text\n"})
	f.SaveFiles("agent", tree{"new": "created\n"})
	f.SaveFiles("agent", tree{"other": "1\n"})
	f.RunCommand(0, "export . --branch night --per-change")
	f.CommitEdits(tree{"upstream": "1\n"})
	f.RunGit("cherry-pick", "HEAD..night")
	f.SaveFiles("agent", tree{"new": absent})
	f.CollectHistory()
	expectImportConflict(t, f)
}

func expectImportConflict(t *testing.T, f *gitFixture) {
	t.Helper()
	output, exitCode := f.RunShell("cutlog import .")
	require.Contains(t, []int{0, exitConflict}, exitCode, output)
	knownissue.ExpectFailure(t, exitCode == 0, "the import has no conflict", output)
}
