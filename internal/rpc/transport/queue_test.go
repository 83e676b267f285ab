package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestSendQueueIsBounded(t *testing.T) {
	queue := newSendQueue(10 * messageOverhead)
	for range 10 {
		require.True(t, queue.push(&protocol.QueryHead{}, 0))
	}
	require.False(t, queue.push(&protocol.QueryHead{}, 0))
	require.Len(t, queue.takeAll(), 10)
	require.True(t, queue.push(&protocol.QueryHead{}, 1<<30), "a message above the limit must still be sendable")
}

func TestSendQueueWritesInOrderAndKeepsMessagesAfterAFailure(t *testing.T) {
	queue, failures := newSendQueue(1<<20), make(chan error, 1)
	source, destination := io.Pipe()
	var expected []byte
	for sequence := range uint64(100) {
		if sequence == 10 {
			queue.attach(destination, func(err error) { failures <- err })
		}
		message := &protocol.AnnounceDurable{Agent: "a", Sequence: sequence}
		require.True(t, queue.push(message, 0))
		expected = appendFrame(expected, message)
	}
	written := make([]byte, len(expected))
	_, err := io.ReadFull(source, written)
	require.NoError(t, err)
	require.Equal(t, expected, written)
	require.Empty(t, queue.ready)

	source.Close()
	queue.push(&protocol.QueryHead{}, 0)
	require.ErrorIs(t, <-failures, io.ErrClosedPipe)
	queue.detach()
	queue.push(&protocol.QueryHead{}, 0)
	require.Len(t, queue.ready, 1, "the link must dial again")
	require.Len(t, queue.takeAll(), 1)
}

type writeRecorder chan []byte

func (r writeRecorder) Write(data []byte) (int, error) {
	r <- append([]byte(nil), data...)
	return len(data), nil
}

func TestDelayedMessagesShareOneWrite(t *testing.T) {
	message := &protocol.QueryHead{}
	frame := appendFrame(nil, message)
	for name, test := range map[string]struct {
		pushSecond    func(*sendQueue)
		expectedDelay time.Duration
	}{
		"delayed":   {func(q *sendQueue) { q.pushDelayed(message, 0, time.Hour) }, time.Second},
		"large":     {func(q *sendQueue) { q.pushDelayed(message, writeThreshold, time.Hour) }, 0},
		"undelayed": {func(q *sendQueue) { q.push(message, 0) }, 0},
		"response":  {func(q *sendQueue) { q.writeReserved(message, func() {}) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				queue, writes := newSendQueue(1<<20), make(writeRecorder, 2)
				queue.attach(writes, nil)
				for range 2 {
					synctest.Wait()
					start := time.Now()
					queue.pushDelayed(message, 0, time.Second)
					synctest.Wait()
					test.pushSecond(queue)
					require.Equal(t, append(frame, frame...), <-writes)
					require.Equal(t, test.expectedDelay, time.Since(start))
				}
				synctest.Wait()
				start := time.Now()
				queue.pushDelayed(message, 0, time.Second)
				queue.detach()
				require.Zero(t, time.Since(start))
				require.Empty(t, writes)
			})
		})
	}
}
