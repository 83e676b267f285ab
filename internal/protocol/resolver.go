package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// The calls that resolvers serve, to indexers and to each other.
var (
	ReadBlocksCall             = defineCall[ReadBlocks, Blocks](60, "ReadBlocks", getPageProfile)
	ReadResolverStateCall      = defineCall[ReadResolverState, ResolverState](61, "ReadResolverState", getControlProfile)
	ReadResolverStatisticsCall = defineCall[Empty, Statistics](62, "ReadResolverStatistics", getControlProfile)
)

// ReadResolverState asks for a resolver's hashes at Position or, if it has not reached that, at its last position.
type ReadResolverState struct {
	Position uint64
}

// Code implements codec.Value.
func (m *ReadResolverState) Code(c *codec.Coder) { codec.Uint(c, &m.Position) }

// ResolverState is the response to ReadResolverState.
type ResolverState struct {
	change.Head
	// IsDisputed means that the resolver's history differs from a peer's.
	IsDisputed bool
}

// Code implements codec.Value.
func (m *ResolverState) Code(c *codec.Coder) {
	m.Head.Code(c)
	c.Bool(&m.IsDisputed)
}
