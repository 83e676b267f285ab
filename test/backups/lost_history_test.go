package backups

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/archivetest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// The restored cluster's resolvers start from the collection's snapshot, so only the archive has the earlier history.
func TestAcceptedLossOfArchivedHistoryLeavesAGap(t *testing.T) {
	t.Parallel()
	source := startFixture(t)
	source.saveAndBackUp(3)
	source.Run("gc", "--before", "2", "--force")
	source.KillAll()
	f := &fixture{t: t, archiveDirectory: t.TempDir(), position: source.position}
	f.archiveURL = "file://" + f.archiveDirectory
	f.Cluster = testcluster.Restore(t, source.archiveURL, "--archive", f.archiveURL, "--sequencers", "1")
	f.WaitUntilHealthy()
	f.backUp()
	opened, err := bucket.Open(f.archiveURL)
	require.NoError(t, err)
	store := archive.Store{Bucket: opened}
	marker, err := store.FindNewestMarker(t.Context())
	require.NoError(t, err)
	entries := archivetest.ListEntries(t, store, marker)
	lost := entries[slices.IndexFunc(entries, func(entry checkpoint.Entry) bool { return entry.Kind == checkpoint.History })].File
	name := fmt.Sprintf("%020d-%016x-0", lost.Attempt, lost.Nonce)
	require.NoError(t, os.Remove(filepath.Join(f.archiveDirectory, "packs", name)))

	require.Contains(t, f.runFailingCommand("backup"), name)
	f.Run("cluster", "accept-data-loss", "archive")
	f.backUp()
	f.Run("backup", "--verify")
	f.KillAll()

	restored := &fixture{t: t, position: f.position}
	restored.Cluster = testcluster.Restore(t, f.archiveURL, "--archive", "file://"+t.TempDir(), "--sequencers", "1")
	restored.WaitUntilHealthy()
	require.Equal(t, "3", restored.Run("cat", "file"))
	restored.saveVersions(2)
	require.Equal(t, "2", restored.Run("cat", "file", "--at", "2"))
	require.Contains(t, restored.runFailingCommand("log", "--from", "2"), "content_lost: the history of positions 2 to 3 is lost")
	for _, before := range []string{"3", "4"} { // the first is in the gap
		restored.Run("gc", "--before", before, "--force")
		restored.backUp("--verify")
	}
	restored.Run("log", "--from", "4")
}
