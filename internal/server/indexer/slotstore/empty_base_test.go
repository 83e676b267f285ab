package slotstore

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// addPut adds a change that inserts literal into base. Without a base, it saves an empty file.
func (m *model) addPut(path string, status change.Status, base *modelRow, literal string) *modelRow {
	m.position++
	row := &modelRow{SlotRow: protocol.SlotRow{Kind: protocol.PutRow, Key: path, Position: m.position, Status: status}, base: base}
	if base != nil {
		row.BaseVersion = base.Position
		row.data, row.part = makeDelta(base.data, 0, 0, []byte(literal), nil)
	}
	row.Mode, row.Size, row.SHA256 = change.ModeFile, uint64(len(row.data)), sha256.Sum256(row.data)
	row.Locator = change.Locator{Segment: row.Position, Length: uint32(len(row.part.Data)), Encoding: row.part.Encoding}
	m.rows, m.puts[path] = append(m.rows, row), append(m.puts[path], row)
	return row
}

// An empty file has only a row, which a collection removes before it gives the dependents whole copies.
func TestLoserWhoseChainEndsAtAnEmptyFileIsReadableDuringACollection(t *testing.T) {
	t.Parallel()
	h := newCollectionHarness(t, 0)
	*h.model = *newModel(0)
	empty := h.model.addPut("file", change.StatusApplied, nil, "")
	retained := h.model.addPut("file", change.StatusApplied, empty, "retained")
	oldest := h.model.addPut("other", change.StatusApplied, nil, "")
	loser := h.model.addPut("file", change.StatusConflict, retained, "loser")
	h.isRetained[loser] = true
	h.appendThrough(h.model.position, 100)
	h.writeCheckpoint(h.head, h.slots)

	h.retention = cluster.Retention{Generation: 1, Oldest: oldest.Position}
	h.views.Update(&cluster.View{Version: 1, Retention: h.retention})
	for count := 0; h.committed.CollectedGeneration == 0; count++ {
		require.Less(t, count, 10, "the collection does not end")
		h.writeCheckpoint(h.head, h.slots)
		h.reloadSlots(h.slots)
		h.checkPut(loser)
	}
}
