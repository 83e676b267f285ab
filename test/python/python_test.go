// Package python runs the Python client's tests against a real cluster.
package python

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/deploy/launcher"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestPythonClient(t *testing.T) {
	runPythonTests(t, "test_*.py", "--tls", "--gateways", "2")
}

// With TLS, a socket that two processes share fails instead of mixing their responses.
func TestPythonProcessesWithoutTLS(t *testing.T) {
	testcluster.MarkAsSmokeTest(t)
	runPythonTests(t, "test_processes.py")
}

func TestPythonTruncationWithoutTLS(t *testing.T) { runPythonTests(t, "test_truncation.py") }

func runPythonTests(t *testing.T, pattern string, clusterArguments ...string) {
	t.Parallel()
	python := testcluster.FindProgram(t, "python3")
	c := testcluster.Start(t, clusterArguments...)
	directory := filepath.Join(testcluster.GetModuleRoot(), "python")
	paths, err := filepath.Glob(filepath.Join(directory, "tests", pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	environment := append(os.Environ(), c.GetEnvironment()...)
	environment = append(environment, "CUTLOG_TEST_NODES_FILE="+filepath.Join(c.Directory, launcher.NodesFile))
	// Each file has a timeout of its own, because one for all of them would assert the machine's speed.
	for _, path := range paths {
		name := filepath.Base(path)
		command := exec.CommandContext(testcluster.NewContext(t), python, "-B", "-m", "unittest", "discover", "-s", "tests", "-p", name)
		command.Dir, command.Env = directory, environment
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
		require.NotContains(t, string(output), "Ran 0 tests", name)
	}
}
