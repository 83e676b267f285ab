package campaign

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
