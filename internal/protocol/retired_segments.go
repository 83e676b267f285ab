package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

func init() { register[RetiredSegments](170) }

// RetiredSegments responds to a RequestCut. It lists the segments that are closed, and that cuts through LastNumber cover to their ends.
type RetiredSegments struct {
	Segments   []SegmentID
	LastNumber uint64
}

// Code implements codec.Value.
func (m *RetiredSegments) Code(c *codec.Coder) {
	codec.Slice(c, &m.Segments, codec.Uint)
	codec.Uint(c, &m.LastNumber)
}
