package merges

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/campaigntest"
	"github.com/civet-labs/cutlog/internal/testutil/importtest"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

func TestRefusedImportAdvisesCommandsWithItsFlags(t *testing.T) {
	f := campaigntest.StartGitFixture(t, tree{"a": "1"})
	flags, quotedFlags := " --server "+f.Servers[0], " --server '"+f.Servers[0]+"'"
	f.SaveFiles("agent", tree{"a": "agent"})
	f.CommitEdits(tree{"a": "upstream"})
	for commandLine, exitCode := range map[string]int{"import .": exitConflict, "import . --replace": 1} {
		refusal := f.RunCommand(exitCode, commandLine+flags)
		require.Regexp(t, "`cutlog export [^`]*"+quotedFlags+"`", refusal)
	}
	require.Error(t, importtest.InterruptImport(f.Fixture, gitimport.Options{Source: f.Repository, Winner: protocol.SourceWins}))
	f.CommitEdits(tree{"b": "1"})
	refusal := f.RunCommand(1, "import . --agent nightly --jobs 1 --tag base"+flags)
	require.Contains(t, refusal, " --agent nightly --jobs 1 --tag base"+quotedFlags+"`")
	f.RunAdvisedCommands(refusal)
	f.RequireTreeAfterImport("", tree{"a": "upstream", "b": "1"})
}
