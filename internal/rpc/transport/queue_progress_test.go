package transport

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestWaitersOfAQueueReportProgressTogether(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		var queue QueueProgress
		var mutex sync.Mutex
		for range 2 { // the timer ends between the rounds
			reportCounts, startTime := map[time.Duration]int{}, time.Now()
			ctx := WithProgressHandler(t.Context(), func() {
				mutex.Lock()
				defer mutex.Unlock()
				reportCounts[time.Since(startTime)]++
			})
			var stops []func()
			for range 3 {
				stops = append(stops, queue.ForwardProgress(ctx))
				time.Sleep(time.Millisecond)
			}
			for _, stop := range stops {
				queue.RecordProgress()
				time.Sleep(2 * handlerProgressInterval)
				stop()
			}
			queue.RecordProgress()
			time.Sleep(2 * handlerProgressInterval)
			mutex.Lock()
			const interval = handlerProgressInterval
			require.Equal(t, map[time.Duration]int{interval: 3, 3 * interval: 2, 5 * interval: 1}, reportCounts)
			mutex.Unlock()
		}
	})
}
