package transport

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

type writeCounter struct{ atomic.Int64 }

func (c *writeCounter) Write(data []byte) (int, error) {
	c.Add(1)
	return len(data), nil
}

func TestHeldMessagesShareOneWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, writes := newSendQueue(1<<20), new(writeCounter)
		requireWriteCount := func(expected int64) {
			t.Helper()
			synctest.Wait()
			require.Equal(t, expected, writes.Load())
		}
		queue.attach(writes, func(err error) { t.Error(err) })
		for range 3 {
			requireWriteCount(0)
			queue.pushWithin(&protocol.CancelCall{}, 0, time.Second)
		}
		time.Sleep(time.Second)
		requireWriteCount(1)
		queue.pushWithin(&protocol.CancelCall{}, 0, time.Second)
		queue.push(&protocol.CancelCall{}, 0)
		requireWriteCount(2)
		require.Empty(t, queue.takeAll())
	})
}

func TestLateLinkBatchesABoundedNumberOfCalls(t *testing.T) {
	const callCount = 10_000
	for gap, expectedSize := range map[time.Duration]float64{time.Millisecond: maxPacedCallCount, 100 * time.Millisecond: 4, time.Second: 1} {
		var pacer callPacer
		batchTimes := map[time.Duration]bool{}
		for index := range callCount {
			now := time.Duration(index) * gap
			pacer.AddSample(now, time.Millisecond)
			for range 20 {
				pacer.AddSample(now, time.Second)
			}
			batchTimes[now+pacer.scheduleCall(now)] = true
		}
		require.InEpsilon(t, expectedSize, callCount/float64(len(batchTimes)), 0.05, gap)
	}
}

func TestOnlyOverlappingCallsArePaced(t *testing.T) {
	var tracker concurrencyTracker
	require.False(t, tracker.startCall())
	tracker.finishCall()
	require.False(t, tracker.startCall())
	require.True(t, tracker.startCall())
}
