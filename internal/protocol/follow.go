package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// FollowWait bounds the wait of a follow call for new changes, so a longer silence is a fault.
const FollowWait = 250 * time.Millisecond

var (
	// FollowBlocksCall goes to a resolver. It is hedged even during FollowWait, because a resolver cannot tell that it lags.
	FollowBlocksCall = defineCall[FollowBlocks, BlockPage](63, "FollowBlocks", func(*FollowBlocks) Profile {
		return Profile{Class: BulkClass, ResponseBytes: typicalPageBytes, IsLongPoll: true}
	})
	// FollowHistoryCall goes to a gateway or, as the fallback, to an indexer.
	FollowHistoryCall = defineCall[FollowHistory, FollowPage](27, "FollowHistory", func(*FollowHistory) Profile {
		return Profile{Class: BulkClass, ResponseBytes: typicalPageBytes, IsLongPoll: true, UnhedgedWait: FollowWait}
	})
)

// FollowBlocks asks for the blocks after a position.
type FollowBlocks struct {
	After uint64
	// OnlyHead asks for an immediate response without blocks.
	OnlyHead bool
}

// Code implements codec.Value.
func (m *FollowBlocks) Code(c *codec.Coder) {
	codec.Uint(c, &m.After)
	c.Bool(&m.OnlyHead)
}

// BlockPage responds to FollowBlocks. If the resolver has nothing after the requested position, only Head is set.
type BlockPage struct {
	// Head is the resolver's.
	Head change.Head
	// After is at the requested position, and Through is the end of Compressed.
	After, Through change.Head
	// Compressed is input for block.DecodePage.
	Compressed []byte
}

// Code implements codec.Value.
func (m *BlockPage) Code(c *codec.Coder) {
	m.Head.Code(c)
	m.After.Code(c)
	m.Through.Code(c)
	c.Bytes(&m.Compressed)
}

// GetPayloadSize implements Sized.
func (m *BlockPage) GetPayloadSize() int { return len(m.Compressed) }

// FollowHistory asks for the changes that match Filter, from position From on.
type FollowHistory struct {
	Filter
	From uint64
}

// Code implements codec.Value.
func (m *FollowHistory) Code(c *codec.Coder) {
	m.Filter.Code(c)
	codec.Uint(c, &m.From)
}

// CompleteConflicts replaces the conflicts of a change whose block defers a winner.
type CompleteConflicts struct {
	Position  uint64
	Conflicts []change.Conflict
}

// Code implements codec.Value.
func (m *CompleteConflicts) Code(c *codec.Coder) {
	c.Position(&m.Position)
	codec.Values(c, &m.Conflicts)
}

// FollowPage responds to FollowHistory: with a filter, in Changes, and otherwise in Compressed.
// If the node has not reached the position before From, Next is below From.
type FollowPage struct {
	HistoryPage
	// Compressed has that field of consecutive BlockPages. The first may start before From.
	Compressed [][]byte
	// Conflicts belongs to Compressed, and is in position order.
	Conflicts []CompleteConflicts
}

// Code implements codec.Value.
func (m *FollowPage) Code(c *codec.Coder) {
	m.HistoryPage.Code(c)
	codec.Values(c, &m.Conflicts)
	codec.Slice(c, &m.Compressed, (*codec.Coder).Bytes)
}

// GetPayloadSize implements Sized, with an estimate.
func (m *FollowPage) GetPayloadSize() int {
	size := m.HistoryPage.GetPayloadSize() + sumLengths(m.Compressed)
	for _, complete := range m.Conflicts {
		size += estimateOutcomeSize(&change.Outcome{Conflicts: complete.Conflicts})
	}
	return size
}
