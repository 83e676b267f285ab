package protocol

import (
	"time"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// WaitForTurnCall waits in the advisory queue of the agents that lost a change on one file. No save needs a turn.
var WaitForTurnCall = defineCall[WaitForTurn, Turn](70, "WaitForTurn", func(request *WaitForTurn) Profile {
	return Profile{Class: PointClass, IsLongPoll: true, UnhedgedWait: request.Wait + turnHedgeDelay}
})

// turnHedgeDelay keeps a busy indexer's callers from asking another, whose empty queue would give them a turn at once.
const turnHedgeDelay = 200 * time.Millisecond

// The limits to which an indexer reduces the durations of WaitForTurn.
const (
	MaxTurnWait     = time.Second
	MaxStallTimeout = time.Minute
)

// WaitForTurn is one long poll. It carries the caller's priority, so a repeated call keeps it, also on another indexer.
type WaitForTurn struct {
	SlotRequest
	Path string
	// FirstPosition is the position of the caller's first lost attempt. The lowest gets the next turn.
	FirstPosition uint64
	// StallTimeout is how long the caller lets another agent's turn last while the file does not change.
	StallTimeout time.Duration
	Wait         time.Duration
}

// Code implements codec.Value.
func (m *WaitForTurn) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	c.String(&m.Path)
	codec.Uint(c, &m.FirstPosition)
	codeMilliseconds(c, &m.StallTimeout)
	codeMilliseconds(c, &m.Wait)
}

// Turn is the response to WaitForTurn.
type Turn struct {
	SlotResponse
	// Position is 0 if Wait ended first. Otherwise it includes the change that ended the previous turn.
	Position uint64
}

// Code implements codec.Value.
func (m *Turn) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	c.Position(&m.Position)
}
