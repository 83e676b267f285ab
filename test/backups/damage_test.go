package backups

import (
	"crypto/rand"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/testutil/failovertest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Every kind of file is lost once: rows, content, history, the sequencers' state and the manifest.
func TestBackupRebuildsEachDeletedObject(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveVersions(2)
	f.backUp()
	for index := range 5 {
		added := f.saveAndBackUp(1)
		sortBySize(t, added)
		require.NoError(t, os.Remove(added[index]))
		f.backUp()
	}
	f.WaitUntilHealthy()
	require.Contains(t, f.Run("backup", "--list"), "backup, damaged")
	f.KillAll()
	requireRestore(t, f.archiveURL, f.position)
}

func TestVerifyFindsAndRepairsCorruptObjects(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	fillWithZeros(t, append(f.saveAndBackUp(3), f.listObjects("markers")...))
	f.backUp("--verify")
	f.KillAll()
	requireRestore(t, f.archiveURL, 3)
}

// A corrupt manifest hides the files that it names. The rebuild then continues a checkpoint that the first pass has not read.
func TestVerifyReadsTheCheckpointThatARebuildContinues(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	tables := selectTables(t, f.saveAndBackUp(2))
	fillWithZeros(t, append(tables, f.saveAndBackUp(1)...))
	f.backUp("--verify")
	f.KillAll()
	requireRestore(t, f.archiveURL, 3)
}

func fillWithZeros(t *testing.T, paths []string) {
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
		}
	}
}

func TestEmptiedArchiveIsRebuiltOnlyByACommand(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveVersions(3)
	f.backUp()
	require.NoError(t, os.Rename(f.archiveDirectory, filepath.Join(t.TempDir(), "lost")))
	f.saveVersions(1)
	f.runFailingCommand("backup", "--timeout", "1s")
	f.WaitForProblem("`cutlog backup --rebuild`")
	require.NoDirExists(t, f.archiveDirectory)
	f.backUp("--rebuild")
	f.WaitUntilHealthy()
	f.KillAll()
	requireRestore(t, f.archiveURL, 4)
}

func TestBackupFailsUntilAnObjectWithoutACopyIsPutBack(t *testing.T) {
	t.Parallel()
	f, lost, data := loseOnlyCopy(t)

	require.Regexp(t, filepath.Base(lost)+".*no node has a copy", f.runFailingCommand("backup"))
	require.Regexp(t, filepath.Base(lost)+".*put the object back", f.runFailingCommand("status"))
	_, metrics, err := failovertest.SendRequest(t, http.MethodGet, "http://"+f.ListNodes(cluster.Sequencer)[0].Address+"/metrics", "")
	require.NoError(t, err)
	require.Contains(t, metrics, "\ncutlog_sequencer_archive_damaged 1")

	require.NoError(t, os.WriteFile(lost, data, 0o600))
	f.saveVersions(1)
	f.backUp()
	f.WaitUntilHealthy()
}

// The stopped log server may have the record, so the rebuild must fail, and give nothing up.
func TestRebuildFailsWhileALogServerIsDown(t *testing.T) {
	t.Parallel()
	f, lost, data := loseOnlyCopy(t)
	f.GetNode("logserver-1").Kill()
	require.Contains(t, f.runFailingCommand("backup", "--timeout", "2m"), "`cutlog cluster accept-data-loss archive`")

	require.NoError(t, os.WriteFile(lost, data, 0o600))
	f.backUp()
	require.NotEmpty(t, f.Run("cat", "lost"))
}

// The indexers start from the checkpoint, so they have no row that the rebuild needs.
func TestRebuildReplaysTheRowsThatNoIndexerHas(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.saveAndBackUp(2)
	added := f.saveAndBackUp(3)
	f.emptySlots(func() {})
	f.WaitUntilHealthy()
	for _, path := range selectTables(t, added) {
		require.NoError(t, os.Remove(path))
	}
	f.backUp()
	f.KillAll()
	requireRestore(t, f.archiveURL, 5)
}

func TestAcceptedLossOfAnObjectLeavesAnIntactCheckpoint(t *testing.T) {
	t.Parallel()
	f, _, _ := loseOnlyCopy(t)
	require.Contains(t, f.runFailingCommand("backup"), "`cutlog cluster accept-data-loss archive`")
	f.Run("cluster", "accept-data-loss", "archive")
	f.backUp("--verify")
	require.Contains(t, f.runFailingCommand("cat", "lost"), "content_lost")
	require.Equal(t, "2", f.Run("cat", "file", "--at", "2"))
	f.Run("gc", "--before", "3", "--force")
}

// A redaction leaves no earlier checkpoint with the secret, so this rebuild begins at position 0.
func TestRebuildAfterARedactionRestoresNoSecret(t *testing.T) {
	t.Parallel()
	f, secret := startFixture(t), rand.Text()
	require.Zero(t, f.Invoke(testcluster.Invocation{Arguments: []string{"put", "secret"}, Stdin: secret}).ExitCode)
	require.Zero(t, f.Invoke(testcluster.Invocation{Arguments: []string{"put", "secret", "--force"}, Stdin: "clean"}).ExitCode)
	f.position += 2
	f.saveAndBackUp(2)
	f.Run("redact", "secret", "--from", "1", "--to", "1", "--force")
	for _, path := range selectTables(t, f.listObjects("packs")) {
		if data, err := os.ReadFile(path); err == nil && !strings.Contains(string(data), "clean") {
			require.NoError(t, os.Remove(path))
		}
	}
	f.backUp("--verify")
	f.WaitUntilHealthy()
	for _, path := range f.listObjects("packs") {
		data, _ := os.ReadFile(path) // the sweeper may have deleted it
		require.NotContains(t, string(data), secret)
	}
	f.KillAll()
	restored := testcluster.Restore(t, f.archiveURL, "--archive", "file://"+t.TempDir(), "--sequencers", "1")
	require.Equal(t, "3", restored.Run("cat", "file", "--at", "3"))
	require.Contains(t, restored.Invoke(testcluster.Invocation{Arguments: []string{"cat", "secret", "--at", "1"}}).Stderr, "redacted")
}

// loseOnlyCopy deletes the object with the content of the path "lost", which precedes two versions of "file".
// The cluster is a restored one, so its log servers have no record.
func loseOnlyCopy(t *testing.T) (f *fixture, path string, data []byte) {
	source, content := startFixture(t), rand.Text()
	require.Zero(t, source.Invoke(testcluster.Invocation{Arguments: []string{"put", "lost"}, Stdin: content}).ExitCode)
	source.position++
	source.backUp()
	source.saveAndBackUp(2)
	source.KillAll()
	f = &fixture{t: t, archiveDirectory: t.TempDir(), position: source.position}
	f.archiveURL = "file://" + f.archiveDirectory
	f.Cluster = testcluster.Restore(t, source.archiveURL, "--archive", f.archiveURL, "--sequencers", "1")
	f.WaitUntilHealthy()
	f.backUp()
	f.emptySlots(func() {
		for _, candidate := range f.listObjects("packs") {
			if stored, err := os.ReadFile(candidate); err == nil && strings.Contains(string(stored), content) {
				path, data = candidate, stored
			}
		}
		require.NoError(t, os.Remove(path))
	})
	return f, path, data
}

// emptySlots restarts the indexers without their tables, and calls whileStopped in between.
func (f *fixture) emptySlots(whileStopped func()) {
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Kill()
		require.NoError(f.t, os.RemoveAll(filepath.Join(indexer.DataDirectory, "slots")))
	}
	whileStopped()
	for _, indexer := range f.ListNodes(cluster.Indexer) {
		indexer.Start()
	}
}

// selectTables returns those of paths that have rows or content.
func selectTables(t *testing.T, paths []string) []string {
	const tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	tables := slices.DeleteFunc(paths, func(path string) bool {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return !strings.HasSuffix(string(data), tableMagic)
	})
	require.NotEmpty(t, tables)
	return tables
}

func sortBySize(t *testing.T, paths []string) {
	getSize := func(path string) int {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return int(info.Size())
	}
	slices.SortFunc(paths, func(a, b string) int { return getSize(a) - getSize(b) })
}
