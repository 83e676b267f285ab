package bucket_test

import (
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

func TestS3ReplacesAPlaceholderAfterALostResponse(t *testing.T) {
	t.Parallel()
	for header, body := range map[string]string{"If-None-Match": "pending", "If-Match": objectData} {
		mock := &buckettest.S3{HasOpaqueETags: true}
		var isLost atomic.Bool
		mock.Intercept = func(writer http.ResponseWriter, request *http.Request) bool {
			if request.Header.Get(header) == "" || !strings.HasSuffix(request.URL.Path, "a/1") || isLost.Swap(true) {
				return false
			}
			request.Body = io.NopCloser(strings.NewReader(body))
			mock.ServeHTTP(httptest.NewRecorder(), request)
			buckettest.WriteError(writer, http.StatusConflict, "ConditionalRequestConflict")
			return true
		}
		f, ctx := faultyS3{S3: openBucket(t, mock.Start(t)).(*bucket.S3)}, bucket.WithPlaceholder(t.Context())
		require.NoError(t, f.Create(ctx, "a/1", []byte(objectData)))
		require.True(t, isLost.Load())
		require.ErrorIs(t, f.Create(ctx, "a/1", []byte("other")), fs.ErrExist)
		f.requireObject(t)
	}
}

func TestS3WorksWithoutIfMatch(t *testing.T) {
	t.Parallel()
	codes := map[int]string{http.StatusNotImplemented: "NotImplemented", http.StatusPreconditionFailed: "PreconditionFailed"}
	for status, code := range codes {
		var refusalCount atomic.Int32
		mock := &buckettest.S3{Intercept: func(writer http.ResponseWriter, request *http.Request) bool {
			isRefused := request.Header.Get("If-Match") != ""
			if isRefused {
				refusalCount.Add(1)
				buckettest.WriteError(writer, status, code)
			}
			return isRefused
		}}
		f, ctx := faultyS3{S3: openBucket(t, mock.Start(t)).(*bucket.S3)}, bucket.WithPlaceholder(t.Context())
		require.NoError(t, f.Create(ctx, "a/1", []byte(objectData)))
		require.NoError(t, f.Create(ctx, "a/2", []byte(objectData)))
		require.ErrorIs(t, f.Create(ctx, "a/1", []byte("other")), fs.ErrExist)
		require.EqualValues(t, 1, refusalCount.Load())
		f.requireObject(t)
	}
}
