package reverts

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevertAdvisesTheCommandThatRestoresOverwrittenWork(t *testing.T) {
	f := startFixture(t)
	since := f.SaveFiles("setup", tree{"a": "original"})
	f.SaveFiles("reverted", tree{"a": "experiment"})
	f.SaveFiles("other", tree{"a": "work"})
	f.SaveFiles("reverted", tree{"a": "original"})
	arguments := []string{"revert", "--agent", "reverted", "--since", since}
	refusal, warning := f.RunIn("", exitConflict, arguments...).Stderr, f.RunIn("", 0, append(arguments, "--force")...).Stderr
	require.NotContains(t, refusal, "--force restores")
	require.Regexp(t, advisedCommandPattern, warning)
	advice := advisedCommandPattern.FindStringSubmatch(warning)
	require.Contains(t, refusal, advice[0])
	f.Run(strings.Fields(advice[1])...)
	require.Equal(t, tree{"a": "work"}, f.readStore())
}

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
