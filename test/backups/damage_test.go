package backups

import (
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
	const tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
	f := startFixture(t)
	tables := slices.DeleteFunc(f.saveAndBackUp(2), func(path string) bool {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return !strings.HasSuffix(string(data), tableMagic)
	})
	require.NotEmpty(t, tables)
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
	source := startFixture(t)
	source.saveVersions(3)
	source.backUp()
	source.KillAll()
	// The nodes of a restored cluster have only what they read from its archive.
	f := &fixture{t: t, archiveDirectory: t.TempDir(), position: 3}
	f.archiveURL = "file://" + f.archiveDirectory
	f.Cluster = testcluster.Restore(t, source.archiveURL, "--archive", f.archiveURL, "--sequencers", "1")
	paths, saved := f.listObjects("packs"), t.TempDir()
	sortBySize(t, paths)
	lost := paths[len(paths)-1]
	f.WaitUntilHealthy()
	f.backUp()
	require.NoError(t, os.Rename(lost, filepath.Join(saved, "object")))

	require.Regexp(t, filepath.Base(lost)+".*no node has a copy", f.runFailingCommand("backup"))
	require.Regexp(t, filepath.Base(lost)+".*put the object back", f.runFailingCommand("status"))
	_, metrics, err := failovertest.SendRequest(t, http.MethodGet, "http://"+f.ListNodes(cluster.Sequencer)[0].Address+"/metrics", "")
	require.NoError(t, err)
	require.Contains(t, metrics, "\ncutlog_sequencer_archive_damaged 1")

	require.NoError(t, os.Rename(filepath.Join(saved, "object"), lost))
	f.saveVersions(1)
	f.backUp()
	f.WaitUntilHealthy()
}

func sortBySize(t *testing.T, paths []string) {
	getSize := func(path string) int {
		info, err := os.Stat(path)
		require.NoError(t, err)
		return int(info.Size())
	}
	slices.SortFunc(paths, func(a, b string) int { return getSize(a) - getSize(b) })
}
