package content

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/s2"
)

// A small file is an S2 block under a Huffman code. The zstd encoder has a 256 KiB hash table whatever
// the input, and between two saves that leaves the cache; S2 sizes its table by the input (journal/save-path.md).
const (
	maxS2FileBytes = 8<<10 - 1 // part of the stored format
	// The Huffman code applies to blocks of these sizes. The upper one exceeds s2.MaxEncodedLen of any small file.
	minHuffmanBlockBytes = 64
	maxHuffmanBlockBytes = 2 * maxS2FileBytes
)

type s2Scratch struct {
	huffman huff0.Scratch
	block   [maxHuffmanBlockBytes]byte
}

var (
	s2EncoderPool = sync.Pool{New: func() any { return &s2Scratch{huffman: huff0.Scratch{Reuse: huff0.ReusePolicyNone}} }}
	s2DecoderPool = sync.Pool{New: func() any { return new(s2Scratch) }}
)

// appendS2 takes at most maxS2FileBytes.
func appendS2(output, data []byte) []byte {
	scratch := s2EncoderPool.Get().(*s2Scratch)
	defer s2EncoderPool.Put(scratch)
	block := s2.Encode(scratch.block[:], data)
	if len(block) >= minHuffmanBlockBytes {
		if coded, _, err := huff0.Compress4X(block, &scratch.huffman); err == nil {
			return append(binary.AppendUvarint(output, uint64(len(block))), coded...)
		}
	}
	return append(append(output, 0), block...)
}

// decodeS2 reuses the capacity of buffer, or allocates the size that the block declares, at most maxSize.
func decodeS2(buffer, stored []byte, maxSize uint64) (data []byte, err error) {
	blockSize, byteCount := binary.Uvarint(stored)
	if byteCount <= 0 || blockSize != 0 && (blockSize < minHuffmanBlockBytes || blockSize > maxHuffmanBlockBytes) {
		return nil, fmt.Errorf("S2 block length must be 0, or %d to %d bytes", minHuffmanBlockBytes, maxHuffmanBlockBytes)
	}
	block := stored[byteCount:]
	if blockSize > 0 {
		scratch := s2DecoderPool.Get().(*s2Scratch)
		defer s2DecoderPool.Put(scratch)
		if _, block, err = huff0.ReadTable(block, &scratch.huffman); err == nil {
			block, err = scratch.huffman.Decoder().Decompress4X(scratch.block[:0:blockSize], block)
		}
		if err != nil {
			return nil, fmt.Errorf("the Huffman code of an S2 block: %w", err)
		}
	}
	maxSize = min(maxSize, maxS2FileBytes)
	if size, err := s2.DecodedLen(block); err != nil || uint64(size) > maxSize {
		return nil, fmt.Errorf("S2 block must declare a size of at most %d bytes", maxSize)
	}
	return s2.Decode(buffer, block)
}
