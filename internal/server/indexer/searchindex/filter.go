package searchindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/model/search"
)

// journal/search.md has the measurements behind these values.
const (
	gramBytes = 4
	// A filter is halved for as long as at most maxFillPercent of its bits are then set.
	maxFillPercent = 45
	// Edits only add bits, so a filter is built anew at maxExtendedFillPercent.
	maxExtendedFillPercent = 50
	maxFilterWords         = 1 << 17
	// Only the first maxLiteralBytes of a literal are tested.
	maxLiteralBytes = 64
)

// Filter is a Bloom filter, with one hash function, of the 4-grams of a file and its 8-grams of letters. Without the latter, an
// identifier of common words would select most large files. Its length is a power of two. Nil admits everything.
type Filter []uint64

// hashGram puts the best bits of a product first, because a small filter uses only those.
func hashGram(gram uint64) uint32 { return uint32(bits.ReverseBytes64(gram * 0x9e3779b97f4a7c15)) }

// Grams have caseBits set, which ignores the case of ASCII letters.
// Letters have letterBits set, as do the underscore and a few other bytes.
const caseBits, letterBits = 0x2020202020202020, 0x4040404040404040

func hashShortGram(text []byte) uint32 {
	return hashGram(uint64(binary.LittleEndian.Uint32(text) | caseBits>>32))
}

func hashLongGram(text []byte) uint32 { return hashGram(binary.LittleEndian.Uint64(text) | caseBits) }

func startsWithLongGram(text []byte) bool {
	return len(text) >= 8 && binary.LittleEndian.Uint64(text)&letterBits == letterBits
}

// markGrams sets the flag of each gram of text. The length of flags is a power of two.
func markGrams(flags, text []byte) {
	mask := uint32(len(flags) - 1)
	_ = flags[mask]
	for offset := 0; offset+16 <= len(text); offset += 8 {
		block := text[offset : offset+16 : offset+16]
		flags[hashShortGram(block[0:4])&mask], flags[hashShortGram(block[1:5])&mask] = 1, 1
		flags[hashShortGram(block[2:6])&mask], flags[hashShortGram(block[3:7])&mask] = 1, 1
		flags[hashShortGram(block[4:8])&mask], flags[hashShortGram(block[5:9])&mask] = 1, 1
		flags[hashShortGram(block[6:10])&mask], flags[hashShortGram(block[7:11])&mask] = 1, 1
		// A long gram that starts in the first half of block has the letters on both sides of the middle.
		first := bits.LeadingZeros64(^binary.LittleEndian.Uint64(block)&letterBits) / 8
		last := bits.TrailingZeros64(^binary.LittleEndian.Uint64(block[8:])&letterBits) / 8
		for start := 8 - first; start <= min(last, 7); start++ {
			flags[hashLongGram(block[start:])&mask] = 1
		}
	}
	for _, hash := range listGrams(text[max(len(text)-15, 0):]) {
		flags[hash&mask] = 1
	}
}

// listGrams returns the hashes that markGrams uses, for a short text.
func listGrams(text []byte) []uint32 {
	hashes := make([]uint32, 0, 2*len(text))
	for ; len(text) >= gramBytes; text = text[1:] {
		if hashes = append(hashes, hashShortGram(text)); startsWithLongGram(text) {
			hashes = append(hashes, hashLongGram(text))
		}
	}
	return hashes
}

// A filter is built with one byte for each bit, which is twice as fast as setting bits.
var flagPool = sync.Pool{New: func() any { return new([]byte) }}

// locateFlag returns the bit of a filter that packFlags makes of a flag.
func locateFlag(index uint32) uint32 { return index&^63 | index&7<<3 | index>>3&7 }

func packFlags(flags []byte) []uint64 {
	words := make([]uint64, len(flags)/64)
	for index := range words {
		block, word := (*[64]byte)(flags[64*index:]), uint64(0)
		for shift := range 8 {
			word |= binary.LittleEndian.Uint64(block[8*shift:]) << shift
		}
		words[index] = word
	}
	return words
}

func buildFilter(data []byte) Filter {
	buffer, flagCount := flagPool.Get().(*[]byte), 64*min(1<<bits.Len(uint(len(data)/48)), maxFilterWords)
	defer flagPool.Put(buffer)
	*buffer = append((*buffer)[:0], make([]byte, flagCount)...)
	markGrams(*buffer, search.FoldText(data))
	words := packFlags(*buffer)
	for half := len(words) / 2; half > 0; half /= 2 {
		setCount := 0
		for index, word := range words[half:] {
			setCount += bits.OnesCount64(words[index] | word)
		}
		if 100*setCount > maxFillPercent*64*half {
			break
		}
		for index, word := range words[half:] {
			words[index] |= word
		}
		words = words[:half]
	}
	return slices.Clone(words)
}

// extendFilter returns a copy of base with the grams around the edits of decoded, or nil if those are unknown or too many.
func extendFilter(base Filter, decoded content.Borrowed) Filter {
	// A gram stands for up to three times its bytes before search.FoldText.
	const marginBytes = 3 * 8
	if !decoded.HasEdits {
		return nil
	}
	filter, setCount := slices.Clone(base), 0
	for _, edit := range decoded.Edits {
		text := decoded.Data[max(edit.Start-marginBytes, 0):min(edit.End+marginBytes, len(decoded.Data))]
		if len(text) > len(decoded.Data)/4+2*marginBytes {
			return nil // buildFilter is faster
		}
		for _, hash := range listGrams(search.FoldText(text)) {
			bit := locateFlag(hash)
			filter[int(bit/64)&(len(filter)-1)] |= 1 << (bit % 64)
		}
	}
	for _, word := range filter {
		setCount += bits.OnesCount64(word)
	}
	if 100*setCount > maxExtendedFillPercent*64*len(filter) {
		return nil
	}
	return filter
}

func (f Filter) containsAll(hashes []uint32) bool {
	for _, hash := range hashes {
		if f[int(hash/64)&(len(f)-1)]&(1<<(hash%64)) == 0 {
			return false
		}
	}
	return true
}

// Condition has the bits of the grams of each literal of each clause of a pattern.
type Condition [][][]uint32

// NewCondition omits the clauses that have a literal without a gram.
func NewCondition(pattern *search.Pattern) (condition Condition) {
	for _, clause := range pattern.Clauses {
		if slices.ContainsFunc(clause, func(literal string) bool { return len(literal) < gramBytes }) {
			continue
		}
		literals := make([][]uint32, len(clause))
		for index, literal := range clause {
			for _, hash := range listGrams([]byte(literal[:min(len(literal), maxLiteralBytes)])) {
				literals[index] = append(literals[index], locateFlag(hash))
			}
		}
		condition = append(condition, literals)
	}
	return condition
}

// admitsFilter returns false only if the file of filter has no match.
func (c Condition) admitsFilter(filter Filter) bool {
	for _, clause := range c {
		if filter != nil && !slices.ContainsFunc(clause, filter.containsAll) {
			return false
		}
	}
	return true
}
