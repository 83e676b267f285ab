package gateway

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

const spoolBytes = 16 << 30

// A pause of the gateway also causes this timeout, and the body may be a retry of a change that exists.
func TestBodyTimeoutIsNotARefusal(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "/", iotest.ErrReader(os.ErrDeadlineExceeded))
	_, err := newMemory(t.TempDir(), spoolBytes).readBody(httptest.NewRecorder(), request, maxSaveBodyBytes, tieredBudget{}, 1)
	require.ErrorIs(t, err, apierror.Unavailable)
}

func readTestBody(t *testing.T, m *memory, data []byte, declaredSize int) (*requestBody, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	request := httptest.NewRequestWithContext(ctx, http.MethodPut, "/", iotest.HalfReader(bytes.NewReader(data)))
	request.ContentLength = int64(declaredSize)
	return m.readBody(httptest.NewRecorder(), request, maxSaveBodyBytes, m.saves, 2)
}

func TestBodiesOfEverySizeReturnTheirBudget(t *testing.T) {
	data := make([]byte, maxMediumBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	m := newMemory(t.TempDir(), spoolBytes)
	for _, size := range []int{0, chunkBytes / 2, chunkBytes - 1, chunkBytes, chunkBytes + 1, 1<<20 - 1, 1 << 20, len(data)} {
		for _, declaredSize := range []int{size, -1} {
			body, err := readTestBody(t, m, data[:size], declaredSize)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data[:size], body.data), size)
			body.release()
			body.release()
		}
	}
	require.Zero(t, m.spool.GetMemoryBytes())
	require.True(t, m.saves.medium.semaphore.TryAcquire(m.saves.medium.capacity))
	require.True(t, m.saves.large.semaphore.TryAcquire(m.saves.large.capacity))
}

func TestExhaustedBudgetDelaysOnlyItsOwnClass(t *testing.T) {
	m, data := newMemory(t.TempDir(), spoolBytes), make([]byte, maxMediumBytes)
	_, err := m.saves.reserve(t.Context(), 2*maxSaveBodyBytes)
	require.NoError(t, err)
	_, err = readTestBody(t, m, data, len(data))
	require.ErrorIs(t, err, apierror.Unavailable)
	_, err = readTestBody(t, m, data[:len(data)/2], len(data)/2)
	require.NoError(t, err)
	_, err = readTestBody(t, m, nil, maxSaveBodyBytes+1)
	require.ErrorIs(t, err, apierror.LimitExceeded)
}

// pacedReader returns zeros, one read in each interval.
type pacedReader struct{ interval time.Duration }

func (r pacedReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.interval)
	return len(buffer), nil
}

func uploadBody(t *testing.T, m *memory, size, declaredSize int64, interval time.Duration) error {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", io.LimitReader(pacedReader{interval}, size))
	request.ContentLength = declaredSize
	body, err := m.readBody(httptest.NewRecorder(), request, maxSaveBodyBytes, m.saves, 2)
	if err == nil {
		body.release()
	}
	return err
}

func TestUploadsThatExceedTheSpoolDoNotWaitForEachOther(t *testing.T) {
	// Without a disk, the spool holds 192 MiB. The overflow spool holds 400 MiB, of larger bodies and those of unknown size.
	for _, testCase := range []struct {
		size, declaredSize           int64
		uploadCount, minSuccessCount int32
	}{{80 << 20, 80 << 20, 4, 4}, {210 << 20, 210 << 20, 2, 2}, {80 << 20, -1, 4, 4}, {80 << 20, -1, 6, 1}} {
		clocktest.Run(t, func(t *testing.T) {
			m, startTime := newMemory(filepath.Join(t.TempDir(), "no-disk"), spoolBytes), time.Now()
			var uploads sync.WaitGroup
			var successCount atomic.Int32
			for range testCase.uploadCount {
				uploads.Go(func() {
					if err := uploadBody(t, m, testCase.size, testCase.declaredSize, time.Millisecond); err == nil {
						successCount.Add(1)
					} else {
						assert.ErrorIs(t, err, apierror.Unavailable)
						assert.ErrorContains(t, err, "disk")
					}
				})
			}
			uploads.Wait()
			require.ErrorContains(t, m.spool.NewBuffer().WaitForSpace(t.Context(), 300<<20), "disk")
			require.NoError(t, uploadBody(t, m, 1, maxSaveBodyBytes, 0), "the whole overflow spool is free again")
			require.Less(t, time.Since(startTime), memoryTimeout, "the clock is simulated")
			require.GreaterOrEqual(t, successCount.Load(), testCase.minSuccessCount, "%+v", testCase)
			require.Zero(t, m.spool.GetMemoryBytes())
			require.Zero(t, m.overflowSpool.GetMemoryBytes())
		})
	}
}

func TestStalledUploadDoesNotKeepTheSpaceThatItDeclared(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m, stalled := newMemory(filepath.Join(t.TempDir(), "no-disk"), spoolBytes), make(chan error, 1)
		go func() { stalled <- uploadBody(t, m, 1, 190<<20, time.Hour) }()
		synctest.Wait()
		require.NoError(t, uploadBody(t, m, 8<<20, 8<<20, 0))
		require.Empty(t, stalled)
		require.NoError(t, <-stalled)
	})
}

func TestStalledUploadsHoldOnlyTheBytesThatArrived(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		m, startTime := newMemory(filepath.Join(t.TempDir(), "no-disk"), spoolBytes), time.Now()
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 130 {
			uploads.Go(func() { assert.NoError(t, uploadBody(t, m, 1, 600_000, time.Hour)) })
		}
		synctest.Wait()
		require.NoError(t, uploadBody(t, m, 40_000, 40_000, 0))
		require.NoError(t, uploadBody(t, m, 600_000, 600_000, 0))
		require.Zero(t, time.Since(startTime), "the clock is simulated")
	})
}

func TestBodyThatExceedsTheSpoolNeedsNoDisk(t *testing.T) {
	const size = 193 << 20
	m := newMemory(filepath.Join(t.TempDir(), "no-disk"), spoolBytes)
	for _, declaredSize := range []int64{size, -1} {
		require.NoError(t, uploadBody(t, m, size, declaredSize, 0))
	}
	require.NoError(t, uploadBody(t, m, 1, maxSaveBodyBytes, 0), "the largest Content-Length is admitted")
}
