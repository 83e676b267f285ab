package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Messages between the sequencer leader and the indexers and resolvers that take over from others.

func init() {
	register[RequestSlotProof](160)
	register[SlotProof](161)
	register[RequestHistoryProof](162)
	register[HistoryProof](163)
}

// RequestSlotProof asks an indexer which slots it holds complete through Position. The response is SlotProof.
type RequestSlotProof struct {
	Nonce    uint64
	Position uint64
}

// Code implements codec.Value.
func (m *RequestSlotProof) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Position)
}

// SlotProof lists the slots that an indexer, in the boot Boot, can read at the requested
// position, and that its view of version ViewVersion assigns to it.
type SlotProof struct {
	Nonce       uint64
	Boot        BootID
	ViewVersion uint64
	Slots       cluster.SlotSet
}

// Code implements codec.Value.
func (m *SlotProof) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.ViewVersion)
	m.Slots.Code(c)
}

// RequestHistoryProof asks a resolver for its position. The response is HistoryProof.
type RequestHistoryProof struct {
	Nonce uint64
}

// Code implements codec.Value.
func (m *RequestHistoryProof) Code(c *codec.Coder) { codec.Uint(c, &m.Nonce) }

// HistoryProof says that a resolver, in the boot Boot, holds the history through Position.
type HistoryProof struct {
	Nonce    uint64
	Boot     BootID
	Position uint64
}

// Code implements codec.Value.
func (m *HistoryProof) Code(c *codec.Coder) {
	codec.Uint(c, &m.Nonce)
	codec.Uint(c, &m.Boot)
	codec.Uint(c, &m.Position)
}
