package feed

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// headTable has one entry for each distinct head, so the cost of a message does not grow with the slots.
type headTable []headEntry

type headEntry struct {
	head  change.Head
	slots cluster.SlotSet
}

func (t *headTable) setHead(slots cluster.SlotSet, head change.Head) {
	for index := range *t {
		entry := &(*t)[index]
		if entry.head == head {
			slots = slots.Union(entry.slots)
		}
		entry.slots = entry.slots.Subtract(slots)
	}
	*t = append(slices.DeleteFunc(*t, func(entry headEntry) bool { return entry.slots.IsEmpty() }), headEntry{head, slots})
}

func (t *headTable) getHead(slot cluster.Slot) change.Head {
	for index := range *t {
		if entry := &(*t)[index]; entry.slots.Contains(slot) {
			return entry.head
		}
	}
	return change.Head{}
}

func (t *headTable) selectSlots(candidates cluster.SlotSet, matches func(*change.Head) bool) (selected cluster.SlotSet) {
	for index := range *t {
		if entry := &(*t)[index]; matches(&entry.head) {
			selected = selected.Union(entry.slots)
		}
	}
	return selected.Intersect(candidates)
}

// listHeads returns the distinct heads of slots.
func (t *headTable) listHeads(slots cluster.SlotSet) (heads []change.Head) {
	for index := range *t {
		if entry := &(*t)[index]; !entry.slots.Intersect(slots).IsEmpty() {
			heads = append(heads, entry.head)
		}
	}
	return heads
}
