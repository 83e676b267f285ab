package deltas

import (
	"archive/tar"
	"errors"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const undecodableMessage = `the version of "z" that agent broken saved at position 3 does not decode`

// startWithUndecodableFile saves a large file, and then z, whose version 2 is previous and whose version 3 only claims to be declared.
func startWithUndecodableFile(t *testing.T) (_ *fixture, previous, declared string) {
	f := startFixture(t)
	previous, declared = strings.Repeat("previous\n", 500), strings.Repeat("declared\n", 500)
	agent := f.openAgent(f.uncached, "correct")
	f.putFile(agent, "a", generateRandomBytes(1, 1<<20), 0)
	version := f.putFile(agent, "z", []byte(previous), 0)
	f.SaveStored("broken", testcluster.NewStoredPut("z", version, []byte(declared), makePrefixDelta(len(declared), []byte("other"))))
	return f, previous, declared
}

func (f *fixture) requireUndecodable(expectedExitCode int, arguments ...string) testcluster.Result {
	f.t.Helper()
	result := f.Invoke(testcluster.Invocation{Arguments: arguments})
	require.Contains(f.t, result.Stderr, undecodableMessage)
	require.Equal(f.t, expectedExitCode, result.ExitCode, result.Stderr)
	return result
}

func TestUndecodableVersionIsNamedUntilItIsRepaired(t *testing.T) {
	f, previous, _ := startWithUndecodableFile(t)
	_, err := f.uncached.ReadFile(f.ctx, "z")
	require.ErrorContains(t, err, "undecodable_content: "+undecodableMessage)
	statusCode, body := f.readOverHTTP("z")
	require.Equal(t, http.StatusUnprocessableEntity, statusCode, "%s", body)
	f.requireUndecodable(1, "archive")
	archive := f.requireUndecodable(0, "archive", "--skip-undecodable").Stdout
	require.True(t, len(archive) > 1<<20 && strings.HasSuffix(archive, string(make([]byte, 1024))), "the archive is incomplete")
	f.WaitForStatus(func(status *cluster.Status) error {
		if problems := strings.Join(status.Problems, "\n"); !strings.Contains(problems, undecodableMessage) {
			return errors.New("the problems lack the version: " + problems)
		}
		return nil
	})

	f.Run("revert", "3")
	f.requireContent(f.uncached, "z", []byte(previous))
	f.WaitUntilHealthy()
}

func TestUndecodableVersionIsNamedWithoutAMemberOfItsGroup(t *testing.T) {
	f, _, _ := startWithUndecodableFile(t)
	indexers := f.ListNodes(cluster.Indexer)
	for _, injectFault := range []func(){indexers[0].Pause, func() { indexers[0].Resume(); indexers[1].Kill() }} {
		injectFault()
		_, err := f.uncached.ReadFile(f.ctx, "z")
		require.ErrorContains(t, err, "undecodable_content: "+undecodableMessage)
	}
}

func TestHTTPArchiveOmitsUndecodableFilesOnRequest(t *testing.T) {
	f, _, _ := startWithUndecodableFile(t)
	// The gateway loads a large file apart from its page.
	f.SaveStored("broken", testcluster.NewStoredPut("large", 0, generateRandomBytes(2, 2<<20), wrongPart))
	f.putFile(f.openAgent(f.uncached, "correct"), "zz", []byte("last"), 0)
	for method, body := range map[string]string{http.MethodGet: "", http.MethodPost: `{"paths":["a","large","z","zz"]}`} {
		request, err := http.NewRequestWithContext(f.ctx, method, f.Servers[0]+"/v1/archive?skip_undecodable=true", strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		archive := tar.NewReader(response.Body)
		for _, expectedName := range []string{"a", "zz"} {
			header, err := archive.Next()
			require.NoError(t, err)
			require.Equal(t, expectedName, header.Name)
		}
		_, err = archive.Next()
		require.ErrorIs(t, err, io.EOF)
	}
	statusCode, _ := f.getRoute("/v1/archive?skip_undecodable=maybe")
	require.Equal(t, http.StatusBadRequest, statusCode)
}

func TestEmptyFileWithAnotherHashIsUndecodable(t *testing.T) {
	f := startFixture(t)
	empty := testcluster.NewStoredPut("empty", 0, nil, content.Part{})
	empty.Operations[0].SHA256[0]++
	snapshot := f.uncached.NewSnapshot(f.SaveStored("broken", empty))
	_, err := snapshot.ReadFile(f.ctx, "empty")
	require.ErrorContains(t, err, "undecodable_content")
	_, err = snapshot.ReadFiles(f.ctx, []string{"empty"})
	require.ErrorContains(t, err, "undecodable_content")
	for _, route := range []string{"/v1/files/empty", "/v1/history/1/files/empty"} {
		statusCode, _ := f.getRoute(route)
		require.Equal(t, http.StatusUnprocessableEntity, statusCode, route)
	}
}

func TestPythonGetsTheErrorInTheMiddleOfAnArchive(t *testing.T) {
	python := testcluster.FindProgram(t, "python3")
	f, _, _ := startWithUndecodableFile(t)
	command := exec.CommandContext(f.ctx, python, "-B", "-c", `import cutlog
print([path for path, _ in cutlog.Client().read_tree(skip_undecodable=True)])
for path, _ in cutlog.Client().read_tree(): print('read', path)`)
	command.Dir, command.Env = filepath.Join(testcluster.GetModuleRoot(), "python"), append(os.Environ(), f.GetEnvironment()...)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "['a']\nread a\n")
	require.Contains(t, string(output), "CutlogError: undecodable_content: "+undecodableMessage)
}

func TestCheckoutWritesEveryOtherFileAndSyncsPastARepair(t *testing.T) {
	f, _, declared := startWithUndecodableFile(t)
	agent := f.openAgent(f.uncached, "operator")
	f.putFile(agent, "copies/z", []byte(declared), 0)
	invocation := testcluster.Invocation{Environment: []string{"CUTLOG_CACHE_DIR=" + t.TempDir(), "CUTLOG_CACHE_BYTES=16777216"}}
	runCommand := func(arguments ...string) testcluster.Result {
		invocation.Arguments = arguments
		return f.Invoke(invocation)
	}
	require.Zero(t, runCommand("checkout", t.TempDir(), "--prefix", "copies").ExitCode, "this caches the declared hash")

	invocation.Directory = t.TempDir()
	result := runCommand("checkout", invocation.Directory)
	require.Contains(t, result.Stderr, undecodableMessage)
	require.Equal(t, 1, result.ExitCode)
	require.FileExists(t, filepath.Join(invocation.Directory, "a"))
	require.NoFileExists(t, filepath.Join(invocation.Directory, "z"))

	f.putFile(agent, "z", []byte(declared), 3)
	require.Zero(t, runCommand("sync").ExitCode)
	written, err := os.ReadFile(filepath.Join(invocation.Directory, "z"))
	require.NoError(t, err)
	require.Equal(t, declared, string(written))
}

func TestExportOmitsAnUndecodableVersionAndTakesItsRepair(t *testing.T) {
	git := testcluster.FindProgram(t, "git")
	f, previous, declared := startWithUndecodableFile(t)
	repository := t.TempDir()
	runGit := func(arguments ...string) string {
		output, err := exec.CommandContext(f.ctx, git, append([]string{"-C", repository}, arguments...)...).Output()
		require.NoError(t, err)
		return string(output)
	}
	runGit("init", "--bare")
	f.requireUndecodable(0, "export", repository, "--branch", "incremental", "--every", "1", "--skip-unexportable")
	require.Equal(t, previous, runGit("show", "incremental:z"))

	// This repair leaves the tree digest as it was.
	f.putFile(f.openAgent(f.uncached, "operator"), "z", []byte(declared), 3)
	f.Run("export", repository, "--branch", "incremental", "--every", "1")
	f.requireUndecodable(0, "export", repository, "--branch", "whole", "--every", "1")
	require.Equal(t, declared, runGit("show", "whole:z"))
	require.Equal(t, runGit("rev-parse", "whole"), runGit("rev-parse", "incremental"))
}
