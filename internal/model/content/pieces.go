package content

import (
	"encoding/binary"
	"errors"
	"slices"
	"sort"
)

// A pieceTable that reaches either bound is flattened, so that its memory does not depend on what a writer stored.
const (
	maxPieceCount   = 1 << 10
	maxLiteralBytes = 1 << 20
)

var errMalformedInstructions = errors.New("delta instruction is truncated or out of range")

// piece is bytes [start, end) of a version, which are at offset in the literals or in the base.
type piece struct {
	start, end, offset int
	isLiteral          bool
}

// pieceTable describes a version as runs of a base and of literals, so a chain of deltas copies the file once.
type pieceTable struct {
	base, literals []byte
	// next has the pieces of the version that applyInstructions is building.
	pieces, next []piece
}

func measurePieces(pieces []piece) (byteCount int) {
	if len(pieces) == 0 {
		return 0
	}
	return pieces[len(pieces)-1].end
}

func (t *pieceTable) reset(base []byte) {
	t.base, t.literals, t.pieces = base, t.literals[:0], append(t.pieces[:0], piece{end: len(base)})
}

func (t *pieceTable) isFull() bool {
	return len(t.pieces) >= maxPieceCount || len(t.literals) >= maxLiteralBytes
}

func (t *pieceTable) getBytes(p piece) []byte {
	if p.isLiteral {
		return t.literals[p.offset:][:p.end-p.start]
	}
	return t.base[p.offset:][:p.end-p.start]
}

// copyContent reuses the capacity of buffer, which must not overlap the base.
func (t *pieceTable) copyContent(buffer []byte) []byte {
	buffer = slices.Grow(buffer[:0], measurePieces(t.pieces))
	for _, p := range t.pieces {
		buffer = append(buffer, t.getBytes(p)...)
	}
	return buffer
}

// addLiteral extends the last piece if that ends where the literals do.
func (t *pieceTable) addLiteral(data []byte) {
	size, last := measurePieces(t.next), len(t.next)-1
	if last >= 0 && t.next[last].isLiteral && t.next[last].offset+size-t.next[last].start == len(t.literals) {
		t.next[last].end += len(data)
	} else if len(data) > 0 {
		t.next = append(t.next, piece{size, size + len(data), len(t.literals), true})
	}
	t.literals = append(t.literals, data...)
}

// addCopy adds bytes [start, end) of the current version to the next.
func (t *pieceTable) addCopy(start, end int) {
	for index := sort.Search(len(t.pieces), func(index int) bool { return t.pieces[index].end > start }); start < end; index++ {
		source, size := t.pieces[index], measurePieces(t.next)
		length := min(source.end, end) - start
		if copied := (piece{size, size + length, source.offset + start - source.start, source.isLiteral}); len(t.next) < maxPieceCount {
			t.next = append(t.next, copied)
		} else {
			t.addLiteral(t.getBytes(copied))
		}
		start += length
	}
}

// applyInstructions advances t to the target of instructions, which must have size bytes.
func (t *pieceTable) applyInstructions(instructions []byte, size int) error {
	t.next = t.next[:0]
	baseSize, isMalformed := measurePieces(t.pieces), false
	readLength := func(limit int) int {
		value, byteCount := binary.Uvarint(instructions)
		if byteCount <= 0 || value > uint64(limit) {
			isMalformed = true
			return 0
		}
		instructions = instructions[byteCount:]
		return int(value)
	}
	for len(instructions) > 0 && !isMalformed {
		literalLength := readLength(size - measurePieces(t.next))
		if literalLength > len(instructions) {
			return errMalformedInstructions
		}
		t.addLiteral(instructions[:literalLength])
		instructions = instructions[literalLength:]
		copyLength := readLength(min(size-measurePieces(t.next), baseSize))
		offset := readLength(baseSize - copyLength)
		t.addCopy(offset, offset+copyLength)
	}
	if isMalformed || measurePieces(t.next) != size {
		return errMalformedInstructions
	}
	t.pieces, t.next = t.next, t.pieces
	return nil
}
