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
	gramBytes = 5
	// A filter is halved for as long as at most maxFillPercent of its bits are then set.
	maxFillPercent = 45
	maxFilterWords = 1 << 17
	// maxGramCount grams of one literal are tested.
	maxGramCount = 64
)

// Filter is a Bloom filter, with one hash function, of the 5-grams of a file. Its length is a power of two. Nil admits everything.
type Filter []uint64

// hashGram hashes the low gramBytes of window, and ignores the case of ASCII letters.
func hashGram(window uint64) uint32 {
	const oddMultiplier = 0x9e3779b97f
	return uint32((window | 0x2020202020) * (oddMultiplier << (64 - 8*gramBytes)) >> 41)
}

// hashGramAt is hashGram of the start of text, which has at least gramBytes.
func hashGramAt[Text string | []byte](text Text) uint32 {
	var window [8]byte
	copy(window[:], text)
	return hashGram(binary.LittleEndian.Uint64(window[:]))
}

var flagPool = sync.Pool{New: func() any { return new([]byte) }}

// markGrams sets one byte of flags for each gram, which is twice as fast as setting bits.
func markGrams(flags, data []byte) {
	mask := uint32(len(flags) - 1)
	for ; len(data) >= 8; data = data[4:] {
		window := binary.LittleEndian.Uint64(data)
		flags[hashGram(window)&mask], flags[hashGram(window>>8)&mask] = 1, 1
		flags[hashGram(window>>16)&mask], flags[hashGram(window>>24)&mask] = 1, 1
	}
	for ; len(data) >= gramBytes; data = data[1:] {
		flags[hashGramAt(data)&mask] = 1
	}
}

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
	flags, flagCount := flagPool.Get().(*[]byte), 64*min(1<<bits.Len(uint(len(data)/48)), maxFilterWords)
	defer flagPool.Put(flags)
	*flags = append((*flags)[:0], make([]byte, flagCount)...)
	markGrams(*flags, search.FoldText(data))
	words := packFlags(*flags)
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
			for offset := range min(len(literal)-gramBytes+1, maxGramCount) {
				literals[index] = append(literals[index], locateFlag(hashGramAt(literal[offset:])))
			}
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
