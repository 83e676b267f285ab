package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Messages with which a writer tells a late record from a lost one.

func init() {
	register[QueryAppend](44)
	register[AppendStatus](45)
}

// Trailing is a small message that must not overtake an earlier one of the given payload size, and so takes the same connection.
type Trailing interface {
	GetPrecedingSize() int
}

// QueryAppend asks a replica about the record at Sequence. The response is what another
// Append would get at once, or otherwise AppendStatus.
type QueryAppend struct {
	Segment  SegmentID
	Grant    Grant
	Sequence uint64
	// RecordSize is the record's payload size.
	RecordSize uint32
}

// Code implements codec.Value.
func (m *QueryAppend) Code(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	c.Bytes((*[]byte)(&m.Grant))
	codec.Uint(c, &m.Sequence)
	codec.Uint(c, &m.RecordSize)
}

// GetPrecedingSize implements Trailing.
func (m *QueryAppend) GetPrecedingSize() int { return int(m.RecordSize) }

// AppendStatus says that the record at Sequence waits for its flush, or that the replica lacks it.
type AppendStatus struct {
	Segment   SegmentID
	Sequence  uint64
	IsMissing bool
}

// Code implements codec.Value.
func (m *AppendStatus) Code(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	codec.Uint(c, &m.Sequence)
	c.Bool(&m.IsMissing)
}
