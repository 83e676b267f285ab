package content

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// This file writes standard zstd frames (RFC 8878) for small inputs. For those, the library's
// encoder spends most of its time on cache misses in a 256 KiB hash table, and on building entropy
// tables. This one has an 8 KiB table and uses the format's predefined ones (journal/save-path.md).

const (
	// A 2-byte frame size starts at 256. From 8 KiB on, the library's frames are over 5% smaller.
	minSmallFrameBytes = 256
	maxSmallFrameBytes = 8<<10 - 1

	frameMagic = 0xfd2fb528
	// frameDescriptor declares a single segment, a 2-byte size and no checksum.
	frameDescriptor = 0x60
	// A block header has the flag of the last block, a type and, from bit 3, a size.
	blockHeaderBytes    = 3
	lastRawBlock        = 1
	lastCompressedBlock = 1 | 2<<1
	// A literals header has a type, a size format and, from bit 4, the sizes.
	rawLiterals     = 0 | 3<<2
	huffmanLiterals = 2 | 2<<2

	hashBits      = 12
	minMatchBytes = 5
	wordBytes     = 8
)

type smallEncoder struct {
	// positions maps the hash of minMatchBytes to where they last occurred.
	positions [1 << hashBits]uint16
	literals  []byte
	sequences []sequence
	huffman   huff0.Scratch
}

var smallEncoderPool = sync.Pool{New: func() any { return &smallEncoder{huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}

// appendSmallFrame needs minSmallFrameBytes to maxSmallFrameBytes of data.
func appendSmallFrame(output, data []byte) []byte {
	e := smallEncoderPool.Get().(*smallEncoder)
	defer smallEncoderPool.Put(e)
	output = append(binary.LittleEndian.AppendUint32(output, frameMagic), frameDescriptor)
	output = binary.LittleEndian.AppendUint16(output, uint16(len(data)-minSmallFrameBytes))
	headerOffset := len(output)
	e.findMatches(data)
	output = appendSequences(e.appendLiterals(appendUint24(output, 0)), e.sequences)
	blockSize := len(output) - headerOffset - blockHeaderBytes
	if blockSize >= len(data) {
		return append(appendUint24(output[:headerOffset], lastRawBlock|len(data)<<3), data...)
	}
	appendUint24(output[:headerOffset], lastCompressedBlock|blockSize<<3)
	return output
}

func appendUint24(output []byte, value int) []byte {
	return append(output, byte(value), byte(value>>8), byte(value>>16))
}

func loadWord(data []byte, offset int) uint64 { return binary.LittleEndian.Uint64(data[offset:]) }

func hashPrefix(word uint64) uint64 {
	return (word << (64 - 8*minMatchBytes)) * 0x9e3779b185ebca87 >> (64 - hashBits)
}

// findMatches greedily splits data into e.sequences and e.literals.
func (e *smallEncoder) findMatches(data []byte) {
	clear(e.positions[:])
	e.literals, e.sequences = e.literals[:0], e.sequences[:0]
	literalStart, lastWord := 0, len(data)-wordBytes
	for position := 1; position <= lastWord; {
		word := loadWord(data, position)
		slot := &e.positions[hashPrefix(word)]
		source := int(*slot)
		*slot = uint16(position)
		if (loadWord(data, source)^word)<<(64-8*minMatchBytes) != 0 {
			position += 1 + (position-literalStart)>>6 // skips faster through incompressible data
			continue
		}
		distance := position - source
		end := findMatchEnd(data, position+minMatchBytes, distance)
		for position > literalStart && position > distance && data[position-1] == data[position-1-distance] {
			position--
		}
		e.literals = append(e.literals, data[literalStart:position]...)
		e.sequences = append(e.sequences, sequence{uint16(position - literalStart), uint16(end - position), uint16(distance)})
		if end <= lastWord {
			e.positions[hashPrefix(loadWord(data, position+1))] = uint16(position + 1)
			e.positions[hashPrefix(loadWord(data, end-2))] = uint16(end - 2)
		}
		position, literalStart = end, end
	}
	e.literals = append(e.literals, data[literalStart:]...)
}

// findMatchEnd returns the first offset from end on whose byte differs from the one at distance before it.
func findMatchEnd(data []byte, end, distance int) int {
	for ; end+wordBytes <= len(data); end += wordBytes {
		if difference := loadWord(data, end) ^ loadWord(data, end-distance); difference != 0 {
			return end + bits.TrailingZeros64(difference)/8
		}
	}
	for end < len(data) && data[end] == data[end-distance] {
		end++
	}
	return end
}

func (e *smallEncoder) appendLiterals(output []byte) []byte {
	compressed, _, err := huff0.Compress4X(e.literals, &e.huffman)
	if err != nil { // the literals are too few, all equal, or incompressible
		return append(appendUint24(output, rawLiterals|len(e.literals)<<4), e.literals...)
	}
	return append(binary.LittleEndian.AppendUint32(output, uint32(huffmanLiterals|len(e.literals)<<4|len(compressed)<<18)), compressed...)
}
