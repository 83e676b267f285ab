package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// A writer may send a record to one replica, its append relay, which exchanges batches with the other two (journal/append-relay.md).

func init() { register[RelayBatch](6) }

// MaxRelayedRecordBytes bounds the payload of a relayed record. Forwarding a larger one costs more than the packets that it saves.
const MaxRelayedRecordBytes = 12 << 10

// RelayBatch is what one log server has collected for another in one flush interval.
type RelayBatch struct {
	// Appends are from writers whose relay is the sender, which has checked their tokens.
	Appends []Append
	// RevokedTokenCount is that of the sender's view. A receiver that knows more revocations drops Appends.
	RevokedTokenCount uint32
	// ReadCount is the number of socket reads in which the sender received Appends.
	ReadCount uint32
	// SentAt is the sender's uptime in nanoseconds, from which the receiver computes how long batches wait.
	SentAt uint64
	// Tails are the sender's acknowledgements for writers whose relay is the receiver.
	Tails []SignedTail
}

// Code implements codec.Value.
func (m *RelayBatch) Code(c *codec.Coder) {
	codec.Values(c, &m.Appends)
	codec.Uint(c, &m.RevokedTokenCount)
	codec.Uint(c, &m.ReadCount)
	codec.Uint(c, &m.SentAt)
	codec.Values(c, &m.Tails)
}

// GetPayloadSize implements Sized.
func (m *RelayBatch) GetPayloadSize() int {
	size := len(m.Tails) * SignedTailBytes
	for index := range m.Appends {
		size += m.Appends[index].GetPayloadSize() + len(m.Appends[index].Grant)
	}
	return size
}

// RelayedTail is an acknowledgement that an append relay passes to the writer.
type RelayedTail struct {
	Replica cluster.NodeID
	SignedTail
}

// Code implements codec.Value.
func (t *RelayedTail) Code(c *codec.Coder) {
	codec.Uint(c, &t.Replica)
	t.SignedTail.Code(c)
}
