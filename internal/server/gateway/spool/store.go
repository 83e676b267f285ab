// Package spool holds the bytes that wait for a client: in memory up to a limit, and then in unlinked files.
package spool

import (
	"context"
	"io"
	"os"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	// The last quarter of the memory is for buffers of at most smallBufferBytes.
	smallBufferBytes = 2 << 20
	// minFreeDiskBytes are left to the other users of the disk.
	minFreeDiskBytes  = 2 << 30
	spacePollInterval = 50 * time.Millisecond
)

// Options configure a Store.
type Options struct {
	Directory              string
	MemoryBytes, DiskBytes int64
	// Timeout bounds a wait for space.
	Timeout time.Duration
}

// Store is safe for concurrent use.
type Store struct {
	options                Options
	memoryBytes, diskBytes atomic.Int64

	mutex sync.Mutex
	items map[any]*sharedItem
}

// NewStore returns an empty Store.
func NewStore(options Options) *Store { return &Store{options: options, items: map[any]*sharedItem{}} }

// GetMemoryBytes returns the bytes that s holds in memory.
func (s *Store) GetMemoryBytes() int64 { return s.memoryBytes.Load() }

// GetDiskBytes returns the bytes that s holds on disk.
func (s *Store) GetDiskBytes() int64 { return s.diskBytes.Load() }

func tryAdd(counter *atomic.Int64, byteCount, limit int64) bool {
	isWithinLimit := counter.Add(byteCount) <= limit
	if !isWithinLimit {
		counter.Add(-byteCount)
	}
	return isWithinLimit
}

// Buffer is a sequence of bytes. It is not safe for concurrent use.
type Buffer struct {
	store                        *Store
	segments                     []segment
	file                         *os.File
	size, memoryBytes, diskBytes int64
}

// segment has the bytes from start to end: in data or, if that is nil, at fileOffset.
type segment struct {
	start, end, fileOffset int64
	data                   []byte
}

// NewBuffer returns an empty Buffer, which the caller must release.
func (s *Store) NewBuffer() *Buffer { return &Buffer{store: s} }

// GetSize returns the number of bytes appended.
func (b *Buffer) GetSize() int64 { return b.size }

// TryAppendInMemory is Append without I/O or waiting. It reports whether the memory sufficed.
func (b *Buffer) TryAppendInMemory(data []byte) bool {
	limit, end := b.store.options.MemoryBytes, b.size+int64(len(data))
	if end > smallBufferBytes {
		limit -= limit / 4
	}
	if !tryAdd(&b.store.memoryBytes, int64(cap(data)), limit) {
		return false
	}
	b.segments, b.size = append(b.segments, segment{start: b.size, end: end, data: data}), end
	b.memoryBytes += int64(cap(data))
	return true
}

// tryAppendOnDisk leaves at least as much of the disk free as the store uses.
func (b *Buffer) tryAppendOnDisk(data []byte) bool {
	s, byteCount := b.store, int64(len(data))
	usage, err := vfs.Default.GetDiskUsage(s.options.Directory)
	if err != nil || !tryAdd(&s.diskBytes, byteCount, min(s.options.DiskBytes, int64(usage.AvailBytes)-minFreeDiskBytes)) {
		return false
	}
	if b.file == nil {
		if b.file, err = os.CreateTemp(s.options.Directory, "spool-"); err == nil {
			err = os.Remove(b.file.Name())
		}
	}
	if err == nil {
		_, err = b.file.WriteAt(data, b.diskBytes)
	}
	if err != nil {
		s.diskBytes.Add(-byteCount)
		return false
	}
	b.segments = append(b.segments, segment{start: b.size, end: b.size + byteCount, fileOffset: b.diskBytes})
	b.size, b.diskBytes = b.size+byteCount, b.diskBytes+byteCount
	return true
}

// Append takes ownership of data. While memory and disk are both full, it evicts shared items, or waits.
func (b *Buffer) Append(ctx context.Context, data []byte) error {
	for startTime := time.Now(); len(data) > 0 && !b.TryAppendInMemory(data) && !b.tryAppendOnDisk(data); {
		if !b.store.evictIdleItem() && (time.Since(startTime) >= b.store.options.Timeout || !retry.Sleep(ctx, spacePollInterval)) {
			return apierror.New(apierror.Unavailable, "other transfers left this gateway neither memory nor disk for %d bytes", len(data))
		}
	}
	return nil
}

// ReadAt implements io.ReaderAt.
func (b *Buffer) ReadAt(output []byte, offset int64) (readCount int, _ error) {
	index := sort.Search(len(b.segments), func(index int) bool { return b.segments[index].end > offset })
	for ; readCount < len(output); index++ {
		if index == len(b.segments) {
			return readCount, io.EOF
		}
		source := &b.segments[index]
		part := output[readCount:min(len(output), readCount+int(source.end-offset))]
		if source.data != nil {
			copy(part, source.data[offset-source.start:])
		} else if _, err := b.file.ReadAt(part, source.fileOffset+offset-source.start); err != nil {
			return readCount, apierror.New(apierror.Unavailable, "read this gateway's spool file: %v", err)
		}
		readCount, offset = readCount+len(part), offset+int64(len(part))
	}
	return readCount, nil
}

// Release empties b.
func (b *Buffer) Release() {
	if b.file != nil {
		b.file.Close()
	}
	b.store.memoryBytes.Add(-b.memoryBytes)
	b.store.diskBytes.Add(-b.diskBytes)
	*b = Buffer{store: b.store}
}
