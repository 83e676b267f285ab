package archive

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// The keys fill more than one page of a listing.
func TestOrphansUnderDeleteMarkersAreDeleted(t *testing.T) {
	const keyCount = 1010
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	mock := &buckettest.S3{IsVersioned: true}
	opened, err := bucket.Open(mock.Start(t))
	require.NoError(t, err)
	formatKey := func(attempt uint64, index int) string {
		return fmt.Sprintf("%s-%016x-0", formatNumberedKey(packDirectory, attempt), index)
	}
	for index := range keyCount {
		require.NoError(t, opened.Create(t.Context(), formatKey(1, index), []byte("secret")))
		mock.AddDeleteMarker(formatKey(1, index))
	}
	require.NoError(t, opened.Create(t.Context(), formatKey(2, 0), []byte("later")))
	require.NoError(t, Store{Bucket: opened}.DeleteOrphans(t.Context(), 1))
	for index := range keyCount {
		require.Zero(t, mock.CountVersions(formatKey(1, index)), index)
	}
	require.Equal(t, 1, mock.CountVersions(formatKey(2, 0)))
}

// A retry stores the object. The first request arrives after the deletion.
func TestLateUploadDoesNotRestoreADeletedObject(t *testing.T) {
	const secret = "a secret that is longer than any probe"
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	for _, isVersioned := range []bool{false, true} {
		var delayed atomic.Pointer[http.Request]
		mock := &buckettest.S3{IsVersioned: isVersioned, Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			isDelayed := request.ContentLength == int64(len(secret)) && delayed.CompareAndSwap(nil, request.Clone(t.Context()))
			if isDelayed {
				buckettest.WriteError(writer, http.StatusGatewayTimeout, "GatewayTimeout")
			}
			return isDelayed
		}}
		opened, err := bucket.Open(mock.Start(t))
		require.NoError(t, err)
		store := Store{Bucket: opened}
		file, err := store.WriteFile(t.Context(), 1, func(output io.Writer) error {
			_, err := io.WriteString(output, secret)
			return err
		})
		require.NoError(t, err)
		require.NoError(t, store.DeleteOrphans(t.Context(), 1))

		late := delayed.Load()
		late.Body = io.NopCloser(strings.NewReader(secret))
		mock.ServeHTTP(httptest.NewRecorder(), late)
		require.Zero(t, mock.CountVersions(getObjectKey(file.Pack, 0)))
	}
}
