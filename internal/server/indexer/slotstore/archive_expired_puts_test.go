package slotstore

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
)

// addWholePut adds an applied put that is no delta.
func (m *model) addWholePut(path, text string) *modelRow {
	row := m.addPut(path, change.StatusApplied, nil, "")
	row.data, row.part = []byte(text), content.Part{Encoding: change.EncodingRaw, Data: []byte(text)}
	row.Size, row.SHA256, row.Locator.Length = uint64(len(text)), sha256.Sum256(row.data), uint32(len(text))
	return row
}

func TestBacklogOmitsOnlyContentThatNothingRetainedNeeds(t *testing.T) {
	t.Parallel()
	h := newEmptyCollectionHarness(t)
	m := h.model
	m.addWholePut("whole", "expired")
	tagged := m.addWholePut("whole", "tagged")
	m.addWholePut("whole", "expired too")
	live := m.addWholePut("whole", "live")
	dependent := m.addPut("chain", change.StatusApplied, m.addWholePut("chain", "base"), "delta")
	staleBase := m.addWholePut("contended", "stale base")
	winner := m.addWholePut("contended", "winner")
	oldest := m.addWholePut("other", "oldest")
	loser := m.addPut("contended", change.StatusConflict, staleBase, "loser")
	h.retention = cluster.Retention{Generation: 1, Oldest: oldest.Position, Tagged: []uint64{tagged.Position}}
	h.views.Update(&cluster.View{Version: 1, Retention: h.retention})
	h.appendThrough(m.position, 100)
	h.writeCheckpoint(h.head, h.slots)
	var contentCount uint64
	for _, entry := range h.listEntries(t) {
		if tableKind(entry.Kind) == contentLayer {
			contentCount += entry.RecordCount
		}
	}
	require.Equal(t, m.position-2, contentCount)

	for count := 0; h.committed.CollectedGeneration == 0; count++ {
		require.Less(t, count, 10, "the collection does not end")
		h.writeCheckpoint(h.head, h.slots)
		h.reloadSlots(h.slots)
		for _, retained := range []*modelRow{tagged, live, dependent, winner, oldest, loser} {
			h.isRetained[retained] = true
			h.checkPut(retained)
		}
	}
}
