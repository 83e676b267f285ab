package feedsource

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
)

const (
	// An outcome with more than maxImmediateConflictCount conflicts is read from the history, off the save path.
	maxImmediateConflictCount = 4096
	// A message ends with the batch that takes it to targetMessageBytes, so it rarely needs the bulk connection.
	targetMessageBytes = 160 << 10
	batchOverheadBytes = 256
)

// Batch is the feed's form of one block. It is encoded once for all streams, and immutable.
type Batch struct {
	after, through change.Head
	rows, outcomes itemList
}

// itemList is a concatenation of encoded values, each of which belongs to a slot.
type itemList struct {
	data  []byte
	items []item
}

type item struct {
	// end is the offset in data after the value.
	end  uint32
	slot cluster.Slot
}

func (l *itemList) appendItem(slot cluster.Slot, value codec.Value) {
	const maxRowBytes = change.MaxPathBytes + 256
	l.data = codec.Append(codec.Grow(l.data, maxRowBytes), value)
	l.items = append(l.items, item{uint32(len(l.data)), slot})
}

// takeCopy empties l, and keeps its memory.
func (l *itemList) takeCopy() itemList {
	copied := itemList{codec.AppendInChunks(make([]byte, 0, len(l.data)), l.data), slices.Clone(l.items)}
	l.data, l.items = l.data[:0], l.items[:0]
	return copied
}

// batchBuilder holds the memory that BuildBatch reuses.
type batchBuilder struct {
	rows, outcomes itemList
	outcome        protocol.LogOutcome
}

var builderPool = sync.Pool{New: func() any { return new(batchBuilder) }}

// BuildBatch returns the batch of source, which shares no memory with it.
func BuildBatch(source *block.Block) *Batch {
	b := builderPool.Get().(*batchBuilder)
	defer builderPool.Put(b)
	for row := range source.ListRows() {
		slot := row.GetSlot()
		if b.rows.appendItem(slot, row); row.Kind == protocol.ReceiptRow {
			b.outcomes.appendItem(slot, b.buildOutcome(row.Position, source.GetRecord(row.Position)))
		}
	}
	return &Batch{source.After, source.Through, b.rows.takeCopy(), b.outcomes.takeCopy()}
}

func (b *batchBuilder) buildOutcome(position uint64, record *block.Record) *protocol.LogOutcome {
	outcome := change.Outcome{Status: record.Status, Position: position, Conflicts: b.outcome.Outcome.Conflicts[:0]}
	if len(record.Conflicts) <= maxImmediateConflictCount && !record.HasDeferredWinner() {
		outcome.Conflicts = record.AppendConflicts(outcome.Conflicts)
	}
	b.outcome = protocol.LogOutcome{Log: record.Log, Sequence: record.Sequence, Segment: record.Segment, Outcome: outcome}
	return &b.outcome
}

func (b *Batch) getMemoryBytes() int {
	const itemBytes = 8
	return batchOverheadBytes + len(b.rows.data) + len(b.outcomes.data) + itemBytes*(len(b.rows.items)+len(b.outcomes.items))
}

// Selection is what a stream takes from each batch.
type Selection struct {
	Lane                int
	StreamID            uint64
	Slots, OutcomeSlots cluster.SlotSet
}

// itemSelector collects the values of some slots from consecutive lists.
type itemSelector struct {
	// shared has the lists that were taken whole. selected has single values, and is reused for the next message.
	shared, selected [][]byte
}

// addList returns the number of bytes that it took. slots is the same for all lists of a message.
func (s *itemSelector) addList(list *itemList, slots *cluster.SlotSet) (byteCount int) {
	if *slots == cluster.AllSlots {
		s.shared = append(s.shared, list.data)
		return len(list.data)
	}
	start := uint32(0)
	for _, next := range list.items {
		if slots.Contains(next.slot) {
			value := list.data[start:next.end]
			prefetch.Slice(value)
			s.selected, byteCount = append(s.selected, value), byteCount+len(value)
		}
		start = next.end
	}
	return byteCount
}

// takeParts copies the single values, so that a message which waits for its connection does not retain their batches.
func (s *itemSelector) takeParts() (parts [][]byte) {
	if parts, s.shared = s.shared, nil; len(s.selected) > 0 {
		parts = [][]byte{bytes.Join(s.selected, nil)}
		clear(s.selected)
		s.selected = s.selected[:0]
	}
	return parts
}

// messageBuilder joins consecutive batches into one message.
type messageBuilder struct {
	targetBytes int
	Selection
	message        *protocol.Feed
	rows, outcomes itemSelector
	byteCount      int
}

func (b *messageBuilder) isFull() bool {
	return b.byteCount >= cmp.Or(b.targetBytes, targetMessageBytes)
}

func (b *messageBuilder) addBatch(batch *Batch) {
	if b.message == nil {
		b.message = &protocol.Feed{Stream: b.StreamID, After: batch.after}
	}
	b.message.Through = batch.through
	b.byteCount += b.rows.addList(&batch.rows, &b.Slots) + b.outcomes.addList(&batch.outcomes, &b.OutcomeSlots)
}

func (b *messageBuilder) takeMessage() *protocol.Feed {
	message := b.message
	if message != nil {
		message.Rows, message.Outcomes = b.rows.takeParts(), b.outcomes.takeParts()
	}
	b.message, b.byteCount = nil, 0
	return message
}
