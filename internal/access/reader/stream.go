package reader

import (
	"context"
	"iter"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/change"
)

const (
	// A batch ends at maxBatchFiles or maxBatchBytes, but always admits one file.
	maxBatchFiles = 512
	maxBatchBytes = 1 << 20
	// maxQueuedBatches bounds the read-ahead of one stream.
	maxQueuedBatches = 16
	// sharedReadAheadBytes bounds the content that all streams of a process read
	// ahead, beyond the one batch to which each stream is entitled.
	sharedReadAheadBytes = 256 << 20
)

// Nobody waits for readAheadBudget, so a stalled consumer that holds part of it
// reduces the parallelism of other streams but never blocks them.
var readAheadBudget = semaphore.NewWeighted(sharedReadAheadBytes)

// batch is a run of files that one goroutine fetches and decodes.
type batch struct {
	files     []File
	byteCount int64
	// err is valid once finished is closed.
	err      error
	finished chan struct{}
	// release returns the batch's share of memory.
	release func()
}

// fileStream turns entries into batches, which it queues in order.
type fileStream struct {
	reader *Reader
	queue  chan *batch
	// ownSlot is full while a batch uses the stream's own entitlement.
	ownSlot chan struct{}
}

// ReadEntries yields the content of entries, in order. It iterates over entries
// on another goroutine, and ends that iteration before it returns.
func (r *Reader) ReadEntries(ctx context.Context, entries iter.Seq[change.Entry]) iter.Seq2[File, error] {
	return r.streamFiles(ctx, func(context.Context) iter.Seq2[change.Entry, error] {
		return func(yield func(change.Entry, error) bool) {
			entries(func(entry change.Entry) bool { return yield(entry, nil) })
		}
	})
}

func (r *Reader) streamFiles(ctx context.Context, listEntries func(context.Context) iter.Seq2[change.Entry, error]) iter.Seq2[File, error] {
	return func(yield func(File, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		stream := &fileStream{r, make(chan *batch, maxQueuedBatches), make(chan struct{}, 1)}
		var listError error
		go func() {
			defer close(stream.queue)
			listError = stream.queueBatches(ctx, listEntries(ctx))
		}()
		defer func() {
			cancel()
			for abandoned := range stream.queue {
				abandoned.release()
			}
		}()
		for next := range stream.queue {
			if !next.yieldFiles(yield) {
				return
			}
		}
		if listError != nil {
			yield(File{}, listError)
		}
	}
}

func (b *batch) yieldFiles(yield func(File, error) bool) bool {
	defer b.release()
	<-b.finished
	if b.err != nil {
		yield(File{}, b.err)
		return false
	}
	for _, file := range b.files {
		if !yield(file, nil) {
			return false
		}
	}
	return true
}

func (s *fileStream) queueBatches(ctx context.Context, entries iter.Seq2[change.Entry, error]) error {
	current := new(batch)
	for entry, err := range entries {
		if err != nil {
			return err
		}
		size := int64(min(entry.Size, change.MaxFileBytes))
		if len(current.files) == maxBatchFiles || current.byteCount+size > maxBatchBytes {
			if err := s.startBatch(ctx, current); err != nil {
				return err
			}
			current = &batch{files: make([]File, 0, len(current.files))}
		}
		current.files, current.byteCount = append(current.files, File{Entry: entry}), current.byteCount+size
	}
	return s.startBatch(ctx, current)
}

// startBatch blocks only on the consumer, which drains the queue when it stops.
func (s *fileStream) startBatch(ctx context.Context, next *batch) error {
	if err := ctx.Err(); err != nil || len(next.files) == 0 {
		return err
	}
	if readAheadBudget.TryAcquire(next.byteCount) {
		next.release = func() { readAheadBudget.Release(next.byteCount) }
	} else {
		s.ownSlot <- struct{}{}
		next.release = func() { <-s.ownSlot }
	}
	next.finished = make(chan struct{})
	s.queue <- next
	go func() {
		defer close(next.finished)
		next.err = s.reader.fillContent(ctx, next.files)
	}()
	return nil
}
