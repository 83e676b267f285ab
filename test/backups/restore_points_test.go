package backups

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

func TestBackupSurvivesAMistakenCollectionAndTheCluster(t *testing.T) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) { t.Parallel(); checkMistakenCollection(t, "file://"+t.TempDir()) })
	t.Run("s3", func(t *testing.T) { t.Parallel(); checkMistakenCollection(t, testcluster.StartS3(t).NewArchiveURL()) })
}

func checkMistakenCollection(t *testing.T, archiveURL string) {
	f := &fixture{t: t, Cluster: testcluster.Start(t, "--archive", archiveURL, "--sequencers", "1")}
	f.saveVersions(3)
	require.Equal(t, "3\n", f.Run("backup"))
	f.saveVersions(2)
	f.Run("gc", "--before", "5", "--force")
	require.Equal(t, "5\n", f.Run("backup", "--verify"))
	listing := f.Run("backup", "--list")
	require.Regexp(t, `(?s)^POSITION +TIME +KIND\n.*3 +\S+Z +backup\n5 +\S+Z +backup\n$`, listing)
	f.KillAll()
	require.NoError(t, os.RemoveAll(f.Directory))

	result := testcluster.Invoke(t, testcluster.Invocation{Arguments: []string{"backup", "--list", "--archive", archiveURL}})
	require.Equal(t, listing, result.Stdout, result.Stderr)
	require.Contains(t, runFailingDev(t, t.TempDir(), "--restore", archiveURL, "--restore-position", "4"),
		"no restore point at position 4; `cutlog backup --list")
	requireRestore(t, archiveURL, 3, "--restore-position", "3")
}

func TestPointsExpireAndTheirObjectsAreDeleted(t *testing.T) {
	t.Setenv("CUTLOG_CHECKPOINT_INTERVAL", "10ms")
	t.Setenv("CUTLOG_RESTORE_POINT_INTERVAL", "5ms")
	f := startFixture(t)
	f.saveVersions(2)
	f.Run("backup")
	first := f.listObjects("packs")
	f.saveVersions(1)
	testcluster.WaitUntil(t, func() error {
		for _, path := range first {
			if _, err := os.Stat(path); os.IsNotExist(err) {
				return nil
			}
		}
		return errors.New("nothing is deleted")
	})
	f.backUp("--verify")
	f.KillAll()
	requireRestore(t, f.archiveURL, 3)
}
