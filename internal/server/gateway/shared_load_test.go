package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

const loadTimeout = time.Second + reader.QueryGrace

// newItemLoader returns a function whose loads each take the whole budget.
func newItemLoader(t *testing.T) func(key int, fetch fetchFunc) error {
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil)
	c := &call{service: &service{memory: newMemory(t.TempDir(), spoolBytes)}, request: request, timeout: loadTimeout - reader.QueryGrace}
	return func(key int, fetch fetchFunc) error {
		item, err := c.openSharedItem(key, 1, c.loads.large.capacity, fetch)
		if err == nil {
			item.Release()
		}
		return err
	}
}

func fetchInOutage(ctx context.Context) ([]byte, error) {
	for retry.Sleep(ctx, 20*time.Millisecond) {
		transport.ReportOutage(ctx)
	}
	return nil, ctx.Err()
}

func TestStalledLoadsDoNotAddUpTheirTimeouts(t *testing.T) {
	for _, keyCount := range []int{1, 6} {
		clocktest.Run(t, func(t *testing.T) {
			loadItem, startTime := newItemLoader(t), time.Now()
			var loads sync.WaitGroup
			for index := range 6 {
				loads.Go(func() {
					assert.Error(t, loadItem(index%keyCount, func(ctx context.Context) ([]byte, error) {
						<-ctx.Done()
						return nil, ctx.Err()
					}))
				})
			}
			loads.Wait()
			require.Equal(t, loadTimeout, time.Since(startTime))
		})
	}
}

func TestQueueThatAdvancesOutlastsTheTimeout(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		loadItem := newItemLoader(t)
		var loads sync.WaitGroup
		for index := range 20 {
			loads.Go(func() {
				assert.NoError(t, loadItem(index/2, func(ctx context.Context) ([]byte, error) {
					time.Sleep(2 * loadTimeout / 3)
					return []byte("x"), ctx.Err()
				}))
			})
		}
		loads.Wait()
	})
}

// The encoding of the largest change can outlast the timeout on a saturated machine.
func TestSlowEncodingFailsNoLoadThatWaitsForIt(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		loadItem := newItemLoader(t)
		var loads sync.WaitGroup
		for index := range 4 {
			loads.Go(func() {
				assert.NoError(t, loadItem(index/2, func(ctx context.Context) ([]byte, error) {
					return encodeLoadedLine(ctx, slowValue{}, 32<<20)
				}))
			})
		}
		loads.Wait()
	})
}

type slowValue struct{}

func (slowValue) MarshalJSON() ([]byte, error) {
	time.Sleep(3 * loadTimeout)
	return []byte("1"), nil
}

func TestLoadInAnOutageReleasesItsReservation(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		loadItem, startTime := newItemLoader(t), time.Now()
		var loads sync.WaitGroup
		defer loads.Wait()
		loads.Go(func() { assert.Error(t, loadItem(1, fetchInOutage)) })
		synctest.Wait()
		require.NoError(t, loadItem(2, func(context.Context) ([]byte, error) { return []byte("x"), nil }))
		require.Less(t, time.Since(startTime), loadTimeout/10)
	})
}

func TestAbandonedLoadServesItsRetryButYieldsToOthers(t *testing.T) {
	for nextKey, expectedDuration := range map[int]time.Duration{1: time.Minute, 2: time.Second + time.Minute} {
		clocktest.Run(t, func(t *testing.T) {
			s, startTime := &service{memory: newMemory(t.TempDir(), spoolBytes)}, time.Now()
			loadFile := func(key int, clientTimeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), clientTimeout)
				defer cancel()
				c := &call{service: s, request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil), timeout: time.Hour}
				item, err := c.openSharedFile(key, change.MaxFileBytes, func(ctx context.Context) ([]byte, error) {
					retry.Sleep(ctx, time.Minute)
					return []byte("x"), ctx.Err()
				})
				if err == nil {
					item.Release()
				}
				return err
			}
			require.Error(t, loadFile(1, time.Second))
			require.NoError(t, loadFile(nextKey, time.Hour))
			require.InDelta(t, expectedDuration, time.Since(startTime), float64(abandonedLoadInterval))
			time.Sleep(2 * abandonedItemRetention)
			require.Zero(t, s.spool.GetMemoryBytes())
		})
	}
}
