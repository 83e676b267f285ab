package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages that carry the resolved history from a resolver to an indexer.

func init() {
	register[WatchFeed](130)
	register[FeedStatus](131)
	register[Feed](132)
}

// An indexer has at most one stream in each lane.
const (
	// LiveLane carries the outcomes of the assigned slots, and the rows of the slots that are current.
	LiveLane = iota
	// CatchUpLane carries only rows, of slots that are behind. It has the lower priority.
	CatchUpLane
	LaneCount
)

const (
	// FeedLease is how long a resolver serves an indexer's streams after its last WatchFeed.
	FeedLease = 4 * time.Second
	// A resolver sends a FeedStatus to an indexer whose streams have had no message for FeedKeepAlive.
	FeedKeepAlive = 100 * time.Millisecond
	// FeedWindowBytes is the flow control: a resolver starts another Feed only
	// while the stream's unacknowledged messages have fewer bytes, by Feed.GetWindowBytes.
	FeedWindowBytes = 4 << 20
)

// FeedStream describes the stream that an indexer requests in one lane.
type FeedStream struct {
	// ID is 0 for no stream. Any ID but the lane's current one replaces that stream, and starts after After.
	ID uint64
	// The stream has the rows of Slots, and the outcomes of the agents of OutcomeSlots.
	Slots, OutcomeSlots cluster.SlotSet
	// After acknowledges the positions through it. It is the only field that changes under one ID.
	After uint64
	// Through, if not 0, is the position at which the stream's last message must end.
	Through uint64
}

// Code implements codec.Value.
func (s *FeedStream) Code(c *codec.Coder) {
	codec.Uint(c, &s.ID)
	s.Slots.Code(c)
	s.OutcomeSlots.Code(c)
	codec.Uint(c, &s.After)
	codec.Uint(c, &s.Through)
}

// WatchFeed sets, acknowledges and renews all of an indexer's streams from one resolver.
// The response is always FeedStatus, so one without streams is a probe.
type WatchFeed struct {
	// Time is the sender's clock, in nanoseconds.
	Time    uint64
	Streams [LaneCount]FeedStream
}

// Code implements codec.Value.
func (m *WatchFeed) Code(c *codec.Coder) {
	codec.Uint(c, &m.Time)
	for lane := range m.Streams {
		m.Streams[lane].Code(c)
	}
}

// StreamProgress is the last position that a resolver has sent in the stream ID.
type StreamProgress struct {
	ID, SentPosition uint64
}

// FeedStatus is a resolver's progress. A resolver that is loading its state sends none.
type FeedStatus struct {
	// Head is the last resolved position and its hashes.
	change.Head
	// HasCaughtUp means that, since it loaded its state, the resolver has reached a position that a sequencer reported as its last.
	HasCaughtUp bool
	// WatchTime is the Time of the last WatchFeed that the resolver had handled.
	WatchTime uint64
	// Streams lets the indexer notice a lost Feed. It then starts a new stream; a resolver never retransmits.
	Streams [LaneCount]StreamProgress
}

// Code implements codec.Value.
func (m *FeedStatus) Code(c *codec.Coder) {
	m.Head.Code(c)
	c.Bool(&m.HasCaughtUp)
	codec.Uint(c, &m.WatchTime)
	for lane := range m.Streams {
		codec.Uint(c, &m.Streams[lane].ID)
		codec.Uint(c, &m.Streams[lane].SentPosition)
	}
}

// Feed holds everything of one stream for the positions after After and through Through: at least one, and only whole changes.
type Feed struct {
	Stream         uint64
	After, Through change.Head
	// Rows has the rows of the stream's slots. Each element is input for DecodeRows. The rows of one slot are in position order.
	Rows [][]byte
	// Outcomes has the stream's outcomes in position order. Each element is a concatenation of LogOutcome.
	// A change that lost has no conflicts here if only the history has them.
	Outcomes [][]byte
}

// Code implements codec.Value.
func (m *Feed) Code(c *codec.Coder) {
	codec.Uint(c, &m.Stream)
	m.After.Code(c)
	m.Through.Code(c)
	codec.Slice(c, &m.Rows, (*codec.Coder).Bytes)
	codec.Slice(c, &m.Outcomes, (*codec.Coder).Bytes)
}

// GetPayloadSize implements Sized.
func (m *Feed) GetPayloadSize() int { return sumLengths(m.Rows) + sumLengths(m.Outcomes) }

// GetWindowBytes adds a charge to the payload, which bounds a window of nearly empty messages.
func (m *Feed) GetWindowBytes() int { return m.GetPayloadSize() + FeedWindowBytes/2048 }
