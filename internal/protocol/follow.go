package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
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
	// RelayBlocksCall goes from a gateway to one with a lower ID.
	RelayBlocksCall = defineCall[FollowBlocks, RelayedPages](28, "RelayBlocks", func(*FollowBlocks) Profile {
		return FollowHistoryCall.GetProfile(nil)
	})
	// ConfirmLeaderOutage succeeds on a node that refuses this FollowHistory only because neither the leader nor all resolvers respond,
	// if a quorum of every shard responds, and ProbeLeader succeeds on no log server.
	ConfirmLeaderOutage = defineCall[FollowHistory, Empty](119, "ConfirmLeaderOutage", func(*FollowHistory) Profile {
		return Profile{Class: BulkClass}
	})
	// ProbeLeader succeeds if a leader responds to the called node, or to a node to which it reports tails, directly or not.
	ProbeLeader = defineCall[Empty, Empty](120, "ProbeLeader", func(*Empty) Profile { return Profile{Class: ControlClass} })
	// GetFollowLoad goes to a gateway to which a follower might move.
	GetFollowLoad = defineCall[Empty, FollowLoad](29, "GetFollowLoad", func(*Empty) Profile { return Profile{Class: BulkClass} })
)

// FollowLoad measures a node's work for followers.
type FollowLoad uint64

// StreamLoad is the FollowLoad of sending every page once.
const StreamLoad = 100

// DegradedLoad is added by a node that is starved of processor time or isolated. It exceeds any other load.
const DegradedLoad = 1_000_000 * StreamLoad

// IsHigh reports whether l exceeds two streams. Fewer are not worth a further gateway's stream.
func (l *FollowLoad) IsHigh() bool { return *l > 5*StreamLoad/2 }

// Code implements codec.Value.
func (l *FollowLoad) Code(c *codec.Coder) { codec.Uint(c, l) }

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
	// Head is the sender's.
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

// RelayedPages responds to RelayBlocksCall.
type RelayedPages struct {
	// Pages are the responses to consecutive FollowBlocks. There is none while the gateway knows no head.
	Pages []BlockPage
}

// Code implements codec.Value.
func (m *RelayedPages) Code(c *codec.Coder) { codec.Values(c, &m.Pages) }

// GetPayloadSize implements Sized.
func (m *RelayedPages) GetPayloadSize() (size int) {
	for index := range m.Pages {
		size += m.Pages[index].GetPayloadSize()
	}
	return size
}

// FollowHistory asks for the changes that match Filter, from position From on.
type FollowHistory struct {
	Filter
	From uint64
	// IsFromGateway marks the request of a gateway for its HTTP followers.
	IsFromGateway bool
}

// Code implements codec.Value.
func (m *FollowHistory) Code(c *codec.Coder) {
	m.Filter.Code(c)
	codec.Uint(c, &m.From)
	c.Bool(&m.IsFromGateway)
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
	// Node is the sender, which has Load.
	Node cluster.NodeID
	Load FollowLoad
}

// Code implements codec.Value.
func (m *FollowPage) Code(c *codec.Coder) {
	m.HistoryPage.Code(c)
	codec.Uint(c, &m.Node)
	m.Load.Code(c)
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
