package reader

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A batch ends at maxBatchFiles or maxBatchBytes, but always admits one file.
	maxBatchFiles = 512
	maxBatchBytes = 1 << 20
	entryBytes    = 128
	// maxQueuedBatches bounds the read-ahead of one stream.
	maxQueuedBatches = 16
	// sharedReadAheadBytes bounds the content that all streams of a process read
	// ahead, beyond the one batch to which each stream is entitled.
	sharedReadAheadBytes = 128 << 20
)

// Nobody waits for readAheadBudget, so a stalled consumer that holds part of it
// reduces the parallelism of other streams but never blocks them.
var readAheadBudget = semaphore.NewWeighted(sharedReadAheadBytes)

// batch is a run of files that one goroutine fetches and decodes.
type batch struct {
	stored    []protocol.StoredFile
	byteCount int64
	// files and err are valid once finished is closed.
	files    []File
	err      error
	finished chan struct{}
	// release returns the batch's share of memory.
	release func()
}

// fileStream turns entries into batches, which it queues in order.
type fileStream struct {
	reader *Reader
	queue  chan *batch
	// ownPermit is full while a batch uses the stream's own entitlement.
	ownPermit chan struct{}
}

// ReadEntries yields the content of entries, in order. It iterates over entries
// on another goroutine, and ends that iteration before it returns.
func (r *Reader) ReadEntries(ctx context.Context, entries iter.Seq[change.Entry]) iter.Seq2[File, error] {
	return r.WithBoundedCalls().streamEntries(ctx, entries)
}

func (r *Reader) streamEntries(ctx context.Context, entries iter.Seq[change.Entry]) iter.Seq2[File, error] {
	return r.streamFiles(ctx, func(context.Context) storedFiles {
		return func(yield func(protocol.StoredFile, error) bool) {
			entries(func(entry change.Entry) bool { return yield(protocol.StoredFile{Entry: entry}, nil) })
		}
	})
}

type storedFiles = iter.Seq2[protocol.StoredFile, error]

func (r *Reader) streamFiles(ctx context.Context, listEntries func(context.Context) storedFiles) iter.Seq2[File, error] {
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
			if !r.yieldBatch(ctx, next, yield) {
				return
			}
		}
		if listError != nil {
			yield(File{}, listError)
		}
	}
}

func (r *Reader) yieldBatch(ctx context.Context, b *batch, yield func(File, error) bool) bool {
	defer b.release()
	<-b.finished
	if r.isSkipped(b.err) {
		return r.yieldDecodableFiles(ctx, b.stored, yield)
	}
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

func (r *Reader) isSkipped(err error) bool {
	return r.skipUndecodable != nil && apierror.IsUnreadable(err)
}

// yieldDecodableFiles loads the files of a failed batch one at a time.
func (r *Reader) yieldDecodableFiles(ctx context.Context, stored []protocol.StoredFile, yield func(File, error) bool) bool {
	for single := range slices.Chunk(stored, 1) {
		switch files, err := r.loadFiles(ctx, single); {
		case r.isSkipped(err):
			r.skipUndecodable(single[0].Entry, err)
		case err != nil:
			yield(File{}, err)
			return false
		case !yield(files[0], nil):
			return false
		}
	}
	return true
}

func (s *fileStream) queueBatches(ctx context.Context, entries storedFiles) error {
	current := new(batch)
	for entry, err := range entries {
		if err != nil {
			return err
		}
		size := int64(entryBytes+len(entry.Path)) + entry.CountPartBytes()
		if !s.reader.omitsContent(&entry.Entry) {
			size += int64(min(entry.Size, change.MaxFileBytes))
		}
		if len(current.stored) == maxBatchFiles || current.byteCount+size > maxBatchBytes {
			next := &batch{stored: make([]protocol.StoredFile, 0, len(current.stored))}
			if err := s.startBatch(ctx, current); err != nil {
				return err
			}
			current = next
		}
		current.stored, current.byteCount = append(current.stored, entry), current.byteCount+size
	}
	return s.startBatch(ctx, current)
}

// startBatch blocks only on the consumer, which drains the queue when it stops.
func (s *fileStream) startBatch(ctx context.Context, next *batch) error {
	if err := ctx.Err(); err != nil {
		return fmt.Errorf("%w: %w", apierror.New(apierror.Unavailable, "the read ended before its last file"), err)
	} else if len(next.stored) == 0 {
		return nil
	}
	if readAheadBudget.TryAcquire(next.byteCount) {
		next.release = func() { readAheadBudget.Release(next.byteCount) }
	} else {
		s.ownPermit <- struct{}{}
		next.release = func() { <-s.ownPermit }
	}
	next.finished = make(chan struct{})
	s.queue <- next
	go func() {
		defer close(next.finished)
		if next.files, next.err = s.reader.loadFiles(ctx, next.stored); next.err == nil {
			next.stored = nil
		}
	}()
	return nil
}
