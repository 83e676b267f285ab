package spool

import (
	"cmp"
	"context"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

// minIdleTime keeps the items of clients that still read from evicting each other.
const minIdleTime = time.Second

// LoadFunc fills an empty buffer, always with the same bytes.
type LoadFunc func(context.Context, *Buffer) error

// sharedItem is one copy of immutable bytes for all of their readers.
type sharedItem struct {
	// The store's mutex guards readerCount, and lock guards buffer and isReleased.
	readerCount int
	lock        *semaphore.Weighted
	buffer      *Buffer
	isReleased  bool
	// lastRead is nil unless buffer is loaded.
	lastRead atomic.Pointer[time.Time]
	// progress is that of buffer, for the readers that wait for lock.
	progress *Progress
}

// Reader reads a shared item. It holds no reference to its bytes between reads, and loads them again after an eviction.
type Reader struct {
	*io.SectionReader
	source itemSource
}

type itemSource struct {
	ctx     context.Context
	store   *Store
	key     any
	item    *sharedItem
	load    LoadFunc
	timeout time.Duration
}

// OpenShared returns a reader of the item with the given comparable key, which the caller must release.
// A wait for the item fails once its load, whichever reader runs that, has made no progress for timeout.
func (s *Store) OpenShared(ctx context.Context, key any, timeout time.Duration, load LoadFunc) (*Reader, error) {
	s.mutex.Lock()
	if s.items[key] == nil {
		buffer := s.NewBuffer()
		s.items[key] = &sharedItem{lock: semaphore.NewWeighted(1), buffer: buffer, progress: buffer.Progress}
	}
	reader := &Reader{source: itemSource{ctx, s, key, s.items[key], load, timeout}}
	reader.source.item.readerCount++
	s.mutex.Unlock()
	if err := reader.source.lockLoadedItem(); err != nil {
		reader.Release()
		return nil, err
	}
	defer reader.source.item.lock.Release(1)
	reader.SectionReader = io.NewSectionReader(&reader.source, 0, reader.source.item.buffer.size)
	return reader, nil
}

// Release frees the item if r is its last reader. A read may still be running: http.ServeContent does not wait for its goroutine.
func (r *Reader) Release() {
	s, item := r.source.store, r.source.item
	s.mutex.Lock()
	item.readerCount--
	isUnused := item.readerCount == 0
	if isUnused {
		delete(s.items, r.source.key)
	}
	s.mutex.Unlock()
	if isUnused {
		_ = item.lock.Acquire(context.Background(), 1) // fails only when its context ends
		defer item.lock.Release(1)
		item.isReleased = true
		item.buffer.Release()
	}
}

func (s *itemSource) lockLoadedItem() error {
	isLocked, ctx := s.item.lock.TryAcquire(1), s.ctx
	if !isLocked || s.item.lastRead.Load() == nil {
		var cancel context.CancelFunc
		ctx, cancel = s.item.progress.withTimeout(ctx, s.timeout)
		defer cancel()
	}
	if !isLocked && s.item.lock.Acquire(ctx, 1) != nil {
		return cmp.Or[error](s.ctx.Err(),
			apierror.New(apierror.Unavailable, "another request's load of the same data made no progress for %s", s.timeout))
	}
	if s.item.isReleased {
		s.item.lock.Release(1)
		return os.ErrClosed
	}
	if s.item.lastRead.Load() == nil {
		if err := s.load(ctx, s.item.buffer); err != nil {
			s.item.buffer.Release()
			s.item.lock.Release(1)
			return err
		}
		s.item.buffer.setExpectedBytes(0)
	}
	s.item.lastRead.Store(new(time.Now()))
	return nil
}

// ReadAt implements io.ReaderAt.
func (s *itemSource) ReadAt(output []byte, offset int64) (int, error) {
	if err := s.lockLoadedItem(); err != nil {
		return 0, err
	}
	defer s.item.lock.Release(1)
	return s.item.buffer.ReadAt(output, offset)
}

func (i *sharedItem) tryEvict() bool {
	if !i.lock.TryAcquire(1) {
		return false
	}
	defer i.lock.Release(1)
	i.lastRead.Store(nil)
	i.buffer.Release()
	return true
}

// evictIdleItem reports whether it has freed the item that was read least recently.
func (s *Store) evictIdleItem() bool {
	var oldest *sharedItem
	oldestTime := time.Now().Add(-minIdleTime)
	s.mutex.Lock()
	for _, item := range s.items {
		if lastRead := item.lastRead.Load(); lastRead != nil && lastRead.Before(oldestTime) {
			oldest, oldestTime = item, *lastRead
		}
	}
	s.mutex.Unlock()
	return oldest != nil && oldest.tryEvict()
}
