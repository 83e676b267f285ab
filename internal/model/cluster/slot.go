package cluster

import (
	"encoding/json"
	"fmt"
	"iter"
	"math"
	"math/bits"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// SlotCount and the hash in computeSlot are part of the stored formats.
const SlotCount = 128

// Slot is a partition of the rows that indexers store. It is below SlotCount.
type Slot uint8

// Code implements codec.Value.
func (s *Slot) Code(c *codec.Coder) {
	if codec.Uint(c, s); *s >= SlotCount {
		c.Fail("slot is %d, expected less than %d", *s, SlotCount)
	}
}

func computeSlot(key string) Slot { return Slot(xxhash.Sum64String(key) % SlotCount) }

// GetDirectorySlot returns the slot of the files and subdirectories directly inside directory. The root is "".
func GetDirectorySlot(directory string) Slot { return computeSlot(directory) }

// GetPathSlot returns the slot of the rows of the file or directory at path.
func GetPathSlot(path string) Slot {
	return GetDirectorySlot(path[:max(strings.LastIndexByte(path, '/'), 0)])
}

// GetAgentSlot returns the slot of an agent's receipts.
func GetAgentSlot(agent string) Slot { return computeSlot(agent) }

// SlotSet is a set of slots. It is a comparable value, and the zero value is empty. Its JSON form is a list of numbers.
type SlotSet [SlotCount / 64]uint64

// AllSlots has every slot.
var AllSlots = SlotSet{math.MaxUint64, math.MaxUint64}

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

// Contains reports whether s has slot.
func (s SlotSet) Contains(slot Slot) bool { return s[slot/64]&(1<<(slot%64)) != 0 }

// ContainsAll reports whether other is a subset of s.
func (s SlotSet) ContainsAll(other SlotSet) bool { return other.Subtract(s).IsEmpty() }

// IsEmpty reports whether s has no slot.
func (s SlotSet) IsEmpty() bool { return s == SlotSet{} }

// Len returns the number of slots.
func (s SlotSet) Len() int { return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) }

// Union returns the slots that are in s or in other.
func (s SlotSet) Union(other SlotSet) SlotSet { return SlotSet{s[0] | other[0], s[1] | other[1]} }

// Intersect returns the slots that are in both s and other.
func (s SlotSet) Intersect(other SlotSet) SlotSet { return SlotSet{s[0] & other[0], s[1] & other[1]} }

// Subtract returns the slots of s that are not in other.
func (s SlotSet) Subtract(other SlotSet) SlotSet { return SlotSet{s[0] &^ other[0], s[1] &^ other[1]} }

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

// Code implements codec.Value.
func (s *SlotSet) Code(c *codec.Coder) {
	for index := range s {
		codec.Uint(c, &s[index])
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
