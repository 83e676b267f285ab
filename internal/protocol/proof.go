package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages between the sequencer leader and the members of a shard that a log server leaves.

func init() {
	register[RequestProof](24)
	register[Proof](25)
	register[VerifyRecords](26)
}

// RequestProof asks whether a member of Shard holds each of its segments
// through LastSegment to the committed end. The response is Proof.
type RequestProof struct {
	Nonce       uint64
	Shard       cluster.ShardID
	LastSegment SegmentID
}

// Code implements codec.Value.
func (m *RequestProof) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Shard)
	codec.Uint(c, &m.LastSegment)
}

// VerifyRecords asks a log server to read Ranges, none of which is empty, in order. The response is a Proof whose
// MissingRecords counts the requested records from the first that it has not read intact. The server may stop early,
// but counts them all only if it cannot read the first.
type VerifyRecords struct {
	Nonce  uint64
	Ranges []SegmentRange
}

// Code implements codec.Value.
func (m *VerifyRecords) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Values(c, &m.Ranges)
}

// CountRecords returns the number of records in ranges.
func CountRecords(ranges []SegmentRange) (recordCount uint64) {
	for _, counted := range ranges {
		recordCount += counted.Last - counted.First + 1
	}
	return recordCount
}

// Proof describes the disk of a log server, as found in the boot Boot.
type Proof struct {
	Nonce uint64
	Boot  BootID
	// ListedThrough is the last segment that the counts cover.
	ListedThrough SegmentID
	// IncompleteSegments counts the requested segments that are not known to be closed and
	// held intact to their end. MissingRecords counts the records that they are known to lack.
	IncompleteSegments, MissingRecords uint64
	// Lost has, ordered by ID, the cut of each segment that is marked as lost and whose end the sender lacks.
	// The counts cover those segments only through their cuts.
	Lost []SegmentTail
	// UncutRecords counts the sender's undamaged records above those cuts. No peer can copy them, because no committed hash covers them.
	UncutRecords uint64
}

// Code implements codec.Value.
func (m *Proof) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.ListedThrough)
	codec.Uint(c, &m.IncompleteSegments)
	codec.Uint(c, &m.MissingRecords)
	codec.Values(c, &m.Lost)
	codec.Uint(c, &m.UncutRecords)
}

// IsComplete reports whether the sender holds every segment through lastSegment.
func (m *Proof) IsComplete(lastSegment SegmentID) bool {
	return m.ListedThrough >= lastSegment && m.IncompleteSegments == 0
}
