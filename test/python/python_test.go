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
func TestPythonProcessesWithoutTLS(t *testing.T) { runPythonTests(t, "test_processes.py") }

func TestPythonTruncationWithoutTLS(t *testing.T) { runPythonTests(t, "test_truncation.py") }

func runPythonTests(t *testing.T, pattern string, clusterArguments ...string) {
	t.Parallel()
	python := testcluster.FindProgram(t, "python3")
	c := testcluster.Start(t, clusterArguments...)
	command := exec.CommandContext(testcluster.NewContext(t), python, "-B", "-m", "unittest", "discover", "-s", "tests", "-p", pattern)
	command.Dir = filepath.Join(testcluster.GetModuleRoot(), "python")
	command.Env = append(append(os.Environ(), c.GetEnvironment()...), "CUTLOG_TEST_NODES_FILE="+filepath.Join(c.Directory, launcher.NodesFile))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), "Ran 0 tests")
}
