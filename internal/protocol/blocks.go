package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// ReadBlocks asks a resolver for the blocks of its history that hold the positions from From through To.
// A resolver that has not reached To fails as Unavailable. The response is Blocks.
type ReadBlocks struct {
	From, To    uint64
	NewestFirst bool
	// Positions, if not empty, selects only the blocks that hold these. They are in the range, and sorted in its direction.
	Positions []uint64
	// IsPoint asks for a point read. Its response ends before a block that is in the archive or exceeds MaxPointBytes, so it may be empty.
	IsPoint bool
}

// IsEmpty reports whether m selects nothing.
func (m *ReadBlocks) IsEmpty() bool { return m.From > m.To }

// GetFirstPosition returns the position whose block comes first.
func (m *ReadBlocks) GetFirstPosition() uint64 {
	switch {
	case len(m.Positions) > 0:
		return m.Positions[0]
	case m.NewestFirst:
		return m.To
	}
	return m.From
}

// SkipRange removes the first block from m. That has the positions from first, which is at least 1, through last.
func (m *ReadBlocks) SkipRange(first, last uint64) {
	for len(m.Positions) > 0 && first <= m.Positions[0] && m.Positions[0] <= last {
		if m.Positions = m.Positions[1:]; len(m.Positions) == 0 {
			m.From, m.To = 1, 0
			return
		}
	}
	if m.NewestFirst {
		m.To = first - 1
	} else {
		m.From = last + 1
	}
}

// Code implements codec.Value.
func (m *ReadBlocks) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	c.Bool(&m.NewestFirst)
	codec.Slice(c, &m.Positions, codec.Uint)
	c.Bool(&m.IsPoint)
}

func getBlocksProfile(request *ReadBlocks) Profile {
	if request.IsPoint {
		return Profile{Class: PointClass, ResponseBytes: MaxPointBytes}
	}
	return getPageProfile(request)
}

// Blocks has the first of the requested blocks, in the direction of the request, up to a byte limit that always admits one.
type Blocks struct {
	Blocks [][]byte
}

// Code implements codec.Value.
func (m *Blocks) Code(c *codec.Coder) { codec.Slice(c, &m.Blocks, (*codec.Coder).Bytes) }

// GetPayloadSize implements Sized.
func (m *Blocks) GetPayloadSize() int { return sumLengths(m.Blocks) }
