package cluster

import (
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// SlotCount and the hash in GetKeySlot are part of the stored formats. journal/slot-function.md has the reasons for both.
const SlotCount = 1024

// Slot is the unit in which rows are assigned to groups of indexers. It is below SlotCount.
type Slot uint16

// Code implements codec.Value.
func (s *Slot) Code(c *codec.Coder) {
	if codec.Uint(c, s); *s >= SlotCount {
		c.Fail("slot is %d, expected less than %d", *s, SlotCount)
	}
}

// GetKeySlot returns the slot of the rows whose key, a path or an agent's name, is key.
func GetKeySlot(key []byte) Slot { return Slot(xxhash.Sum64(key) % SlotCount) }

// GetPathSlot returns the slot of the rows of the file or directory at path.
func GetPathSlot(path string) Slot { return Slot(xxhash.Sum64String(path) % SlotCount) }

// GetAgentSlot returns the slot of an agent's receipts.
func GetAgentSlot(agent string) Slot { return GetPathSlot(agent) }

// SlotSet is a set of slots. It is a comparable value, and the zero value is empty. Its JSON form is a list of numbers.
type SlotSet [SlotCount / 64]uint64

// AllSlots has every slot.
var AllSlots = NewSlotRange(0, SlotCount)

// NewSlotRange returns the set of the slots from first up to, but not including, end.
func NewSlotRange(first, end int) (set SlotSet) {
	set.addRange(first, end)
	return set
}

func (s *SlotSet) addRange(first, end int) {
	for first < end {
		count := min(end-first, 64-first%64)
		s[first/64] |= (1<<count - 1) << (first % 64)
		first += count
	}
}

// NewSlotSet returns the set of the given slots.
func NewSlotSet(slots ...Slot) (set SlotSet) {
	for _, slot := range slots {
		set.Add(slot)
	}
	return set
}

// Add inserts slot.
func (s *SlotSet) Add(slot Slot) { s[slot/64] |= 1 << (slot % 64) }

// Remove deletes slot.
func (s *SlotSet) Remove(slot Slot) { s[slot/64] &^= 1 << (slot % 64) }

// Contains reports whether s has slot. A value receiver would be copied in each call.
func (s *SlotSet) Contains(slot Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }

// ContainsAll reports whether other is a subset of s.
func (s SlotSet) ContainsAll(other SlotSet) bool { return other.Subtract(s).IsEmpty() }

// IsEmpty reports whether s has no slot.
func (s SlotSet) IsEmpty() bool { return s == SlotSet{} }

// Len returns the number of slots.
func (s SlotSet) Len() (count int) {
	for index := range s {
		count += bits.OnesCount64(s[index])
	}
	return count
}

// GetFirst returns the lowest slot, or SlotCount if s is empty.
func (s SlotSet) GetFirst() Slot { return Slot(s.findNext(0, true)) }

// TakeFirst returns the lowest count slots of s, or all if it has fewer.
func (s SlotSet) TakeFirst(count int) (taken SlotSet) {
	for slot := range s.All() {
		if count--; count < 0 {
			break
		}
		taken.Add(slot)
	}
	return taken
}

// findNext returns the first slot from start on that is a member, or with isMember false is none, or else SlotCount.
func (s *SlotSet) findNext(start int, isMember bool) int {
	for ; start < SlotCount; start += 64 - start%64 {
		word := s[start/64]
		if !isMember {
			word = ^word
		}
		if word >>= start % 64; word != 0 {
			return start + bits.TrailingZeros64(word)
		}
	}
	return SlotCount
}

// Union returns the slots that are in s or in other.
func (s SlotSet) Union(other SlotSet) SlotSet {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

// Intersect returns the slots that are in both s and other.
func (s SlotSet) Intersect(other SlotSet) SlotSet {
	for index := range s {
		s[index] &= other[index]
	}
	return s
}

// Subtract returns the slots of s that are not in other.
func (s SlotSet) Subtract(other SlotSet) SlotSet {
	for index := range s {
		s[index] &^= other[index]
	}
	return s
}

// All yields the slots in ascending order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(Slot(64*index + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// Code implements codec.Value. It codes the lengths of the alternating runs of absent and
// present slots, which add up to SlotCount. Only the first, of absent slots, may be 0.
func (s *SlotSet) Code(c *codec.Coder) {
	if c.IsDecoding() {
		*s = SlotSet{}
	}
	for runIndex, start := 0, 0; start < SlotCount; runIndex++ {
		isPresent := runIndex%2 == 1
		var length uint16
		if !c.IsDecoding() {
			length = uint16(s.findNext(start, !isPresent) - start)
		}
		codec.Uint(c, &length)
		end := start + int(length)
		if end > SlotCount || length == 0 && runIndex > 0 {
			c.Fail("the run from slot %d has length %d, expected 1 to %d", start, length, SlotCount-start)
			return
		}
		if isPresent && c.IsDecoding() {
			s.addRange(start, end)
		}
		start = end
	}
}

// decodeReleased decodes a bitmap of the 128 slots of view format 2. Each stands for an equal share of today's slots.
// Those hold other rows, which is safe because an indexer deletes the slots of that release, and serves only what it has rebuilt.
func (s *SlotSet) decodeReleased(c *codec.Coder) {
	const releasedSlotCount = 128
	const factor = SlotCount / releasedSlotCount
	var released SlotSet
	for index := range releasedSlotCount / 64 {
		codec.Uint(c, &released[index])
	}
	for slot := range released.All() {
		s.addRange(factor*int(slot), factor*int(slot+1))
	}
}

// MarshalJSON implements json.Marshaler.
func (s SlotSet) MarshalJSON() ([]byte, error) {
	numbers := make([]uint, 0, s.Len())
	for slot := range s.All() {
		numbers = append(numbers, uint(slot))
	}
	return json.Marshal(numbers)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *SlotSet) UnmarshalJSON(data []byte) error {
	var numbers []uint
	if err := json.Unmarshal(data, &numbers); err != nil {
		return err
	}
	*s = SlotSet{}
	for _, number := range numbers {
		if number >= SlotCount {
			return fmt.Errorf("slot is %d, expected less than %d", number, SlotCount)
		}
		s.Add(Slot(number))
	}
	return nil
}
