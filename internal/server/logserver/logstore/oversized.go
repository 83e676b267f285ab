package logstore

import (
	"math"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// largeRecordMarginBytes stay free after a large record and its file's preallocation, for small records.
const largeRecordMarginBytes = resumeBytes

// GetMaxRecordBytes returns the payload size of the largest record for which the disk has space.
// Only a full disk refuses a small one.
func (s *Store) GetMaxRecordBytes() int64 {
	space := s.measureSpace()
	return max(int64(min(space.FreeBytes, math.MaxInt64))-int64(space.GetReserveBytes())-largeRecordMarginBytes, largeRecordBytes)
}

// SetNeededRecordBytes makes the store trim covered files until a record with that payload size fits. It does not block.
func (s *Store) SetNeededRecordBytes(byteCount uint64) {
	if s.neededRecordBytes.Store(byteCount); byteCount > 0 {
		wakeup.Notify(s.trimReady)
	}
}

// lacksRoomForNeededRecord is false for a record that an empty disk would refuse too.
func (s *Store) lacksRoomForNeededRecord() bool {
	byteCount, empty := s.neededRecordBytes.Load(), s.measureSpace()
	empty.FreeBytes = empty.TotalBytes
	return byteCount > uint64(s.GetMaxRecordBytes()) && empty.HasRoomFor(byteCount+largeRecordMarginBytes)
}

// refuseOversized reports the entries that do not fit the disk to the Listener, and returns the others.
// It also refuses the later entries of their segments, so that a segment gets no gap.
func (a *appender) refuseOversized(entries []Entry) []Entry {
	refused, freeBytes := Batch{DiskFull: true, IsOversized: true}, a.store.GetMaxRecordBytes()
	segments := map[protocol.SegmentID]bool{}
	entries = slices.DeleteFunc(entries, func(entry Entry) bool {
		size := int64(entry.Record.GetPayloadSize())
		if size <= freeBytes && !segments[entry.Segment] && !a.refusedSegments[entry.Segment] {
			freeBytes -= size
			return false
		}
		segments[entry.Segment], refused.Entries = true, append(refused.Entries, entry)
		return true
	})
	if a.refusedSegments = nil; len(segments) > 0 {
		a.store.options.Listener.HandleBatch(refused)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if len(a.queue) > 0 {
			a.refusedSegments = segments
		}
		a.store.pendingCount.Add(-int64(len(refused.Entries)))
	}
	return entries
}
