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
