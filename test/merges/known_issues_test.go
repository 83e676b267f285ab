package merges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// Upstream's own equal commit gives the same objects, and must not be dropped: see journal/bugs/revert-of-a-bare-squash-conflicts.md.
func TestKnownIssueImportConflictsAfterAWholeExportAndARevert(t *testing.T) {
	f, _ := campaigntest.StartUndoFixture(t, (*gitFixture).SquashWithoutTrailers)
	output, exitCode := f.RunShell("cutlog import .")
	require.Contains(t, []int{0, exitConflict}, exitCode, output)
	knownissue.ExpectFailure(t, exitCode == 0, "the import has no conflict", output)
}

func TestKnownIssueCollectedPatchRestoresADeletedFile(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1\n"})
	for _, edits := range []tree{{"created": "bad\n"}, {"created": absent}, {"a": "2\n"}} {
		f.SaveFiles("agent", edits)
	}
	f.CollectHistory()
	f.CommitEdits(tree{"created": "bad\n"})
	output, exitCode := f.RunShell("cutlog import .")
	require.Contains(t, []int{0, exitConflict}, exitCode, output)
	knownissue.ExpectFailure(t, f.ReadStore()["created"] == "", "the import keeps the deletion, or conflicts", output)
}
