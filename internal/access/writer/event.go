package writer

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// EventKind is the type of an Event.
type EventKind uint8

// A log reports Opened (unless it ends first), Ended and Retired, in that order.
// Each record gets Durable and then Published, in sequence order, or Unresolved.
const (
	// Opened: the log accepts appends. Every sequence below GetNextSequence is durable.
	Opened EventKind = iota + 1
	// Durable: the record is acknowledged, and is stored in Segment.
	Durable
	// Published: the record has its Outcome.
	Published
	// Unresolved: the writer stopped tracking the record. If it was not yet
	// durable it may still appear, until the writer's segment is closed.
	Unresolved
	// Ended: the log accepts no more appends; GetEndReason says why. Outcomes of
	// its durable records still arrive.
	Ended
	// Retired: the client has forgotten the log.
	Retired
)

// EndReason says why a log ended.
type EndReason uint8

// The end reasons.
const (
	// Released: the segment is closed at the last record.
	Released EndReason = iota + 1
	// Fenced: the log is in another epoch.
	Fenced
	// Superseded: another writer owns the log in the same epoch.
	Superseded
	// Abandoned: the caller discarded the log.
	Abandoned
	// Suspended: as Fenced, by the suspension of the agent. An open ends so too.
	Suspended
)

// Event is something that happened to a log or to one of its records.
type Event struct {
	Kind EventKind
	Log  *Log
	// The remaining fields describe a record. Attachment is the value given to Append.
	Sequence   uint64
	Attachment any
	Segment    protocol.SegmentID
	Outcome    change.Outcome
}

// TakeEvents appends the events since the last call to buffer, oldest first.
func (c *Client) TakeEvents(buffer []Event) []Event {
	buffer = append(buffer, c.events...)
	clear(c.events)
	c.events = c.events[:0]
	return buffer
}

func (l *Log) emitEvent(event Event) {
	event.Log = l
	l.client.events = append(l.client.events, event)
}
