package spool

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	spacePollInterval = 50 * time.Millisecond
	// After expectationTimeout, a waiting buffer ignores the bytes that others only expect, because their clients may have stalled.
	expectationTimeout = 10 * time.Second
)

// HasCapacity reports whether one buffer can grow to byteCount bytes once the others are released.
func (s *Store) HasCapacity(byteCount int64) bool {
	diskBytes := byteCount - s.getMemoryLimit(byteCount)
	return diskBytes <= 0 || diskBytes <= s.getDiskLimit()/2 // each byte written also lowers the limit
}

// WaitForSpace waits until the empty buffer b can take byteCount bytes, besides those that other buffers expect. So transfers
// that do not fit together take turns. It is the only wait for space, and the caller must hold no reservation.
func (b *Buffer) WaitForSpace(ctx context.Context, byteCount int64) error {
	s := b.store
	for startTime := time.Now(); !b.tryExpect(byteCount, time.Since(startTime) >= expectationTimeout); {
		b.Progress.RecordProgress() // this wait has its own timeout
		exceedsEmptyStore := byteCount > s.getMemoryLimit(byteCount)+s.getDiskLimit()+s.diskBytes.Load()
		if exceedsEmptyStore || !s.evictIdleItem() && (time.Since(startTime) >= s.options.Timeout || !retry.Sleep(ctx, spacePollInterval)) {
			return newSpaceError(byteCount)
		}
	}
	return nil
}

func (b *Buffer) tryExpect(byteCount int64, ignoresOthers bool) bool {
	s := b.store
	s.spaceMutex.Lock()
	defer s.spaceMutex.Unlock()
	requiredBytes := byteCount
	if !ignoresOthers && byteCount > smallBufferBytes {
		requiredBytes += s.expectedBytes.Load()
	}
	missingBytes := requiredBytes - max(s.getMemoryLimit(byteCount)-s.memoryBytes.Load(), 0)
	if missingBytes > 0 && missingBytes > s.getDiskLimit()-s.diskBytes.Load() {
		return false
	}
	b.setExpectedBytes(byteCount)
	return true
}

func (b *Buffer) setExpectedBytes(byteCount int64) {
	if byteCount = max(byteCount, 0); byteCount != b.expectedBytes {
		b.store.expectedBytes.Add(byteCount - b.expectedBytes)
		b.expectedBytes = byteCount
	}
}

// TryAppend takes ownership of data, and reports whether there was space. It may evict shared items, but never waits.
func (b *Buffer) TryAppend(data []byte) bool {
	for len(data) > 0 && !b.TryAppendInMemory(data) && !b.tryAppendOnDisk(data) {
		if !b.store.evictIdleItem() {
			return false
		}
	}
	b.setExpectedBytes(b.expectedBytes - int64(len(data)))
	return true
}

// Append is TryAppend, but a failure releases b. Buffers fail one at a time, so that the others can use the space.
func (b *Buffer) Append(data []byte) error {
	if b.TryAppend(data) {
		return nil
	}
	b.store.spaceMutex.Lock()
	defer b.store.spaceMutex.Unlock()
	if b.TryAppend(data) {
		return nil
	}
	defer b.Release()
	return newSpaceError(b.size + int64(len(data)))
}

func newSpaceError(byteCount int64) error {
	return apierror.New(apierror.Unavailable,
		"this gateway has neither memory nor disk for a transfer of %d bytes; it leaves %d GiB of its disk free", byteCount, minFreeDiskBytes>>30)
}
