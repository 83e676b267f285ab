package bucket_test

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

const objectData = "0123456789"

// faultyS3 has the object "a/1". A fault may replace the responses to later requests.
type faultyS3 struct {
	*bucket.S3
	mock *buckettest.S3
	// remainingCount requests get the fault.
	remainingCount atomic.Int64
}

func startFaultyS3(t *testing.T, mock *buckettest.S3, faultCount int64, fault http.HandlerFunc) *faultyS3 {
	f := &faultyS3{mock: mock}
	mock.Intercept = func(writer http.ResponseWriter, request *http.Request) bool {
		isFaulty := f.remainingCount.Add(-1) >= 0
		if isFaulty {
			fault(writer, request)
		}
		return isFaulty
	}
	f.S3 = openBucket(t, mock.Start(t)).(*bucket.S3)
	require.NoError(t, f.Create(t.Context(), "a/1", []byte(objectData)))
	f.remainingCount.Store(faultCount)
	return f
}

func (f *faultyS3) requireObject(t *testing.T) {
	t.Helper()
	buffer := make([]byte, len(objectData)-1)
	require.NoError(t, f.ReadAt(t.Context(), "a/1", buffer, 1))
	require.Equal(t, objectData[1:], string(buffer))
}

func makeResponder(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func formatError(code string) string { return "<Error><Code>" + code + "</Code></Error>" }

// sendFirstByte starts the response to a read of objectData, or to another request.
func sendFirstByte(writer http.ResponseWriter, request *http.Request) {
	var first, last int
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err != nil {
		writer.Header().Set("Content-Length", "100")
		_, _ = io.WriteString(writer, "<")
	} else {
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(objectData)))
		writer.Header().Set("Content-Length", fmt.Sprint(last-first+1))
		makeResponder(http.StatusPartialContent, objectData[first:min(first+1, last)])(writer, request)
	}
	writer.(http.Flusher).Flush()
}

func TestS3RefusesAServiceWithoutConditionalWrites(t *testing.T) {
	t.Parallel()
	for name, mock := range map[string]*buckettest.S3{
		"ignored": {IgnoresConditions: true},
		"not implemented": {Intercept: func(writer http.ResponseWriter, _ *http.Request) bool {
			buckettest.WriteError(writer, http.StatusNotImplemented, "NotImplemented")
			return true
		}},
	} {
		b := openBucket(t, mock.Start(t))
		for range 2 {
			require.ErrorContains(t, b.Create(t.Context(), "a/1", []byte("x")), "does not support conditional writes", name)
		}
		require.Zero(t, mock.CountVersions("a/1"), name)
	}
}

func TestS3TakesNoForeignResponseForAResult(t *testing.T) {
	t.Parallel()
	for name, respond := range map[string]http.HandlerFunc{
		"page":           makeResponder(http.StatusOK, "<html><body>Sign in</body></html>"),
		"empty body":     makeResponder(http.StatusOK, ""),
		"error in a 200": makeResponder(http.StatusOK, formatError("InternalError")),
		"unclosed XML":   makeResponder(http.StatusOK, "<ListBucketResult><IsTruncated>false</IsTruncated>"),
		"proxy's 404":    makeResponder(http.StatusNotFound, "<html><body>Not Found</body></html>"),
		"empty 404":      makeResponder(http.StatusNotFound, ""),
		"truncated body": sendFirstByte,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaultyS3(t, new(buckettest.S3), 1<<30, respond)
			f.Timeout = 200 * time.Millisecond
			for index, err := range runEachOperation(t.Context(), f) {
				require.Error(t, err, "operation %d", index)
				require.NotErrorIs(t, err, fs.ErrNotExist, "operation %d", index)
				require.NotErrorIs(t, err, io.ErrUnexpectedEOF, "operation %d", index)
				require.NotContains(t, err.Error(), "does not exist", "operation %d", index)
			}
		})
	}
}

func TestS3RetriesTransientFailures(t *testing.T) {
	t.Parallel()
	for name, respond := range map[string]http.HandlerFunc{
		"conflict":       makeResponder(http.StatusConflict, formatError("ConditionalRequestConflict")),
		"throttling":     makeResponder(http.StatusServiceUnavailable, formatError("SlowDown")),
		"error in a 200": makeResponder(http.StatusOK, formatError("InternalError")),
		"truncated body": sendFirstByte,
		"reset":          func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaultyS3(t, new(buckettest.S3), 0, respond)
			for _, run := range []func(){
				func() { f.requireObject(t) },
				func() { requireListing(t, f, "a/", bucket.Object{Key: "a/1", Size: int64(len(objectData))}) },
				func() { require.NoError(t, f.Create(t.Context(), "a/2", []byte("x"))) },
				func() { require.NoError(t, f.Delete(t.Context(), "a/1")) },
			} {
				f.remainingCount.Store(5)
				run()
			}
			requireListing(t, f, "a/", bucket.Object{Key: "a/2", Size: 1})
		})
	}
}

func TestS3RepeatsAStalledRead(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]http.HandlerFunc{"header": func(http.ResponseWriter, *http.Request) {}, "body": sendFirstByte} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaultyS3(t, new(buckettest.S3), 1, func(writer http.ResponseWriter, request *http.Request) {
				start(writer, request)
				<-request.Context().Done()
			})
			f.requireObject(t)
			f.remainingCount.Store(1)
			requireListing(t, f, "a/", bucket.Object{Key: "a/1", Size: int64(len(objectData))})
		})
	}
}

func TestS3RepeatsAStalledUpload(t *testing.T) {
	t.Parallel()
	// stored is the object that exists when the second try arrives.
	for name, test := range map[string]struct {
		stored   string
		expected error
	}{
		"lost request": {"", nil}, "lost response": {"data", nil},
		"other object": {"else", fs.ErrExist}, "shorter object": {"dat", fs.ErrExist}, "longer object": {"data+", fs.ErrExist},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFaultyS3(t, new(buckettest.S3), 0, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
			if test.stored != "" {
				require.NoError(t, f.Create(t.Context(), "a/2", []byte(test.stored)))
			}
			f.remainingCount.Store(1)
			require.ErrorIs(t, f.Create(t.Context(), "a/2", []byte("data")), test.expected)
			requireListing(t, f, "a/2", bucket.Object{Key: "a/2", Size: int64(len(cmp.Or(test.stored, "data")))})
			require.ErrorIs(t, f.Create(t.Context(), "a/2", []byte("data")), fs.ErrExist)
		})
	}
}

func TestS3ReportsTheErrorOfOneKeyInADeletion(t *testing.T) {
	t.Parallel()
	for _, code := range []string{"InvalidArgument", "NoSuchVersion", "AccessDenied"} {
		mock := &buckettest.S3{SelectDeletionError: func(key string) string { return map[string]string{"prefix/a/1": code}[key] }}
		f := startFaultyS3(t, mock, 0, nil)
		f.Timeout = time.Second
		require.Error(t, f.Delete(t.Context(), "a/0", "a/1", "a/2"), code)
	}
}

func TestS3DeletesEveryVersion(t *testing.T) {
	t.Parallel()
	var isLocked atomic.Bool
	selectError := func(string) string { return map[bool]string{true: "AccessDenied"}[isLocked.Load()] }
	f := startFaultyS3(t, &buckettest.S3{IsVersioned: true, SelectDeletionError: selectError}, 0, nil)
	require.NoError(t, f.Create(t.Context(), "a/10", []byte("x")))
	require.NoError(t, f.Delete(t.Context(), "a/1"))
	require.Zero(t, f.mock.CountVersions("a/1"))
	isLocked.Store(true)
	require.ErrorContains(t, f.Delete(t.Context(), "a/10"), "AccessDenied")
	requireListing(t, f, "a/", bucket.Object{Key: "a/10", Size: 1}) // so the deletion is repeated
}

func TestS3ReadsAnUploadBackOnlyIfNothingElseConfirmsIt(t *testing.T) {
	t.Parallel()
	for _, ignoresDigests := range []bool{false, true} {
		mock := &buckettest.S3{HasOpaqueETags: true, IgnoresDigests: ignoresDigests}
		mock.Intercept = func(writer http.ResponseWriter, request *http.Request) bool {
			isRead := request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/a/1")
			if isRead {
				http.ServeContent(writer, request, "", time.Now(), strings.NewReader("stored"))
			}
			return isRead
		}
		if err := openBucket(t, mock.Start(t)).Create(t.Context(), "a/1", []byte("posted")); ignoresDigests {
			require.ErrorContains(t, err, "other bytes than were sent")
		} else {
			require.NoError(t, err)
		}
	}
}

func TestS3NamesTheFailureOfEachSourceOfCredentials(t *testing.T) {
	roleServer := httptest.NewServer(makeResponder(http.StatusTeapot, ""))
	defer roleServer.Close()
	path := bucket.SetCredentialSources(t, roleServer.URL)
	b := openBucket(t, new(buckettest.S3).Start(t))
	requireFailure := func(expected string) {
		for _, err := range runEachOperation(t.Context(), b) {
			require.Regexp(t, expected, fmt.Sprint(err))
			require.NotErrorIs(t, err, fs.ErrNotExist)
		}
	}
	requireFailure("no credentials.*AWS_ACCESS_KEY_ID.*no such file.*418")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = id\n"), 0o600))
	requireFailure("partial static credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id = id\naws_secret_access_key = secret\n"), 0o600))
	require.NoError(t, b.Create(t.Context(), "a/1", []byte("x")))
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	b = openBucket(t, new(buckettest.S3).Start(t))
	requireFailure("only one of AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
}

// The race detector sees a refused try that still reads data.
func TestS3UploadReadsNoDataAfterAnEarlyResponse(t *testing.T) {
	t.Parallel()
	b := openMockS3(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(writer).EnableFullDuplex() // HTTP/1 supports it
		writer.WriteHeader(http.StatusPreconditionFailed)
		writer.(http.Flusher).Flush()
		_, _ = io.Copy(io.Discard, request.Body)
	})
	data, zeros := make([]byte, 8<<20), make([]byte, 8<<20)
	for range 10 {
		require.Error(t, b.Create(t.Context(), "a/1", data))
		copy(data, zeros)
	}
}
