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
	var isCopyRefused atomic.Bool
	isCopyRefused.Store(true)
	sourceKeys := listKeys(t, source.archiveURL, "packs/")
	targetURL := startRefusingS3(t, func(request *http.Request) bool {
		isCopy := func(key string) bool { return strings.HasSuffix(request.URL.Path, key) }
		return isCopyRefused.Load() && request.Method == http.MethodPut && slices.ContainsFunc(sourceKeys, isCopy)
	})
	f := &fixture{t: t, position: 3}
	f.Cluster = testcluster.Restore(t, source.archiveURL, "--archive", targetURL, "--restore-copy-timeout", "0s", "--sequencers", "1")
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
	requireRestore(t, targetURL, 4)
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
