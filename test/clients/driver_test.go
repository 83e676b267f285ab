// Package clients runs one suite against both HTTP clients, and the TypeScript client's own tests.
package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// language has the command of a client's driver program.
type language struct{ command, environment []string }

func preparePython(t *testing.T) language {
	directory := filepath.Join(testcluster.GetModuleRoot(), "python")
	command := []string{testcluster.FindProgram(t, "python3"), "-B", filepath.Join(directory, "tests", "driver.py")}
	return language{command, []string{"PYTHONPATH=" + directory}}
}

// compileTypeScript returns the directory of the compiled tests. It needs Node, and `npm ci` in typescript/.
func compileTypeScript(t *testing.T) string {
	testcluster.SkipUnlessSmokeTest(t)
	testcluster.FindProgram(t, "node")
	source, output := filepath.Join(testcluster.GetModuleRoot(), "typescript"), t.TempDir()
	compiler := testcluster.FindProgram(t, filepath.Join(source, "node_modules", ".bin", "tsc"))
	text, err := exec.CommandContext(t.Context(), compiler, "--project", filepath.Join(source, "tests"), "--outDir", output).CombinedOutput()
	require.NoError(t, err, "%s", text)
	for _, directory := range []string{"src", "tests"} { // this makes go test's cache depend on the sources
		require.NoError(t, filepath.Walk(filepath.Join(source, directory), func(_ string, _ os.FileInfo, err error) error { return err }))
	}
	for _, name := range []string{"package.json", "node_modules"} {
		require.NoError(t, os.Symlink(filepath.Join(source, name), filepath.Join(output, name)))
	}
	return filepath.Join(output, "tests")
}

func prepareTypeScript(t *testing.T) language {
	return language{command: []string{"node", filepath.Join(compileTypeScript(t), "driver.js")}}
}

// driver is a running client. Each call returns a short text: its result, "error CODE", or "unknown SEQUENCE".
type driver struct {
	t       *testing.T
	encoder *json.Encoder
	decoder *json.Decoder
}

func (l language) startDriver(t *testing.T, timeout time.Duration, servers ...string) *driver {
	command := exec.CommandContext(testcluster.NewContext(t), l.command[0], l.command[1:]...)
	command.Args = append(command.Args, fmt.Sprint(timeout.Seconds()))
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "CUTLOG_SERVER=" + strings.Join(servers, ",")}, l.environment...)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the end of the test's context has killed it
	return &driver{t, json.NewEncoder(input), json.NewDecoder(output)}
}

func (d *driver) startCall(call ...string) { require.NoError(d.t, d.encoder.Encode(call)) }

func (d *driver) readResult() (result string) {
	require.NoError(d.t, d.decoder.Decode(&result))
	return result
}

func (d *driver) runCall(call ...string) string {
	d.startCall(call...)
	return d.readResult()
}

func (d *driver) requireResult(expected string, call ...string) {
	d.t.Helper()
	require.Equal(d.t, expected, d.runCall(call...), "%q", call)
}

// runUntilKnown repeats a call as its errors prescribe, because a slow machine may exceed a short timeout.
func (d *driver) runUntilKnown(call ...string) string {
	for {
		switch result := d.runCall(call...); {
		case strings.HasPrefix(result, "unknown "):
			call = []string{"retry"}
		case result != "error unavailable":
			return result
		}
	}
}

func TestTypeScriptClient(t *testing.T) {
	t.Parallel()
	directory := compileTypeScript(t)
	c := testcluster.Start(t, "--tls", "--gateways", "2")
	for _, name := range []string{"client.test.js", "mcp.test.js"} {
		command := exec.CommandContext(testcluster.NewContext(t), "node", "--test-reporter", "tap", filepath.Join(directory, name))
		command.Env = append(append(os.Environ(), c.GetEnvironment()...), "CUTLOG_TEST_BINARY="+testcluster.GetBinary(t))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Regexp(t, `# pass [1-9]`, string(output))
	}
}
