package protocol

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// ReadSlotChunkCall copies slots between indexers. It is not idempotent: after a failure, the caller starts another transfer.
var ReadSlotChunkCall = defineCall[ReadSlotChunk, SlotChunk](46, "ReadSlotChunk", getPageProfile)

// ReadSlotChunk asks for the next bytes of the export of Slots.
type ReadSlotChunk struct {
	// Transfer is random, and the same in all requests of one copy.
	Transfer uint64
	IsFirst  bool
	Slots    cluster.SlotSet
	// After is the lowest position of the caller's Slots. An indexer that has none of them after it refuses.
	After uint64
}

// Code implements codec.Value.
func (m *ReadSlotChunk) Code(c *codec.Coder) {
	codec.Uint(c, &m.Transfer)
	c.Bool(&m.IsFirst)
	m.Slots.Code(c)
	codec.Uint(c, &m.After)
}

// SlotChunk is a part of an export.
type SlotChunk struct {
	Data   []byte
	IsLast bool
}

// Code implements codec.Value.
func (m *SlotChunk) Code(c *codec.Coder) {
	c.Bytes(&m.Data)
	c.Bool(&m.IsLast)
}

// GetPayloadSize implements Sized.
func (m *SlotChunk) GetPayloadSize() int { return len(m.Data) }

// ReadCachedPartCall asks an indexer for the content of one put, from its own tables alone.
var ReadCachedPartCall = defineCall[VerifyContent, CachedPart](47, "ReadCachedPart", getPageProfile)

// CachedPart has a nil Part if the indexer lacks the content.
type CachedPart struct{ Part *content.Part }

// Code implements codec.Value.
func (m *CachedPart) Code(c *codec.Coder) { codec.Optional(c, &m.Part) }
