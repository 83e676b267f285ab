// Package stderr writes to standard error without waiting for its reader, which may have stalled.
// A server logs while it holds the mutex of its state machine.
package stderr

import (
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 1 << 20
	flushTimeout   = 2 * time.Second
)

// Output is the process's standard error.
var Output = NewWriter(os.Stderr)

// Writer passes each write to its target in the background, whole and in order.
// It drops writes while maxQueuedBytes are queued.
type Writer struct {
	target io.Writer

	mutex        sync.Mutex
	queue        [][]byte
	queuedBytes  int
	droppedCount int
	// drained is closed when the queue becomes empty. It is nil before the first write.
	drained chan struct{}
}

// NewWriter returns a Writer with an empty queue.
func NewWriter(target io.Writer) *Writer { return &Writer{target: target} }

// Write implements io.Writer. It neither blocks nor fails.
func (w *Writer) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.queuedBytes >= maxQueuedBytes {
		w.droppedCount++
		return len(data), nil
	}
	w.queue, w.queuedBytes = append(w.queue, slices.Clone(data)), w.queuedBytes+len(data)
	if len(w.queue) == 1 {
		w.drained = make(chan struct{})
		go w.drainQueue()
	}
	return len(data), nil
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		data, droppedCount := w.queue[0], w.droppedCount
		w.droppedCount = 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(w.target, nil)).Warn("log lines were dropped while standard error was blocked", "count", droppedCount)
		}
		_, _ = w.target.Write(data) // there is no other output for the error
		w.mutex.Lock()
		w.queue[0] = nil
		w.queue, w.queuedBytes = w.queue[1:], w.queuedBytes-len(data)
	}
	close(w.drained)
}

// Flush waits until the queue is empty, for at most flushTimeout. Call it before the process exits.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}
