package transport

import (
	"bytes"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestSlowFramesHoldOnlyWhatHasArrived(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		const frameSize, capacity = 12 * clientChunkSize, 30 * clientChunkSize
		policy := framePolicy{budgets: newFrameBudgets(clientChunkSize)}
		policy.budgets.medium.freeBytes = capacity
		frame := bytes.Repeat([]byte("abc"), frameSize/3)
		transferFrame := func(writeInterval time.Duration) {
			sender, receiver := net.Pipe()
			defer receiver.Close()
			go func() {
				for part := range slices.Chunk(frame[1:], maxBufferSize) {
					time.Sleep(writeInterval)
					_, _ = sender.Write(part) // the receiver reports a failure
				}
			}()
			var reserved frameReservation
			defer reserved.release()
			received, err := reserved.receiveFrame(t.Context(), receiver, policy, frame[:1], frameSize)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(frame, received))
		}
		var slowTransfers sync.WaitGroup
		for range 6 { // together they exceed the capacity
			slowTransfers.Go(func() { transferFrame(time.Second) })
		}
		synctest.Wait()
		startTime := time.Now()
		transferFrame(0)
		assert.Zero(t, time.Since(startTime))
		slowTransfers.Wait()
		require.Equal(t, capacity, policy.budgets.medium.freeBytes)
	})
}
