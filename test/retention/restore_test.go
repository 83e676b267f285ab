package retention

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

const fixedTimeFlag = "--mtime=0"

func requireFailure(t *testing.T, result testcluster.Result, expected string) {
	t.Helper()
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, expected)
}

func runFailingDev(t *testing.T, directory string, arguments ...string) testcluster.Result {
	arguments = append([]string{"dev", "--data-dir", directory, "--listen", testcluster.PickLoopbackHost() + ":0"}, arguments...)
	return testcluster.Invoke(t, testcluster.Invocation{Arguments: arguments})
}

func newEdit(index int, baseVersion uint64) client.Change {
	content := fmt.Sprint(strings.Repeat("a common line\n", 100), index)
	return client.Change{Files: []client.Operation{client.Put(fmt.Sprint("src/", index%5), []byte(content), client.BaseVersion(baseVersion))}}
}

// describeHistory returns what the commands print about the positions through last, each of which is a save of the agent "editor".
func describeHistory(c *testcluster.Cluster, last int) []string {
	outputs := []string{c.Run("log", "--json", "--to", fmt.Sprint(last)), c.Run("tag")}
	for position := 1; position <= last; position++ {
		at := fmt.Sprint(position)
		receipt := c.Invoke(testcluster.Invocation{Arguments: []string{"outcome", "--json", "editor", at}})
		outputs = append(outputs, c.Run("show", at), c.Run("archive", fixedTimeFlag, "--at", at), fmt.Sprint(receipt))
	}
	return outputs
}

func TestRestoreKeepsTheHistoryAndRefusesItsClients(t *testing.T) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) { t.Parallel(); checkRestore(t, func() string { return "file://" + t.TempDir() }) })
	t.Run("s3", func(t *testing.T) { t.Parallel(); checkRestore(t, testcluster.StartS3(t).NewArchiveURL) })
}

func checkRestore(t *testing.T, newArchiveURL func() string) {
	const saveCount = 16
	ctx, sourceURL, targetURL := testcluster.NewContext(t), newArchiveURL(), newArchiveURL()
	source := testcluster.Start(t, "--archive", sourceURL)
	oldStore := source.Dial()
	oldAgent, err := oldStore.OpenAgent(ctx, "editor")
	require.NoError(t, err)
	for index := range saveCount {
		receipt, err := oldAgent.Save(ctx, newEdit(index, uint64(max(index%15-4, 0))))
		require.NoError(t, err)
		require.Equal(t, index == 15, len(receipt.Conflicts) > 0)
		if index == 7 {
			source.Run("tag", "release")
			source.Run("backup")
		}
	}
	source.Run("backup")
	expected, checkout := describeHistory(source, saveCount), filepath.Join(t.TempDir(), "checkout")
	source.Run("checkout", checkout)
	followErrors := make(chan error, 2)
	go func() {
		for _, err := range oldStore.FollowHistory(ctx, client.HistoryFilter{From: saveCount, To: saveCount + 1}) {
			if err != nil {
				followErrors <- err
			}
		}
		close(followErrors)
	}()
	source.KillAll()

	restored := testcluster.Restore(t, sourceURL, "--archive", targetURL, "--listen", strings.TrimPrefix(source.Servers[0], "http://"),
		"--log-servers", "6", "--indexers", "4", "--resolvers", "2")
	require.Equal(t, expected, describeHistory(restored, saveCount))
	agent, err := restored.Dial().OpenAgent(ctx, "editor")
	require.NoError(t, err)
	require.EqualValues(t, saveCount+1, agent.NextSequence())
	repeated, err := agent.SaveAt(ctx, 1, newEdit(0, 0))
	require.NoError(t, err)
	require.EqualValues(t, 1, repeated.Position)
	receipt, err := agent.Save(ctx, newEdit(20, 11))
	require.NoError(t, err)
	require.EqualValues(t, saveCount+1, receipt.Position)
	require.Empty(t, receipt.Conflicts)

	_, err = oldStore.ReadFile(ctx, "src/0")
	require.ErrorIs(t, err, client.ErrHistoryMismatch)
	_, err = oldAgent.Save(ctx, newEdit(21, 12))
	require.ErrorIs(t, err, client.ErrHistoryMismatch)
	require.ErrorIs(t, <-followErrors, client.ErrHistoryMismatch)
	require.NoError(t, os.WriteFile(filepath.Join(checkout, "new"), nil, 0o600))
	for _, arguments := range [][]string{{"sync"}, {"save", "--message", "stale"}} {
		requireFailure(t, restored.Invoke(testcluster.Invocation{Arguments: arguments, Directory: checkout}), "history")
	}
	checkHTTPClientsAreRefused(t, restored, oldStore.GetHistoryID())

	restored.Run("backup")
	clone := testcluster.Restore(t, targetURL, "--archive", archive.DevURL, "--sequencers", "1", "--indexers", "1")
	clone.Stop()
	clone.Resume()
	require.Equal(t, describeHistory(restored, saveCount+1), describeHistory(clone, saveCount+1))
}

func checkHTTPClientsAreRefused(t *testing.T, c *testcluster.Cluster, historyID string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Servers[0]+"/v1/head", nil)
	require.NoError(t, err)
	request.Header.Set("Cutlog-History", historyID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusConflict, response.StatusCode)
	t.Run("python", func(t *testing.T) {
		command := exec.Command(testcluster.FindProgram(t, "python3"), "-B", "-c", "import cutlog; cutlog.Client().get_head()")
		command.Dir, command.Env = filepath.Join(testcluster.GetModuleRoot(), "python"), append(c.GetEnvironment(), "CUTLOG_HISTORY="+historyID)
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "history_mismatch")
	})
	t.Run("python writes a tag in its first request", func(t *testing.T) {
		const script = "import cutlog; cutlog.Client().set_tag('first', 0); cutlog.Client().delete_tag('first')"
		command := exec.Command(testcluster.FindProgram(t, "python3"), "-B", "-c", script)
		command.Dir, command.Env = filepath.Join(testcluster.GetModuleRoot(), "python"), c.GetEnvironment()
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	_, refusal, err := failovertest.SendRequest(t, http.MethodDelete, c.Servers[0]+"/v1/tags/absent", "")
	require.NoError(t, err)
	require.Contains(t, refusal, "needs the header")
}

func TestRestoredCopyOfADevDirectoryContinuesOnlyItsOwnArchive(t *testing.T) {
	t.Parallel()
	original := testcluster.Start(t, "--archive", archive.DevURL)
	original.Run("put", "common", os.DevNull)
	original.Run("backup")
	original.Stop()
	copied := testcluster.CopyFiles(t, os.DirFS(original.Directory))
	requireFailure(t, runFailingDev(t, copied.Directory), "cutlog cluster restore-copies")
	copied.RestoreCopies()
	copied.Resume()
	original.Resume()
	original.Run("put", "original", os.DevNull)
	copied.Run("put", "copied", os.DevNull)
	original.Run("backup")
	copied.Run("backup")
	for c, expected := range map[*testcluster.Cluster]string{original: "common\noriginal\n", copied: "common\ncopied\n"} {
		c.Stop()
		require.Equal(t, expected, testcluster.Restore(t, c.GetArchiveURL(), "--archive", archive.DevURL).Run("ls"))
	}
}

func TestDevDirectoryOfAReleaseGetsAnArchive(t *testing.T) {
	t.Parallel()
	c := testcluster.StartFromArchive(t, "../upgrade/testdata/85212ec.zip")
	c.Run("cluster", "set-archive", c.GetArchiveURL())
	c.Run("backup")
	restored := testcluster.Restore(t, c.GetArchiveURL(), "--archive", archive.DevURL)
	for _, arguments := range [][]string{{"log"}, {"archive", fixedTimeFlag}, {"tag"}} {
		require.Equal(t, c.Run(arguments...), restored.Run(arguments...))
	}
}

func TestMistakenArchivesAreRefused(t *testing.T) {
	t.Parallel()
	archiveURL, copyDirectory := "file://"+t.TempDir(), t.TempDir()
	owner, other := testcluster.Start(t, "--archive", archiveURL), testcluster.Start(t, "--archive", "none")
	owner.Run("backup")
	owner.Stop()
	for address, expected := range map[string]string{archiveURL: "belongs to another cluster", "/archive": "expected file:///"} {
		requireFailure(t, other.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "set-archive", address}}), expected)
	}
	requireFailure(t, runFailingDev(t, t.TempDir(), "--archive", archiveURL), "belongs to another cluster")
	requireFailure(t, runFailingDev(t, t.TempDir(), "--archive", archiveURL, "--restore", archiveURL), "needs a new archive")
	requireFailure(t, runFailingDev(t, t.TempDir(), "--archive", "none", "--restore", archiveURL), "name one with --archive")
	requireFailure(t, runFailingDev(t, t.TempDir(), "--archive", archive.DevURL, "--restore", archiveURL+"/missing"), "holds no checkpoint")
	requireFailure(t, runFailingDev(t, owner.Directory, "--restore", archiveURL), "is not empty")
	requireFailure(t, runFailingDev(t, owner.Directory, "--archive", "none"), "the cluster has an archive")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(owner.Directory)))
	requireFailure(t, runFailingDev(t, copyDirectory), "two clusters cannot share the archive")
	requireFailure(t, owner.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "restore-copies", "--data-dir", copyDirectory}}),
		"cutlog cluster bootstrap --restore '"+archiveURL+"'")
}

func TestUnusableServicesAreRefusedBeforeAnythingDependsOnThem(t *testing.T) {
	t.Parallel()
	webServer := &buckettest.S3{Intercept: func(writer http.ResponseWriter, _ *http.Request) bool {
		fmt.Fprint(writer, "<html><body>Welcome</body></html>")
		return true
	}}
	c, usableURL := testcluster.Start(t, "--sequencers", "1"), new(buckettest.S3).Start(t)
	for address, expected := range map[string]string{
		(&buckettest.S3{IgnoresConditions: true}).Start(t): "does not support conditional writes",
		webServer.Start(t): "is not one of S3",
		strings.Replace(usableURL, "cutlog", "missing", 1): "the bucket missing does not exist",
	} {
		requireFailure(t, runFailingDev(t, t.TempDir(), "--archive", address), expected)
		requireFailure(t, c.Invoke(testcluster.Invocation{Arguments: []string{"cluster", "set-archive", address}}), expected)
	}
	c.Run("cluster", "set-archive", usableURL)
	c.Run("put", "file", os.DevNull)
	require.Equal(t, "1\n", c.Run("backup"))

	directory := t.TempDir()
	requireFailure(t, runFailingDev(t, directory, "--archive", usableURL), "belongs to another cluster")
	require.NoDirExists(t, filepath.Join(directory, "sequencer-1"))
}
