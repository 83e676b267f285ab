// Package spool holds the bytes that wait for a client: in memory up to a limit, and then in unlinked files.
package spool

import (
	"io"
	"os"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/model/apierror"
)

const (
	// The last quarter of the memory is for buffers of at most smallBufferBytes.
	smallBufferBytes = 2 << 20
	// minFreeDiskBytes are left to the other users of the disk.
	minFreeDiskBytes = 2 << 30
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
	// expectedBytes have been announced to WaitForSpace, and not appended yet.
	expectedBytes atomic.Int64
	// spaceMutex orders the decisions that depend on the free space.
	spaceMutex sync.Mutex

	mutex sync.Mutex
	items map[any]*sharedItem
}

// NewStore returns an empty Store.
func NewStore(options Options) *Store { return &Store{options: options, items: map[any]*sharedItem{}} }

// GetMemoryBytes returns the bytes that s holds in memory.
func (s *Store) GetMemoryBytes() int64 { return s.memoryBytes.Load() }

// GetDiskBytes returns the bytes that s holds on disk.
func (s *Store) GetDiskBytes() int64 { return s.diskBytes.Load() }

func (s *Store) getMemoryLimit(bufferSize int64) int64 {
	if bufferSize > smallBufferBytes {
		return s.options.MemoryBytes - s.options.MemoryBytes/4
	}
	return s.options.MemoryBytes
}

// getDiskLimit leaves at least as much of the disk free as the store uses.
func (s *Store) getDiskLimit() int64 {
	usage, err := vfs.Default.GetDiskUsage(s.options.Directory)
	if err != nil {
		return 0
	}
	return max(min(s.options.DiskBytes, int64(usage.AvailBytes)-minFreeDiskBytes), 0)
}

func tryAdd(counter *atomic.Int64, byteCount, limit int64) bool {
	isWithinLimit := counter.Add(byteCount) <= limit
	if !isWithinLimit {
		counter.Add(-byteCount)
	}
	return isWithinLimit
}

// Buffer is a sequence of bytes. It is not safe for concurrent use.
type Buffer struct {
	// Progress is that of the load which fills the buffer.
	Progress *Progress

	store                        *Store
	segments                     []segment
	file                         *os.File
	size, memoryBytes, diskBytes int64
	expectedBytes                int64
}

// segment has the bytes from start to end: in data or, if that is nil, at fileOffset.
type segment struct {
	start, end, fileOffset int64
	data                   []byte
}

// NewBuffer returns an empty Buffer, which the caller must release.
func (s *Store) NewBuffer() *Buffer { return &Buffer{store: s, Progress: new(Progress)} }

// GetSize returns the number of bytes appended.
func (b *Buffer) GetSize() int64 { return b.size }

// TryAppendInMemory is TryAppend without I/O. It reports whether the memory sufficed.
func (b *Buffer) TryAppendInMemory(data []byte) bool {
	end := b.size + int64(len(data))
	if !tryAdd(&b.store.memoryBytes, int64(cap(data)), b.store.getMemoryLimit(end)) {
		return false
	}
	b.segments, b.size = append(b.segments, segment{start: b.size, end: end, data: data}), end
	b.memoryBytes += int64(cap(data))
	return true
}

func (b *Buffer) tryAppendOnDisk(data []byte) bool {
	s, byteCount := b.store, int64(len(data))
	if !tryAdd(&s.diskBytes, byteCount, s.getDiskLimit()) {
		return false
	}
	var err error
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
	b.setExpectedBytes(0)
	b.store.memoryBytes.Add(-b.memoryBytes)
	b.store.diskBytes.Add(-b.diskBytes)
	*b = Buffer{store: b.store, Progress: b.Progress}
}
