package campaign

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
	"github.com/civet-labs/cutlog/internal/tools/git/gitimport"
)

var (
	advisedCommandPattern = regexp.MustCompile("run `((?:cutlog|git) [^`]+)`")
	advisedFlagsPattern   = regexp.MustCompile(`repeat the \w+ with (--[\w -]*?)(?: or |\n|$)`)
	conflictPattern       = regexp.MustCompile(`(?m)^  (.*?): `)
)

// runShell runs commandLine as a user would paste it into a shell in the repository.
func (f *gitFixture) runShell(commandLine string) (output string, exitCode int) {
	command := exec.CommandContext(testcluster.NewContext(f.T), "sh", "-c", commandLine)
	command.Dir, command.Env = f.repository, slices.Concat(os.Environ(), gittest.Environment, f.GetEnvironment(),
		[]string{"PATH=" + filepath.Dir(testcluster.GetBinary(f.T)) + ":" + os.Getenv("PATH")})
	combined, err := command.CombinedOutput()
	require.NotNil(f.T, command.ProcessState, "%v", err)
	return string(combined), command.ProcessState.ExitCode()
}

// runAdvisedCommands requires that each command which refusal names succeeds. It returns the branch of the last export.
func (f *gitFixture) runAdvisedCommands(refusal string) (branch string) {
	f.T.Helper()
	require.Regexp(f.T, advisedCommandPattern, refusal)
	for _, match := range advisedCommandPattern.FindAllStringSubmatch(refusal, -1) {
		output, exitCode := f.runShell(match[1])
		require.Zero(f.T, exitCode, "%s: %s", match[1], output)
		if _, flags, isExport := strings.Cut(match[1], "--branch "); isExport {
			branch = strings.Fields(flags)[0]
		}
	}
	return branch
}

// requireRefusal requires that an import fails and saves nothing. It returns the error.
func (f *gitFixture) requireRefusal(expectedExitCode int, commandLine, expectedReason string) string {
	f.T.Helper()
	head, tags := f.GetHead(), f.Run("tag")
	refusal := f.runCommand(expectedExitCode, commandLine)
	require.Contains(f.T, refusal, expectedReason)
	require.Equal(f.T, head, f.GetHead())
	require.Equal(f.T, tags, f.Run("tag"))
	return refusal
}

// requireRefusedImport requires that an import saves nothing, and that its remedy succeeds.
func (f *gitFixture) requireRefusedImport(commandLine, expectedReason string) {
	f.T.Helper()
	refusal := f.requireRefusal(1, commandLine, expectedReason)
	f.runAdvisedCommands(refusal)
	if match := advisedFlagsPattern.FindStringSubmatch(refusal); match != nil {
		commandLine += " " + match[1]
	}
	f.runCommand(0, commandLine)
}

// requireConflicts requires that an import of the repository saves nothing, and lists exactly expectedPaths. It returns the error.
func (f *gitFixture) requireConflicts(expectedPaths ...string) string {
	f.T.Helper()
	refusal := f.requireRefusal(exitConflict, "import .", "nothing was imported")
	var paths []string
	for _, match := range conflictPattern.FindAllStringSubmatch(refusal, -1) {
		paths = append(paths, match[1])
	}
	require.Equal(f.T, expectedPaths, paths, refusal)
	return refusal
}

// requireTreeAfterImport compares modes too.
func (f *gitFixture) requireTreeAfterImport(flags string, expected tree) {
	f.T.Helper()
	f.runCommand(0, "import . "+flags)
	require.Equal(f.T, expected, gittest.ReadTree(f.T, f.CreateCheckout()))
}

func TestRefusedImportAdvisesCommandsWithItsFlags(t *testing.T) {
	f := startGitFixture(t, tree{"a": "1"})
	flags, quotedFlags := " --server "+f.Servers[0], " --server '"+f.Servers[0]+"'"
	f.SaveFiles("agent", tree{"a": "agent"})
	f.commitEdits(tree{"a": "upstream"})
	for commandLine, exitCode := range map[string]int{"import .": exitConflict, "import . --replace": 1} {
		refusal := f.runCommand(exitCode, commandLine+flags)
		require.Regexp(t, "`cutlog export [^`]*"+quotedFlags+"`", refusal)
	}
	require.Error(t, f.interruptImport(gitimport.Options{Source: f.repository, Winner: protocol.SourceWins}))
	f.commitEdits(tree{"b": "1"})
	refusal := f.runCommand(1, "import . --agent nightly --jobs 1 --tag base"+flags)
	require.Contains(t, refusal, " --agent nightly --jobs 1 --tag base"+quotedFlags+"`")
	f.runAdvisedCommands(refusal)
	f.requireTreeAfterImport("", tree{"a": "upstream", "b": "1"})
}
