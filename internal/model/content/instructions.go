package content

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

// Instructions rebuild a target from a base. They are a sequence of
//
//	uvarint literal length | literal | uvarint copy length | uvarint offset in the base
const (
	// blockBytes is the stride at which the base is indexed, and the shortest match.
	blockBytes = 16
	// compareBytes is the step at which long matches are extended with bytes.Equal.
	compareBytes = 256
	// The search skips one block for each literalBytesPerSkip since the last match, up to maxSkippedBlocks.
	literalBytesPerSkip, maxSkippedBlocks = 128, 3
)

// blockTable maps the hash of a block to an offset in the base. Candidates are
// compared with the target, so collisions only cost size.
type blockTable struct {
	offsets []uint32
	shift   int
}

var blockTablePool = sync.Pool{New: func() any { return new(blockTable) }}

func (t *blockTable) findEntry(block []byte) *uint32 {
	hash := binary.LittleEndian.Uint64(block)*0x9e3779b97f4a7c15 + binary.LittleEndian.Uint64(block[8:])
	return &t.offsets[hash*0xff51afd7ed558ccd>>t.shift]
}

// indexBase indexes every block of base[start:end], which is the part that the target changes.
// Elsewhere it indexes only enough to find a long run that the target repeats.
func (t *blockTable) indexBase(base []byte, start, end int) {
	indexBits := bits.Len(uint((end-start)/blockBytes+len(base)/compareBytes)) + 1
	t.offsets, t.shift = slices.Grow(t.offsets[:0], 1<<indexBits)[:1<<indexBits], 64-indexBits
	clear(t.offsets)
	for offset := 0; offset+blockBytes <= len(base); offset += compareBytes {
		*t.findEntry(base[offset:]) = uint32(offset)
	}
	for offset := start; offset+blockBytes <= end; offset += blockBytes {
		*t.findEntry(base[offset:]) = uint32(offset)
	}
}

func countCommonPrefix(left, right []byte) int {
	length, limit := 0, min(len(left), len(right))
	for length+compareBytes <= limit && bytes.Equal(left[length:length+compareBytes], right[length:length+compareBytes]) {
		length += compareBytes
	}
	for length < limit && left[length] == right[length] {
		length++
	}
	return length
}

func countCommonSuffix(left, right []byte) int {
	limit := min(len(left), len(right))
	left, right = left[len(left)-limit:], right[len(right)-limit:]
	start := limit
	for start >= compareBytes && bytes.Equal(left[start-compareBytes:start], right[start-compareBytes:start]) {
		start -= compareBytes
	}
	for start > 0 && left[start-1] == right[start-1] {
		start--
	}
	return limit - start
}

func appendInstruction(output, literal []byte, copyLength, copyOffset int) []byte {
	output = append(binary.AppendUvarint(output, uint64(len(literal))), literal...)
	return binary.AppendUvarint(binary.AppendUvarint(output, uint64(copyLength)), uint64(copyOffset))
}

// appendInstructions appends the instructions that turn base into target. It returns nil as soon as output would exceed maxBytes.
func appendInstructions(output, base, target []byte, maxBytes int) []byte {
	table := blockTablePool.Get().(*blockTable)
	defer blockTablePool.Put(table)
	// target[:covered] has instructions.
	covered := countCommonPrefix(base, target)
	suffixLength := countCommonSuffix(base[covered:], target[covered:])
	target = target[:len(target)-suffixLength]
	table.indexBase(base, covered, len(base)-suffixLength)
	output = appendInstruction(output, nil, covered, 0)
	for cursor := covered; cursor+blockBytes <= len(target) && len(base) >= blockBytes; {
		// A match that is found later rarely extends back by more than compareBytes.
		if len(output)+cursor-covered-compareBytes > maxBytes {
			return nil
		}
		offset := int(*table.findEntry(target[cursor:]))
		if [blockBytes]byte(base[offset:]) != [blockBytes]byte(target[cursor:]) {
			// A run of blockBytes offsets finds any match that covers it, so a long literal is searched only in some runs.
			if cursor++; (cursor-covered)%blockBytes == 0 {
				cursor += min((cursor-covered)/literalBytesPerSkip, maxSkippedBlocks) * blockBytes
			}
			continue
		}
		for cursor > covered && offset > 0 && base[offset-1] == target[cursor-1] {
			cursor, offset = cursor-1, offset-1
		}
		length := countCommonPrefix(base[offset:], target[cursor:])
		output = appendInstruction(output, target[covered:cursor], length, offset)
		cursor += length
		covered = cursor
	}
	if covered < len(target)+suffixLength {
		output = appendInstruction(output, target[covered:], suffixLength, len(base)-suffixLength)
	}
	if len(output) > maxBytes {
		return nil
	}
	return output
}
