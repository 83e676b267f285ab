package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedImportAdvisesCommandsWithItsConnectionFlags(t *testing.T) {
	t.Run("export and diff", func(t *testing.T) {
		f, _ := startUndoFixture(t, (*gitFixture).mergeBranch)
		flags, quotedFlags := " --server "+f.Servers[0], " --server '"+f.Servers[0]+"'"
		refusal := f.runCommand(1, "import ."+flags)
		require.Regexp(t, "`cutlog export [^`]*"+quotedFlags+"`", refusal)
		require.Contains(t, refusal, "`cutlog diff POSITION"+quotedFlags+"`")
		f.runAdvisedExports(strings.ReplaceAll(refusal, "'", ""))
	})
	t.Run("rm", func(t *testing.T) {
		f := startTwoRepositoryFixture(t)
		f.commitEdits(tree{"lib/old": "2"})
		f.commitEdits(tree{"lib/old": absent})
		flags, quotedFlags := " --server "+f.Servers[0], " --server '"+f.Servers[0]+"'"
		require.Contains(t, f.runCommand(1, "import ."+flags), "`cutlog rm --force"+quotedFlags+"`")
	})
}
