package transport

import (
	"context"
	"io"
	"sync"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/wakeup"
)

const (
	// messageOverhead is charged for each queued message, on top of its payload.
	messageOverhead = 256
	// writeThreshold bounds the bytes that are encoded before they are written.
	writeThreshold = 256 << 10
)

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// sendQueue is a bounded queue of messages to one connection. Messages are
// encoded by the writing goroutine, so a sender holds no lock while that runs.
type sendQueue struct {
	limit int
	ready chan struct{}

	mutex    sync.Mutex
	messages []protocol.Message
	size     int
}

func newSendQueue(limit int) *sendQueue {
	return &sendQueue{limit: limit, ready: make(chan struct{}, 1)}
}

// push admits a message of any size while the queue is below its limit.
func (q *sendQueue) push(message protocol.Message, payloadSize int) bool {
	q.mutex.Lock()
	if q.size >= q.limit {
		q.mutex.Unlock()
		return false
	}
	wasEmpty := len(q.messages) == 0
	q.messages = append(q.messages, message)
	q.size += payloadSize + messageOverhead
	q.mutex.Unlock()
	if wasEmpty {
		wakeup.Notify(q.ready)
	}
	return true
}

// takeAll empties the queue, which continues in the capacity of spare.
func (q *sendQueue) takeAll(spare []protocol.Message) []protocol.Message {
	clear(spare)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	messages := q.messages
	q.messages, q.size = spare[:0], 0
	return messages
}

// drain writes messages until a write fails or ctx ends. Whatever is queued
// during one write goes into the next.
func (q *sendQueue) drain(ctx context.Context, destination io.Writer) error {
	defer context.AfterFunc(ctx, func() { wakeup.Notify(q.ready) })()
	var messages []protocol.Message
	for ctx.Err() == nil {
		if messages = q.takeAll(messages); len(messages) == 0 {
			<-q.ready
		} else if err := writeMessages(destination, messages); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func writeMessages(destination io.Writer, messages []protocol.Message) error {
	pooled := writeBufferPool.Get().(*[]byte)
	defer writeBufferPool.Put(pooled)
	buffer := (*pooled)[:0]
	for index, message := range messages {
		buffer = appendFrame(buffer, message)
		if len(buffer) < writeThreshold && index < len(messages)-1 {
			continue
		}
		if _, err := destination.Write(buffer); err != nil {
			return err
		}
		if cap(buffer) <= 4*writeThreshold {
			*pooled = buffer
		}
		buffer = (*pooled)[:0]
	}
	return nil
}
