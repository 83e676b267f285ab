package upgrade

import (
	"archive/zip"
	"bufio"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/gittest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

var (
	releasedBinary = flag.String("record-binary", "", "a released cutlog binary, with which the TestRecord functions write testdata")
	releaseCommit  = flag.String("record-release", "", "the commit of -record-binary, a key of releases")
)

// workspace runs the commands of one binary in one directory.
type workspace struct {
	t                 *testing.T
	binary, directory string
	environment       []string
}

func newWorkspace(t *testing.T, binary string) *workspace {
	environment := append([]string{"XDG_CACHE_HOME=" + t.TempDir()}, gittest.Environment...)
	return &workspace{t: t, binary: binary, directory: t.TempDir(), environment: environment}
}

// invoke runs a command in a subdirectory of w.
func (w *workspace) invoke(subdirectory, stdin string, arguments ...string) testcluster.Result {
	return testcluster.Invoke(w.t, testcluster.Invocation{
		Binary: w.binary, Arguments: arguments, Directory: filepath.Join(w.directory, subdirectory), Stdin: stdin, Environment: w.environment,
	})
}

func (w *workspace) runIn(subdirectory string, arguments ...string) string {
	result := w.invoke(subdirectory, "", arguments...)
	require.Zero(w.t, result.ExitCode, "%q: %s%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}

func (w *workspace) run(arguments ...string) string { return w.runIn("", arguments...) }

// recorder writes an archive with the released binary.
type recorder struct {
	*workspace
	server string
}

func newRecorder(t *testing.T) *recorder {
	if *releasedBinary == "" {
		t.Skip("needs -record-binary and -record-release")
	}
	require.Contains(t, releases, *releaseCommit)
	return &recorder{workspace: newWorkspace(t, *releasedBinary)}
}

// startDev returns a function that stops the cluster, and prepares its directory to be moved.
func (r *recorder) startDev(flags ...string) (stop func()) {
	dev := testcluster.NewCommand(r.t, testcluster.Invocation{
		Binary:    r.binary,
		Arguments: append([]string{"dev", "--data-dir", r.directory, "--listen", testcluster.PickLoopbackHost() + ":0"}, flags...),
	})
	stdout, err := dev.StdoutPipe()
	require.NoError(r.t, err)
	require.NoError(r.t, dev.Start())
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(r.t, err)
	r.server = strings.Fields(line)[1]
	r.environment = append(r.environment, "CUTLOG_SERVER="+r.server)
	return func() {
		require.NoError(r.t, dev.Process.Signal(syscall.SIGTERM))
		require.NoError(r.t, dev.Wait())
		// With node.witness, an extracted directory would be a copy to restore, not the cluster that is upgraded.
		r.removeFiles("*.log", "nodes.json", "*/node.witness")
	}
}

func (r *recorder) removeFiles(patterns ...string) {
	for _, pattern := range patterns {
		paths, err := filepath.Glob(filepath.Join(r.directory, pattern))
		require.NoError(r.t, err)
		for _, path := range paths {
			require.NoError(r.t, os.Remove(path))
		}
	}
}

// putFile saves content over the current version of path.
func (r *recorder) putFile(agent, path, content string) {
	arguments := []string{"put", path, "--agent", agent}
	if !releases[*releaseCommit].isEarly {
		arguments = append(arguments, "--force")
	}
	result := r.invoke("", content, arguments...)
	require.Zero(r.t, result.ExitCode, result.Stderr)
}

func (r *recorder) writeJSON(name string, value any) {
	text, err := json.Marshal(value)
	require.NoError(r.t, err)
	gittest.WriteFile(r.t, r.directory, name, string(text))
}

func (r *recorder) writeArchive(name string) {
	file, err := os.Create(formatArchivePath(name))
	require.NoError(r.t, err)
	defer file.Close()
	archive := zip.NewWriter(file)
	require.NoError(r.t, archive.AddFS(os.DirFS(r.directory)))
	require.NoError(r.t, archive.Close())
}
