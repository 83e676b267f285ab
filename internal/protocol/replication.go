package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// Messages between the members of a shard.

func init() {
	register[PeerTails](60)
	register[PullRecords](61)
	register[PulledRecords](62)
}

// PeerTails gives the sender's flushed tails of the segments in which the
// receiver may be behind. The receiver responds with its own tails of them.
type PeerTails struct {
	Boot       BootID
	IsResponse bool
	// Segments describes those in Tails that the receiver has not mentioned in its current boot.
	Segments []Segment
	Tails    []SegmentTail
}

// Code implements codec.Value.
func (m *PeerTails) Code(c *codec.Coder) {
	codec.Uint(c, &m.Boot)
	c.Bool(&m.IsResponse)
	codec.Values(c, &m.Segments)
	codec.Values(c, &m.Tails)
}

// PullRecords asks a peer for records. The response is PulledRecords.
type PullRecords struct {
	Nonce  uint64
	Ranges []SegmentRange
}

// Code implements codec.Value.
func (m *PullRecords) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Values(c, &m.Ranges)
}

// RecordRun is consecutive records of a segment.
type RecordRun struct {
	Segment SegmentID
	// Anchor echoes the request.
	Anchor  Prefix
	Records []Record
}

// Code implements codec.Value.
func (m *RecordRun) Code(c *codec.Coder) {
	codec.Uint(c, &m.Segment)
	m.Anchor.Code(c)
	codec.Slice(c, &m.Records, func(c *codec.Coder, record *Record) {
		record.Code(c)
		record.Link.Previous.Code(c)
		record.Link.Hash.Code(c)
	})
}

// PulledRecords has one run for each range, in order, until a byte limit that
// always admits one record. A run is empty if the peer lacks the range's first
// record or its anchor, or holds either damaged.
type PulledRecords struct {
	Nonce uint64
	Runs  []RecordRun
}

// Code implements codec.Value.
func (m *PulledRecords) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Values(c, &m.Runs)
}

// GetPayloadSize implements Sized.
func (m *PulledRecords) GetPayloadSize() (size int) {
	for _, run := range m.Runs {
		for index := range run.Records {
			size += run.Records[index].GetPayloadSize()
		}
	}
	return size
}
