package searchindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/civet-labs/cutlog/internal/model/search"
)

// journal/search.md has the measurements behind these values.
const (
	gramBytes = 4
	// A filter is halved for as long as at most maxFillPercent of its bits are then set.
	maxFillPercent = 45
	maxFilterWords = 1 << 17
	// Only the first maxLiteralBytes of a literal are tested.
	maxLiteralBytes = 64
)

// Filter is a Bloom filter, with one hash function, of the 4-grams of a file and its 8-grams of letters. Without the latter, an
// identifier of common words would select most large files. Its length is a power of two. Nil admits everything.
type Filter []uint64

// hashGram puts the best bits of a product first, because a small filter uses only those.
func hashGram(gram uint64) uint32 { return uint32(bits.ReverseBytes64(gram * 0x9e3779b97f4a7c15)) }

// visitGrams passes the hash of each gram of text to visit. It ignores the case of ASCII letters.
func visitGrams(text []byte, visit func(hash uint32)) {
	// Letters have letterBits set, as do the underscore and a few other bytes.
	const caseBits, letterBits = 0x2020202020202020, 0x4040404040404040
	for ; len(text) >= 8; text = text[1:] {
		window := binary.LittleEndian.Uint64(text) | caseBits
		if visit(hashGram(uint64(uint32(window)))); window&letterBits == letterBits {
			visit(hashGram(window))
		}
	}
	for ; len(text) >= gramBytes; text = text[1:] {
		visit(hashGram(uint64(binary.LittleEndian.Uint32(text) | caseBits>>32)))
	}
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

// BuildFilter returns the filter of a file's content.
func BuildFilter(data []byte) Filter {
	buffer, flagCount := flagPool.Get().(*[]byte), 64*min(1<<bits.Len(uint(len(data)/48)), maxFilterWords)
	defer flagPool.Put(buffer)
	*buffer = append((*buffer)[:0], make([]byte, flagCount)...)
	flags, mask := *buffer, uint32(flagCount-1)
	visitGrams(search.FoldText(data), func(hash uint32) { flags[hash&mask] = 1 })
	words := packFlags(flags)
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
			visitGrams([]byte(literal[:min(len(literal), maxLiteralBytes)]), func(hash uint32) {
				literals[index] = append(literals[index], locateFlag(hash))
			})
		}
		condition = append(condition, literals)
	}
	return condition
}

// AdmitsFilter returns false only if the file of filter has no match.
func (c Condition) AdmitsFilter(filter Filter) bool {
	for _, clause := range c {
		if filter != nil && !slices.ContainsFunc(clause, filter.containsAll) {
			return false
		}
	}
	return true
}
