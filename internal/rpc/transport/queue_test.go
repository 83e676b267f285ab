package transport

import (
	"io"
	"testing"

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
