package transport

import (
	"io"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// messageOverhead is charged for each queued message, on top of its payload.
	messageOverhead = 256
	// writeThreshold bounds the bytes that are encoded before they are written.
	writeThreshold = 256 << 10
	// maxPooledWriteBytes covers a page, which ends just after 1 MiB.
	maxPooledWriteBytes = 2 << 20
)

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// sendQueue is a bounded queue of messages to one connection. Messages are
// encoded by the writing goroutine, so a sender holds no lock while that runs.
type sendQueue struct {
	limit int
	// ready is notified when the first message is queued while there is no destination.
	ready   chan struct{}
	writers sync.WaitGroup

	mutex    sync.Mutex
	messages []protocol.Message
	size     int
	// releases are called once messages have been written or dropped.
	releases []func()
	// spare is the emptied slice of the last write.
	spare         []protocol.Message
	destination   io.Writer
	handleFailure func(error)
	// isWriting means that a goroutine runs runWriter, or that delayTimer will start one.
	isWriting  bool
	delayTimer *time.Timer
}

func newSendQueue(limit int) *sendQueue {
	return &sendQueue{limit: limit, ready: make(chan struct{}, 1)}
}

// push admits a message of any size while the queue is below its limit.
func (q *sendQueue) push(message protocol.Message, payloadSize int) bool {
	return q.pushDelayed(message, payloadSize, 0)
}

// pushDelayed is push for a message that may wait for others, for at most delay.
func (q *sendQueue) pushDelayed(message protocol.Message, payloadSize int, delay time.Duration) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.size >= q.limit {
		return false
	}
	q.messages = append(q.messages, message)
	q.size += payloadSize + messageOverhead
	switch {
	case q.destination == nil && len(q.messages) == 1:
		wakeup.Notify(q.ready)
	case q.destination == nil:
	case delay > 0 && q.size < writeThreshold:
		q.startWriterAfter(delay)
	default:
		q.startWriter()
	}
	return true
}

// writeReserved queues a message whose memory the caller bounds. It calls release once the message is written or dropped.
// Unless the queue has a writer, the caller becomes that, and so may block for as long as the connection lasts.
func (q *sendQueue) writeReserved(message protocol.Message, release func()) {
	q.mutex.Lock()
	isWriter := false
	if q.destination == nil {
		release()
	} else {
		q.messages, q.releases = append(q.messages, message), append(q.releases, release)
		isWriter = q.claimWriter()
	}
	if q.mutex.Unlock(); isWriter {
		q.runWriter()
	}
}

func callAll(functions []func()) {
	for _, function := range functions {
		function()
	}
}

// takeAll empties the queue.
func (q *sendQueue) takeAll() []protocol.Message {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	messages := q.messages
	q.messages, q.size = nil, 0
	return messages
}

// attach starts to write the queue to destination. A failed write ends that, and goes to handleFailure.
func (q *sendQueue) attach(destination io.Writer, handleFailure func(error)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.destination, q.handleFailure = destination, handleFailure
	select {
	case <-q.ready:
	default:
	}
	q.startWriter()
}

// detach ends the writing. The caller has closed the destination, so a write in progress returns.
func (q *sendQueue) detach() {
	q.mutex.Lock()
	releases := q.releases
	q.destination, q.releases = nil, nil
	if q.isWriting {
		q.startWriter() // ends a delay
	}
	q.mutex.Unlock()
	callAll(releases)
	q.writers.Wait()
}

// startWriter needs the mutex. A goroutine exists only while there is something to write: with thousands of
// connections, a parked one has a cold stack, and every garbage collection scans it (journal/save-path.md).
func (q *sendQueue) startWriter() {
	if q.claimWriter() {
		go q.runWriter()
	}
}

// startWriterAfter needs the mutex.
func (q *sendQueue) startWriterAfter(delay time.Duration) {
	if q.isWriting || !q.claimWriter() {
		return
	}
	if q.delayTimer == nil {
		q.delayTimer = time.AfterFunc(delay, q.runWriter)
	} else {
		q.delayTimer.Reset(delay)
	}
}

// claimWriter needs the mutex. It reports whether the caller must call runWriter.
func (q *sendQueue) claimWriter() bool {
	if q.isWriting {
		return q.delayTimer != nil && q.delayTimer.Stop()
	}
	q.isWriting = true
	q.writers.Add(1)
	return true
}

// runWriter writes until the queue is empty. Whatever is queued during one write goes into the next.
func (q *sendQueue) runWriter() {
	defer q.writers.Done()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.messages) > 0 && q.destination != nil {
		messages, releases, destination := q.messages, q.releases, q.destination
		q.messages, q.releases, q.size = q.spare, nil, 0
		q.mutex.Unlock()
		start := time.Now()
		err := writeMessages(destination, messages)
		load.Sends.ObserveSince(start)
		clear(messages)
		callAll(releases)
		q.mutex.Lock()
		if q.spare = messages[:0]; err != nil {
			q.destination = nil
			q.handleFailure(err)
		}
	}
	q.isWriting = false
}

func writeMessages(destination io.Writer, messages []protocol.Message) error {
	pooled := writeBufferPool.Get().(*[]byte)
	defer writeBufferPool.Put(pooled)
	buffer := (*pooled)[:0]
	for index, message := range messages {
		if large, isLarge := message.(*largeResponse); isLarge {
			if err := large.writeFrame(destination, buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
			continue
		}
		var largeBody []byte // a copy would double the memory that a slow reader holds
		if response, isResponse := message.(*protocol.CallResponse); isResponse && len(response.Body) > writeThreshold {
			buffer, largeBody = appendResponseStart(buffer, *response), response.Body
		} else {
			buffer = appendFrame(buffer, message)
		}
		if largeBody == nil && len(buffer) < writeThreshold && index < len(messages)-1 {
			continue
		}
		_, err := destination.Write(buffer)
		if err == nil && largeBody != nil {
			_, err = destination.Write(largeBody)
		}
		if err != nil {
			return err
		}
		if cap(buffer) <= maxPooledWriteBytes {
			*pooled = buffer
		}
		buffer = (*pooled)[:0]
	}
	return nil
}
