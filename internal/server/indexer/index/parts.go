package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// maxPartBytes bounds a row's value. Each flush and compaction copies a value several times without
// preemption, which stalled a garbage collection, and so the outcomes, for up to 70 ms (journal/isolation.md).
const maxPartBytes = 128 << 10

func makePartKey(epoch uint32, lastPosition uint64, part int) []byte {
	return binary.BigEndian.AppendUint16(appendPosition(appendEpochPrefix(nil, epoch, partKind), lastPosition), uint16(part))
}

// countRows returns at least the number of rows that setBlockRows adds.
func (b block) countRows() int { return len(b.getData())/maxPartBytes + 3 }

// setBlockRows adds a block to the batch. A large one has an empty row, and its data in parts.
func (w *writer) setBlockRows(source block) {
	epoch, data := w.getEpoch(source.lastPosition), source.getData()
	key := appendPosition(appendEpochPrefix(nil, epoch, blockKind), source.lastPosition)
	if len(data) <= maxPartBytes {
		setRow(w.batch, key, data)
		return
	}
	setRow(w.batch, key, nil)
	part := 0
	for chunk := range slices.Chunk(data, maxPartBytes) {
		setRow(w.batch, makePartKey(epoch, source.lastPosition, part), chunk)
		part++
	}
	if w.formatVersion.Load() < partsFormatVersion {
		w.setFormat(w.batch, partsFormatVersion)
	}
}

// appendParts appends the data of a block whose row is empty.
func (r *reader) appendParts(data []byte, lastPosition uint64) []byte {
	for part := 0; ; part++ {
		expectedKey := makePartKey(r.getEpoch(lastPosition), lastPosition, part)
		key, value := r.seekRow(lastPosition, expectedKey)
		if !bytes.Equal(key, expectedKey) {
			if part == 0 {
				r.checkIntact(fmt.Errorf("the block that ends at position %d has no data", lastPosition))
			}
			return data
		}
		if cap(data)-len(data) < len(value) {
			data = codec.Grow(data, len(data)+len(value))
		}
		data = append(data, value...)
	}
}
