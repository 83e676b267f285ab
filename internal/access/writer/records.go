package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// recordQueue holds a log's records from sequence published+1 to getLast, and accounts for them.
// published <= durable <= admitted <= getLast until the log ends.
type recordQueue struct {
	entries            []entry
	published, durable uint64
	// admitted is the last record that may be sent.
	admitted uint64
	// usage is this queue's share of clientUsage.
	usage       Window
	clientUsage *Window
}

type entry struct {
	// message is shared by the three replicas, and is nil once the record is durable.
	message                    *protocol.Append
	attachment                 any
	admittedAt, acknowledgedAt time.Duration
	admittedAtPosition         uint64
	// signatures belong to the segment of message.
	signatures signatures
	// relay carried message, under relayConnection. It is nil if the record went directly, or has been queried.
	relay           *peer
	relayConnection uint64
	// outcome may arrive before the acknowledgement. It is reported only after it.
	outcome change.Outcome
}

func (q *recordQueue) getLast() uint64 { return q.published + uint64(len(q.entries)) }

func (q *recordQueue) getEntry(sequence uint64) *entry { return &q.entries[sequence-q.published-1] }

// getNextRecordBytes returns the payload size of the oldest unacknowledged record, or 0.
func (q *recordQueue) getNextRecordBytes() uint64 {
	if q.durable == q.getLast() {
		return 0
	}
	return uint64(q.getEntry(q.durable + 1).message.Record.GetPayloadSize())
}

// startAfter positions an empty queue.
func (q *recordQueue) startAfter(sequence uint64) {
	q.published, q.durable, q.admitted = sequence, sequence, sequence
}

func (q *recordQueue) addUsage(delta Window) {
	q.usage.add(delta)
	q.clientUsage.add(delta)
}

func (q *recordQueue) pushRecord(message *protocol.Append, attachment any) {
	q.entries = append(q.entries, entry{message: message, attachment: attachment})
	q.addUsage(Window{1, message.GetPayloadSize(), 1})
}

// markNextDurable releases the payload of the oldest unacknowledged record.
func (q *recordQueue) markNextDurable(now time.Duration) *entry {
	q.durable++
	q.admitted = max(q.admitted, q.durable)
	record := q.getEntry(q.durable)
	q.addUsage(Window{-1, -record.message.GetPayloadSize(), 0})
	record.message, record.acknowledgedAt = nil, now
	return record
}

func (q *recordQueue) canPublish() bool {
	return q.published < q.durable && q.entries[0].outcome.Status != 0
}

func (q *recordQueue) popPublished() entry {
	record := q.entries[0]
	q.published++
	q.addUsage(Window{UnpublishedRecords: -1})
	q.entries[0] = entry{}
	if len(q.entries) == 1 {
		q.entries = q.entries[:0] // keeps the capacity for the next record
	} else {
		q.entries = q.entries[1:]
	}
	return record
}

// moveToSegment addresses the unacknowledged records to a new segment.
func (q *recordQueue) moveToSegment(segment protocol.SegmentID, grant protocol.Grant) {
	for sequence := q.durable + 1; sequence <= q.getLast(); sequence++ {
		record := q.getEntry(sequence)
		record.message = &protocol.Append{Segment: segment, Grant: grant, Record: record.message.Record}
		record.signatures, record.relay = signatures{}, nil
	}
}

func (q *recordQueue) discardAfter(sequence uint64, report func(sequence uint64, attachment any)) {
	discarded := q.entries[min(sequence, q.getLast())-q.published:]
	for index, record := range discarded {
		q.addUsage(Window{UnpublishedRecords: -1})
		if record.message != nil {
			q.addUsage(Window{-1, -record.message.GetPayloadSize(), 0})
		}
		report(sequence+uint64(index)+1, record.attachment)
	}
	clear(discarded)
	q.entries = q.entries[:len(q.entries)-len(discarded)]
}
