package logstore

import (
	"slices"
	"sort"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Interval is the sequences First through Last. First is at least 1.
type Interval struct{ First, Last uint64 }

// Code implements codec.Value.
func (i *Interval) Code(c *codec.Coder) {
	codec.Uint(c, &i.First)
	codec.Uint(c, &i.Last)
}

// SequenceSet is a set of sequences, as sorted intervals that neither overlap nor touch.
type SequenceSet []Interval

// Code implements codec.Value.
func (s *SequenceSet) Code(c *codec.Coder) { codec.Values(c, (*[]Interval)(s)) }

// Add adds the sequences first through last.
func (s *SequenceSet) Add(first, last uint64) {
	set := *s
	start := sort.Search(len(set), func(index int) bool { return set[index].Last >= first-1 })
	end := start
	for ; end < len(set) && set[end].First-1 <= last; end++ {
		first, last = min(first, set[end].First), max(last, set[end].Last)
	}
	*s = slices.Replace(set, start, end, Interval{first, last})
}

// Remove removes the sequences first through last.
func (s *SequenceSet) Remove(first, last uint64) {
	var remaining SequenceSet
	for _, interval := range *s {
		if interval.First < first {
			remaining = append(remaining, Interval{interval.First, min(interval.Last, first-1)})
		}
		if interval.Last > last {
			remaining = append(remaining, Interval{max(interval.First, last+1), interval.Last})
		}
	}
	*s = remaining
}

// Contains reports whether sequence is in s.
func (s SequenceSet) Contains(sequence uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].Last >= sequence })
	return index < len(s) && s[index].First <= sequence
}

// GetLast returns the highest sequence, or 0.
func (s SequenceSet) GetLast() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].Last
}

// ListGaps returns the sequences from first to GetLast that are not in s.
func (s SequenceSet) ListGaps(first uint64) (gaps SequenceSet) {
	for _, interval := range s {
		if interval.First > first {
			gaps = append(gaps, Interval{first, interval.First - 1})
		}
		first = max(first, interval.Last+1)
	}
	return gaps
}
