package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// WinnerQuery selects the last deletion of the file at Path or, with IsDirectory, the first file below Path whose path exceeds After.
type WinnerQuery struct {
	Path        string
	IsDirectory bool
	After       string
}

// Code implements codec.Value.
func (q *WinnerQuery) Code(c *codec.Coder) {
	c.String(&q.Path)
	c.Bool(&q.IsDirectory)
	c.String(&q.After)
}

// Winner is the result of a WinnerQuery. Position is 0 if nothing matches. Path is set only for a directory's file.
type Winner struct {
	Path     string
	Position uint64
}

// Code implements codec.Value.
func (w *Winner) Code(c *codec.Coder) {
	c.String(&w.Path)
	c.Position(&w.Position)
}

// ReadWinners runs Queries on Slots at a published position. The response is Winners.
type ReadWinners struct {
	SlotRequest
	Slots    cluster.SlotSet
	Position uint64
	Queries  []WinnerQuery
}

// Code implements codec.Value.
func (m *ReadWinners) Code(c *codec.Coder) {
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
	codec.Uint(c, &m.Position)
	codec.Values(c, &m.Queries)
}

// Winners has the results of the first queries of ReadWinners, and at least one.
type Winners struct {
	SlotResponse
	Winners []Winner
}

// Code implements codec.Value.
func (m *Winners) Code(c *codec.Coder) {
	codec.Optional(c, &m.NewView)
	codec.Values(c, &m.Winners)
}
