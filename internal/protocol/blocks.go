package protocol

import "github.com/civet-labs/cutlog/internal/platform/codec"

// ReadBlocks asks a resolver for the blocks of its history that hold the positions from From through To.
// A resolver that has not reached To fails as Unavailable. The response is Blocks.
type ReadBlocks struct {
	From, To    uint64
	NewestFirst bool
}

// Code implements codec.Value.
func (m *ReadBlocks) Code(c *codec.Coder) {
	codec.Uint(c, &m.From)
	codec.Uint(c, &m.To)
	c.Bool(&m.NewestFirst)
}

// Blocks has the first of the requested blocks, in the direction of the request, up to a byte limit that always admits one.
type Blocks struct {
	Blocks [][]byte
}

// Code implements codec.Value.
func (m *Blocks) Code(c *codec.Coder) { codec.Slice(c, &m.Blocks, (*codec.Coder).Bytes) }

// GetPayloadSize implements Sized.
func (m *Blocks) GetPayloadSize() int { return sumLengths(m.Blocks) }
