package protocol

import (
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages between a writer and the replicas of its segment.

func init() {
	register[Append](1)
	register[Acknowledge](2)
	register[RefuseAppend](3)
}

// Append carries one record to one replica. The replica responds with
// Acknowledge after its flush, also for a record that it already holds.
type Append struct {
	Segment SegmentID
	Grant   Grant
	Record  Record
	// IsRelayed asks the replica to forward the record to the other two, and to return their acknowledgements with its own.
	IsRelayed bool
}

// Code implements codec.Value.
func (m *Append) Code(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	c.Bytes((*[]byte)(&m.Grant))
	m.Record.Code(c)
	c.Bool(&m.IsRelayed)
}

// Acknowledge reports flushed, gap-free prefixes to a writer. A replica sends
// it only for segments that name its boot ID and that it has not sealed.
// Each new record has an element of its own, so that the writer can compare two replicas at any sequence.
type Acknowledge struct {
	Tails []SignedTail
	// Relayed has what the sender has collected as an append relay, its own acknowledgements included.
	Relayed []RelayedTail
	// OffersRelay means that the shard has enough load for relayed appends to save packets.
	OffersRelay bool
	// BatchMilliseconds is the interval of the replica's flushes (see round.ComputeBatchDelay), or 0.
	BatchMilliseconds uint8
}

// Code implements codec.Value.
func (m *Acknowledge) Code(c *codec.Coder) {
	codec.Values(c, &m.Tails)
	codec.Values(c, &m.Relayed)
	c.Bool(&m.OffersRelay)
	codec.Uint(c, &m.BatchMilliseconds)
}

// GetPayloadSize implements Sized.
func (m *Acknowledge) GetPayloadSize() int { return (len(m.Tails) + len(m.Relayed)) * SignedTailBytes }

// RefuseAppend says that a replica will not acknowledge a record.
type RefuseAppend struct {
	Segment SegmentID
	Reason  RefusalReason
	Detail  string
}

// Code implements codec.Value.
func (m *RefuseAppend) Code(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	codec.Uint(c, &m.Reason)
	c.String(&m.Detail)
}

// GetPayloadSize implements Sized.
func (m *Append) GetPayloadSize() int { return m.Record.GetPayloadSize() }

// RefusalReason says why a replica refused a record.
type RefusalReason uint8

// The refusal reasons. Only RefusedOverloaded is temporary: after any other,
// the replica acknowledges nothing more in that segment.
const (
	RefusedSealed RefusalReason = iota + 1
	RefusedRestarted
	RefusedDiskFull
	RefusedStopping
	RefusedInvalid
	RefusedOverloaded
)
