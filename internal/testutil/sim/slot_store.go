package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// storedSlot trusts its caller, as the real store does: it claims to be complete through head, whatever rows it got.
type storedSlot struct {
	isHeld bool
	head   change.Head
	rows   []protocol.SlotRow
}

// clone shares the rows, which never change, but not the capacity for more.
func (s *storedSlot) clone() storedSlot { return storedSlot{s.isHeld, s.head, slices.Clip(s.rows)} }

// findEntry returns the zero entry for an absent file.
func (s *storedSlot) findEntry(path string, position uint64) change.Entry {
	for index := range slices.Backward(s.rows) {
		if row := &s.rows[index]; row.Position <= position && row.Key == path && row.WritesFile() {
			if row.Kind == protocol.PutRow {
				return row.GetEntry()
			}
			break
		}
	}
	return change.Entry{}
}

func (s *storedSlot) listReceipts(agent string, next, position uint64) (receipts []protocol.StoredReceipt) {
	for index := range s.rows {
		if row := &s.rows[index]; row.Kind == protocol.ReceiptRow && row.Key == agent && row.Sequence >= next && row.Position <= position {
			receipts = append(receipts, protocol.StoredReceipt{Position: row.Position, Status: row.Status})
		}
	}
	return receipts
}

func (s *storedSlot) isReadable(position uint64) bool { return s.isHeld && s.head.Position >= position }

// indexerStorage is a model of the slot store, with the disk of the embedded resolver.
type indexerStorage struct {
	history *memoryStore
	// Each slot is flushed on its own, so a crash leaves them at different heads.
	slots, flushedSlots [cluster.SlotCount]storedSlot
}

func (s *indexerStorage) crash() {
	s.history.Crash()
	s.slots = s.flushedSlots
}

func (s *indexerStorage) clone() storage {
	return &indexerStorage{s.history.Clone(), s.flushedSlots, s.flushedSlots}
}

func (s *indexerStorage) flushRandomSlots(random *rand.Rand) {
	for slot := range drawSlots(random).All() {
		s.flushedSlots[slot] = s.slots[slot].clone()
	}
}

func drawSlots(random *rand.Rand) (slots cluster.SlotSet) {
	for index := range slots {
		slots[index] = random.Uint64()
	}
	return slots
}
