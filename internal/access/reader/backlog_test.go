package reader

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// backlogTest has a backlog of one processor, whose reads finish only when the test says so.
type backlogTest struct {
	*readBacklog
	runnableCount atomic.Int64
	startedCount  atomic.Int64
}

func newBacklogTest(runnableCount int64) *backlogTest {
	test := new(backlogTest)
	test.runnableCount.Store(runnableCount)
	test.readBacklog = &readBacklog{processorCount: 1, countRunnable: func() int { return int(test.runnableCount.Load()) }}
	return test
}

// offerReads returns the number of reads that have started so far.
func (b *backlogTest) offerReads(ctx context.Context, count int) int {
	for range count {
		go func() {
			b.startRead(ctx)
			b.startedCount.Add(1)
		}()
	}
	return b.countStartedAfter(0)
}

func (b *backlogTest) countStartedAfter(duration time.Duration) int {
	time.Sleep(duration)
	synctest.Wait()
	return int(b.startedCount.Load())
}

func TestReadsDoNotWaitInAProcessThatIsNotSaturated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 1000, newBacklogTest(maxRunnableCount).offerReads(t.Context(), 1000))
	})
}

func TestSaturatedProcessStartsOneReadForEachThatFinishes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := newBacklogTest(maxRunnableCount + 1)
		require.Equal(t, readWindow, backlog.offerReads(t.Context(), 5*readWindow))
		backlog.finishRead()
		require.Equal(t, readWindow+1, backlog.countStartedAfter(0))

		backlog.runnableCount.Store(0)
		require.Equal(t, 5*readWindow, backlog.countStartedAfter(4*saturationSampleInterval))
	})
}

func TestHungReadsDoNotBlockOthersInASaturatedProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := newBacklogTest(maxRunnableCount + 1)
		backlog.offerReads(t.Context(), readWindow+5)
		require.Equal(t, readWindow+2, backlog.countStartedAfter(2*maxStartInterval))
		require.Equal(t, readWindow+5, backlog.countStartedAfter(3*maxStartInterval))
	})
}

func TestWaitForAReadEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backlog := newBacklogTest(maxRunnableCount + 1)
		ctx, cancel := context.WithCancel(t.Context())
		backlog.offerReads(ctx, readWindow+5)
		cancel()
		require.Equal(t, readWindow+5, backlog.countStartedAfter(0))
		time.Sleep(saturationSampleInterval)
	})
}

func TestBacklogLosesNoReadUnderConcurrentCancellation(t *testing.T) {
	backlog := newBacklogTest(maxRunnableCount + 1)
	var readers sync.WaitGroup
	for index := range 100 {
		readers.Go(func() {
			for range 50 {
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*10*time.Microsecond)
				backlog.startRead(ctx)
				time.Sleep(50 * time.Microsecond)
				backlog.finishRead()
				cancel()
			}
		})
	}
	readers.Wait()
	require.Zero(t, backlog.runningCount.Load())
}

func TestRuntimeReportsRunnableGoroutines(t *testing.T) {
	require.GreaterOrEqual(t, countRunnableGoroutines(), 0) // an unknown metric panics
}
