package replica

import (
	"maps"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// oversizedRecord is a record for which the disk had no space. It is not pulled again until it fits.
type oversizedRecord struct {
	sequence uint64
	size     int64
}

// noteRefusedBatch takes a batch that the storage has refused for lack of space.
func (r *Replica) noteRefusedBatch(batch logstore.Batch) {
	if !batch.IsOversized {
		r.diskFull = true
		return
	}
	if r.filler.oversized == nil {
		r.filler.oversized = map[protocol.SegmentID]oversizedRecord{}
	}
	for _, entry := range batch.Entries {
		// A segment's later entries were refused only because of its first.
		if !r.filler.isWaitingForSpace(entry.Segment) {
			r.filler.oversized[entry.Segment] = oversizedRecord{entry.Record.Sequence, int64(entry.Record.GetPayloadSize())}
		}
	}
}

// SetMaxRecordBytes gives the payload size of the largest record for which the disk has space.
func (r *Replica) SetMaxRecordBytes(maxBytes int64) {
	r.maxRecordBytes = uint64(maxBytes)
	maps.DeleteFunc(r.filler.oversized, func(id protocol.SegmentID, record oversizedRecord) bool {
		return record.size <= maxBytes || !r.filler.isWaitingForSpace(id)
	})
}

func (r *Replica) handleSpaceRequest(from protocol.Address, request *protocol.RequestSpace) {
	if from.GetNode() != 0 {
		r.requestedBytes = max(r.requestedBytes, request.RecordBytes)
	}
}

// TakeNeededRecordBytes returns the payload size of the largest record that waits for space, here or at the leader, or 0.
func (r *Replica) TakeNeededRecordBytes() (byteCount uint64) {
	byteCount, r.requestedBytes = max(r.requestedBytes, uint64(r.filler.getOversizedBytes())), 0
	return byteCount
}

// isWaitingForSpace reports whether a segment still needs a record that did not fit.
func (l *filler) isWaitingForSpace(id protocol.SegmentID) bool {
	record, isRefused := l.oversized[id]
	if !isRefused {
		return false
	}
	s, f := l.segments.byID[id], l.fills[id]
	return s != nil && s.tail < record.sequence && s.clampToEnd(record.sequence) == record.sequence ||
		f != nil && f.damaged.Contains(record.sequence)
}

// getOversizedBytes returns the size of the largest record that waits for space, or 0.
func (l *filler) getOversizedBytes() (size int64) {
	for _, record := range l.oversized {
		size = max(size, record.size)
	}
	return size
}
