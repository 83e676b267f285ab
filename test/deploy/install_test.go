package deploy

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var shouldBuildRelease = flag.Bool("release", false, "build a release archive, which compiles every dependency again")

func runProgram(t *testing.T, directory string, arguments ...string) string {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%q: %s", arguments, output)
	return string(output)
}

func TestReleaseArchiveRunsOutsideTheCheckout(t *testing.T) {
	if !*shouldBuildRelease {
		t.Skip("needs -release")
	}
	t.Parallel()
	directory := t.TempDir()
	script := filepath.Join(testcluster.GetModuleRoot(), "scripts", "release.sh")
	runProgram(t, directory, script, "v1.2.3", ".", runtime.GOOS+"/"+runtime.GOARCH)
	runProgram(t, directory, "sha256sum", "--check", "cutlog-v1.2.3.sha256")
	name := "cutlog-v1.2.3-" + runtime.GOOS + "-" + runtime.GOARCH
	runProgram(t, directory, "tar", "-xzf", name+".tar.gz")
	binary := filepath.Join(directory, name, "cutlog")

	require.Contains(t, runProgram(t, directory, binary, "version"), "cutlog v1.2.3 ")
	require.Contains(t, runProgram(t, directory, binary, "demo"), "verified")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "completion.bash"),
		[]byte(runProgram(t, directory, binary, "completion", "bash")), 0o600))
	runProgram(t, directory, "bash", "-n", "completion.bash")
	require.True(t, strings.HasPrefix(runProgram(t, directory, binary, "__complete", "token", "rev"), "revoke\t"))
}

func TestExitCodesOfUsageErrors(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{
		{"unknown"}, {"dev"}, {"head", "--unknown"}, {"cat"}, {"token"}, {"token", "create", "--role", "writer"},
	} {
		result := testcluster.Invoke(t, testcluster.Invocation{Arguments: arguments})
		require.Equal(t, 2, result.ExitCode, "%q: %s", arguments, result.Stderr)
	}
}
