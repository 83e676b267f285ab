package backups

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
	"github.com/civet-labs/cutlog/internal/testutil/testcluster"
)

// startRefusingS3 returns the URL of a service that denies the requests for which isRefused holds.
func startRefusingS3(t *testing.T, isRefused func(*http.Request) bool) string {
	return (&buckettest.S3{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
		if !isRefused(request) {
			return false
		}
		http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		return true
	}}).Start(t)
}

// restoreWithoutCopy restores source by reference. The new archive refuses the copied packs until isCopyRefused is cleared.
func restoreWithoutCopy(source *fixture) (_ *fixture, isCopyRefused *atomic.Bool) {
	t, isCopyRefused := source.t, new(atomic.Bool)
	isCopyRefused.Store(true)
	sourceKeys := listKeys(t, source.archiveURL, "packs/")
	f := &fixture{t: t, position: source.position}
	f.archiveURL = startRefusingS3(t, func(request *http.Request) bool {
		isCopy := func(key string) bool { return strings.HasSuffix(request.URL.Path, key) }
		return isCopyRefused.Load() && request.Method == http.MethodPut && slices.ContainsFunc(sourceKeys, isCopy)
	})
	f.Cluster = testcluster.Restore(t, source.archiveURL, "--archive", f.archiveURL, "--restore-copy-timeout", "0s", "--sequencers", "1")
	return f, isCopyRefused
}

func listKeys(t *testing.T, address, directory string) (keys []string) {
	objects, err := bucket.Open(address)
	require.NoError(t, err)
	for object, err := range objects.List(t.Context(), directory) {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	return keys
}

func TestRestoreByReferenceServesBeforeItsCopy(t *testing.T) {
	t.Parallel()
	source := startFixture(t)
	source.saveVersions(3)
	source.backUp()
	f, isCopyRefused := restoreWithoutCopy(source)
	f.saveVersions(1)
	f.WaitForProblem("the restore is incomplete, so nothing is trimmed")
	f.runFailingCommand("backup", "--timeout", "1s")

	source.saveVersions(1)
	require.NotZero(t, source.Invoke(testcluster.Invocation{
		Arguments: []string{"gc", "--before", "4", "--force", "--now", "--timeout", "1s"},
	}).ExitCode)
	source.WaitForProblem("a restore still copies position 3")
	for version := 1; version <= 4; version++ {
		require.Equal(t, fmt.Sprint(version), f.Run("cat", "file", "--at", fmt.Sprint(version)))
	}

	isCopyRefused.Store(false)
	require.Equal(t, "4\n", f.Run("backup", "--verify"))
	f.WaitUntilHealthy()
	source.Run("gc", "--before", "4", "--force", "--now")
	require.Empty(t, source.listObjects("pins"))
	source.KillAll()
	f.KillAll()
	require.NoError(t, os.RemoveAll(source.archiveDirectory))
	requireRestore(t, f.archiveURL, 4)
}

func TestRestoreCopiesFirstFromAReadOnlySource(t *testing.T) {
	t.Parallel()
	var isReadOnly, isGone atomic.Bool
	sourceURL := startRefusingS3(t, func(request *http.Request) bool {
		return isGone.Load() || isReadOnly.Load() && request.Method != http.MethodGet
	})
	source := &fixture{t: t, Cluster: testcluster.Start(t, "--archive", sourceURL, "--sequencers", "1")}
	source.saveVersions(2)
	source.Run("backup")
	source.KillAll()
	isReadOnly.Store(true)
	restored := testcluster.Restore(t, sourceURL, "--restore-copy-timeout", "0s", "--sequencers", "1")
	isGone.Store(true)
	require.Equal(t, "2\n", restored.Run("backup", "--verify"))
	require.Equal(t, "1", restored.Run("cat", "file", "--at", "1"))
}

func TestLostSourceOfARestoreCanBeGivenUp(t *testing.T) {
	t.Parallel()
	source := startFixture(t)
	source.saveAndBackUp(3)
	source.KillAll()
	f, isCopyRefused := restoreWithoutCopy(source)
	f.saveVersions(1)
	f.WaitForProblem("access is denied")
	f.runFailingCommand("cluster", "accept-data-loss", "archive") // the source is intact

	require.NoError(t, os.RemoveAll(source.archiveDirectory))
	isCopyRefused.Store(false)
	f.WaitForProblem("if the source is gone for good")
	f.Run("cluster", "accept-data-loss", "archive")
	f.WaitForStatus(func(status *cluster.Status) error { // whether the rebuild succeeds depends on what the nodes had downloaded
		if strings.Contains(fmt.Sprint(status.Problems), "the restore is incomplete") {
			return fmt.Errorf("problems are %q, expected the end of the restore", status.Problems)
		}
		return nil
	})
}
