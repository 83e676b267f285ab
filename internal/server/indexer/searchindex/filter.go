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
	// maxGramCount grams of one literal are tested.
	maxGramCount = 64
)

// Filter is a Bloom filter, with one hash function, of the 4-grams of a file. Its length is a power of two. Nil admits everything.
type Filter []uint64

// hashGram ignores the case of ASCII letters.
func hashGram(gram uint32) uint32 {
	return uint32(uint64(gram|0x20202020) * 0x9e3779b97f4a7c15 >> 40)
}

var scratchPool = sync.Pool{New: func() any { return new([maxFilterWords]uint64) }}

// BuildFilter returns the filter of a file's content.
func BuildFilter(data []byte) Filter {
	data = search.FoldText(data)
	scratch := scratchPool.Get().(*[maxFilterWords]uint64)
	defer scratchPool.Put(scratch)
	words := scratch[:min(1<<bits.Len(uint(len(data)/32)), maxFilterWords)]
	clear(words)
	for offset, mask := 0, uint32(len(words)-1); offset+gramBytes <= len(data); offset++ {
		hash := hashGram(binary.LittleEndian.Uint32(data[offset:]))
		scratch[hash/64&mask%maxFilterWords] |= 1 << (hash % 64)
	}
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

// Condition has the hashes of the grams of each literal of each clause of a pattern.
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
				literals[index] = append(literals[index], hashGram(binary.LittleEndian.Uint32([]byte(literal[offset:][:gramBytes]))))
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
