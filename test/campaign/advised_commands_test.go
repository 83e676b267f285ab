package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdvisedRevertOfAnOverwrittenFileChangesNoOtherFile(t *testing.T) {
	f := startFixture(t)
	original := tree{"src/a": "original", "settings": "original"}
	since := f.SaveFiles("setup", original)
	f.SaveFiles("reverted", tree{"src/a": "experiment", "settings": "abandoned", "key": "abandoned"})
	f.SaveFiles("other", tree{"src/a": "work"})
	f.SaveFiles("reverted", tree{"src/a": "original", "settings": "original", "key": absent})
	runAdvice := func(flags ...string) {
		refusal := f.RunIn("", exitConflict, append([]string{"revert", "--agent", "reverted", "--since", since}, flags...)...).Stderr
		require.Regexp(t, advisedCommandPattern, refusal)
		f.Run(strings.Fields(advisedCommandPattern.FindStringSubmatch(refusal)[1])...)
	}
	runAdvice("--dry-run")
	require.Equal(t, original, f.readStore())
	runAdvice()
	require.Equal(t, tree{"src/a": "work", "settings": "original"}, f.readStore())
	require.Contains(t, f.RunIn("", 1, "revert", "--agent", "reverted", "--since", since, "--path", "src").Stderr, `the file "src"`)
	require.Contains(t, f.RunIn("", 2, "revert", since, "--path", "settings").Stderr, "--path needs --agent")
}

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
