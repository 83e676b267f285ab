package feedsource

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/block"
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
	rows, outcomes []byte
	index          []rowEntry
}

// rowEntry is a row's slot in the low byte, and its length above that.
type rowEntry uint32

// BatchBuilder holds the memory that BuildBatch reuses.
type BatchBuilder struct {
	scratch   Batch
	outcome   protocol.FeedOutcome
	conflicts protocol.ConflictList
}

// BuildBatch returns the batch of source, which shares no memory with it.
func (b *BatchBuilder) BuildBatch(source *block.Block) *Batch {
	rows, outcomes, index := b.scratch.rows[:0], b.scratch.outcomes[:0], b.scratch.index[:0]
	for row := range source.ListRows() {
		const maxRowBytes = change.MaxPathBytes + 256
		start := len(rows)
		rows = codec.Append(codec.Grow(rows, maxRowBytes), row)
		index = append(index, rowEntry(len(rows)-start)<<8|rowEntry(row.GetSlot()))
	}
	for offset := range source.Records {
		outcomes = b.appendOutcome(outcomes, &source.Records[offset])
	}
	b.scratch.rows, b.scratch.outcomes, b.scratch.index = rows, outcomes, index
	data := append(codec.AppendInChunks(make([]byte, 0, len(rows)+len(outcomes)), rows), outcomes...)
	return &Batch{source.After, source.Through, data[:len(rows)], data[len(rows):], append([]rowEntry(nil), index...)}
}

func (b *BatchBuilder) appendOutcome(outcomes []byte, record *block.Record) []byte {
	outcome := &b.outcome
	outcome.Log, outcome.Sequence, outcome.Status = record.Log, record.Sequence, record.Status
	outcome.Agent, outcome.Conflicts = append(outcome.Agent[:0], record.Agent...), outcome.Conflicts[:0]
	if count := len(record.Conflicts); count > 0 && count <= maxImmediateConflictCount && !record.HasDeferredWinner() {
		b.conflicts = record.AppendConflicts(b.conflicts[:0])
		outcome.Conflicts = codec.Append(outcome.Conflicts, &b.conflicts)
	}
	return codec.Append(outcomes, outcome)
}

func (b *Batch) getMemoryBytes() int {
	return batchOverheadBytes + len(b.rows) + len(b.outcomes) + 4*len(b.index)
}

// Selection is what a stream takes from each batch.
type Selection struct {
	Lane     int
	StreamID uint64
	Slots    cluster.SlotSet
}

// messageBuilder joins consecutive batches into one message.
type messageBuilder struct {
	Selection
	message *protocol.Feed
	// rows is reused for the next message.
	rows        []byte
	sharedBytes int
}

func (b *messageBuilder) isFull() bool { return len(b.rows)+b.sharedBytes >= targetMessageBytes }

func (b *messageBuilder) addBatch(batch *Batch) {
	if b.message == nil {
		b.message = &protocol.Feed{Stream: b.StreamID, After: batch.after}
	}
	if b.message.Through = batch.through; b.Lane == protocol.LiveLane {
		b.message.Outcomes, b.sharedBytes = append(b.message.Outcomes, batch.outcomes), b.sharedBytes+len(batch.outcomes)
	}
	if b.Slots == cluster.AllSlots {
		b.message.Rows, b.sharedBytes = append(b.message.Rows, batch.rows), b.sharedBytes+len(batch.rows)
		return
	}
	start := 0
	for _, entry := range batch.index {
		end := start + int(entry>>8)
		if b.Slots.Contains(cluster.Slot(entry)) {
			b.rows = append(codec.Grow(b.rows, end-start), batch.rows[start:end]...)
		}
		start = end
	}
}

func (b *messageBuilder) takeMessage() *protocol.Feed {
	message := b.message
	if len(b.rows) > 0 {
		message.Rows = [][]byte{codec.AppendInChunks(nil, b.rows)}
	}
	b.message, b.rows, b.sharedBytes = nil, b.rows[:0], 0
	return message
}
