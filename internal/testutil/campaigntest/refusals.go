package campaigntest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	AdvisedCommandPattern = regexp.MustCompile("run `((?:cutlog|git) [^`]+)`")
	AdvisedFlagsPattern   = regexp.MustCompile(`repeat the \w+ with (--[\w -]*?)(?: or |\n|$)`)
	conflictPattern       = regexp.MustCompile(`(?m)^  (.*?): `)
)

// RunShell runs commandLine as a user would paste it into a shell in the repository.
func (f *GitFixture) RunShell(commandLine string) (output string, exitCode int) {
	command := exec.CommandContext(testcluster.NewContext(f.T), "sh", "-c", commandLine)
	command.Dir, command.Env = f.Repository, slices.Concat(os.Environ(), gittest.Environment, f.GetEnvironment(),
		[]string{"PATH=" + filepath.Dir(testcluster.GetBinary(f.T)) + ":" + os.Getenv("PATH")})
	combined, err := command.CombinedOutput()
	require.NotNil(f.T, command.ProcessState, "%v", err)
	return string(combined), command.ProcessState.ExitCode()
}

// RunAdvisedCommands requires that each command which refusal names succeeds. It returns the branch of the last export.
func (f *GitFixture) RunAdvisedCommands(refusal string) (branch string) {
	f.T.Helper()
	require.Regexp(f.T, AdvisedCommandPattern, refusal)
	for _, match := range AdvisedCommandPattern.FindAllStringSubmatch(refusal, -1) {
		output, exitCode := f.RunShell(match[1])
		require.Zero(f.T, exitCode, "%s: %s", match[1], output)
		if _, flags, isExport := strings.Cut(match[1], "--branch "); isExport {
			branch = strings.Fields(flags)[0]
		}
	}
	return branch
}

// RequireRefusal requires that an import fails and saves nothing. It returns the error.
func (f *GitFixture) RequireRefusal(expectedExitCode int, commandLine, expectedReason string) string {
	f.T.Helper()
	head, tags := f.GetHead(), f.Run("tag")
	refusal := f.RunCommand(expectedExitCode, commandLine)
	require.Contains(f.T, refusal, expectedReason)
	require.Equal(f.T, head, f.GetHead())
	require.Equal(f.T, tags, f.Run("tag"))
	return refusal
}

// RequireRefusedImport requires that an import saves nothing, and that its remedy succeeds.
func (f *GitFixture) RequireRefusedImport(commandLine, expectedReason string) {
	f.T.Helper()
	refusal := f.RequireRefusal(1, commandLine, expectedReason)
	f.RunAdvisedCommands(refusal)
	if match := AdvisedFlagsPattern.FindStringSubmatch(refusal); match != nil {
		commandLine += " " + match[1]
	}
	f.RunCommand(0, commandLine)
}

// RequireConflicts requires that an import of the repository saves nothing, and lists exactly expectedPaths. It returns the error.
func (f *GitFixture) RequireConflicts(expectedPaths ...string) string {
	f.T.Helper()
	refusal := f.RequireRefusal(ExitConflict, "import .", "nothing was imported")
	var paths []string
	for _, match := range conflictPattern.FindAllStringSubmatch(refusal, -1) {
		paths = append(paths, match[1])
	}
	require.Equal(f.T, expectedPaths, paths, refusal)
	return refusal
}

// RequireTreeAfterImport compares modes too.
func (f *GitFixture) RequireTreeAfterImport(flags string, expected Tree) {
	f.T.Helper()
	f.RunCommand(0, "import . "+flags)
	require.Equal(f.T, expected, gittest.ReadTree(f.T, f.CreateCheckout()))
}

// RequireTreeAfterUndoConflict requires that an import conflicts because it would undo a revert, and gives expected if side wins.
func (f *GitFixture) RequireTreeAfterUndoConflict(side string, expected Tree) {
	f.T.Helper()
	f.RequireRefusal(ExitConflict, "import .", "revert")
	f.RequireTreeAfterImport("--on-conflict "+side, expected)
}
