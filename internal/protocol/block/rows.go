package block

import (
	"iter"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// ListRows yields the rows of b's changes in position order. A row is valid until the next one.
func (b *Block) ListRows() iter.Seq[*protocol.SlotRow] {
	return func(yield func(*protocol.SlotRow) bool) {
		var row protocol.SlotRow
		for index := range b.Records {
			if !b.Records[index].yieldRows(b.GetPosition(index), &row, yield) {
				return
			}
		}
	}
}

func (r *Record) yieldRows(position uint64, row *protocol.SlotRow, yield func(*protocol.SlotRow) bool) bool {
	resetRow := func(kind protocol.RowKind, key string) {
		*row = protocol.SlotRow{Kind: kind, Key: key, Position: position, Status: r.Status, Log: r.Log, Sequence: r.Sequence}
	}
	locator := change.Locator{Shard: r.Shard, Segment: r.Segment, Sequence: r.Sequence, RecordHash: r.RecordHash}
	for index := range r.Header.Operations {
		operation := &r.Header.Operations[index]
		if resetRow(protocol.RowKind(operation.Kind), operation.Path); operation.Kind != change.Assert {
			row.BaseVersion, row.BaseSequence = operation.BaseVersion, operation.BaseSequence
		}
		if operation.Kind == change.Put {
			locator.Offset, locator.Length, locator.Encoding = locator.Offset+locator.Length, operation.StoredSize, operation.Encoding
			row.Mode, row.Size, row.SHA256, row.Locator = operation.Mode, operation.Size, operation.SHA256, locator
			if r.Status == change.StatusApplied {
				row.Mode = r.Modes[index]
			}
		}
		if !yield(row) {
			return false
		}
	}
	for _, event := range r.Directories {
		directory := r.Header.Operations[event.Operation].Path[:event.PathLength]
		if !protocol.HasSubdirectoryRows(directory[:max(strings.LastIndexByte(directory, '/'), 0)]) {
			continue
		}
		if resetRow(protocol.CreateDirectoryRow, directory); event.IsRemoved {
			row.Kind = protocol.RemoveDirectoryRow
		}
		if !yield(row) {
			return false
		}
	}
	resetRow(protocol.ReceiptRow, r.Agent)
	return yield(row)
}
