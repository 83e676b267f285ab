package campaign

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevertAdvisesTheCommandThatRestoresOverwrittenWork(t *testing.T) {
	f := startFixture(t)
	since := f.saveFiles("setup", tree{"a": "original"})
	f.saveFiles("reverted", tree{"a": "experiment"})
	f.saveFiles("other", tree{"a": "work"})
	f.saveFiles("reverted", tree{"a": "original"})
	arguments := []string{"revert", "--agent", "reverted", "--since", since}
	refusal, warning := f.runIn("", exitConflict, arguments...).Stderr, f.runIn("", 0, append(arguments, "--force")...).Stderr
	require.NotContains(t, refusal, "--force restores")
	require.Regexp(t, advisedCommandPattern, warning)
	advice := advisedCommandPattern.FindStringSubmatch(warning)
	require.Contains(t, refusal, advice[0])
	f.Run(strings.Fields(advice[1])...)
	require.Equal(t, tree{"a": "work"}, f.readStore())
}
