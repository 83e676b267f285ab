package wakeup

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestWatermarkWakesExactlyTheWaitersThatItReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 300
		var mark Watermark
		var reachedCount, cancelledCount atomic.Uint64
		cancellable, cancel := context.WithCancel(t.Context())
		for _, index := range rand.Perm(2 * count) {
			go func() {
				if mark.Wait([]context.Context{t.Context(), cancellable}[index%2], uint64(index/2+1)) == nil {
					reachedCount.Add(1)
				} else {
					cancelledCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		cancel()
		for value := range uint64(count + 1) {
			synctest.Wait()
			mark.Advance(value)
			synctest.Wait()
			require.Equal(t, []uint64{value, count}, []uint64{reachedCount.Load(), cancelledCount.Load()})
		}
		require.Empty(t, mark.waiters)
	})
}
