package backups

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/testutil/archivetest"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// Clients repeat a read that is unavailable until their timeout, although only an operator can bring the object back.
func TestKnownIssueReadOfALostObjectWaitsForItsTimeout(t *testing.T) {
	t.Parallel()
	f, _, _ := loseOnlyCopy(t)
	output := f.runFailingCommand("cat", "lost", "--timeout", "5s")
	knownissue.ExpectFailure(t, !strings.Contains(output, "unavailable"), "the read fails with a code that clients do not retry", output)
}

// The restored cluster's resolvers start from the collection's snapshot, so only the archive has the earlier history.
func TestKnownIssueLossOfArchivedHistoryCannotBeAccepted(t *testing.T) {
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
	result := f.Invoke(testcluster.Invocation{Arguments: []string{"backup"}})
	knownissue.ExpectFailure(t, result.ExitCode == 0, "an intact checkpoint follows the accepted loss", result)
}
