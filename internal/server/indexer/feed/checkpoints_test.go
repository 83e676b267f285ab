package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestEmptyDistantAndExpiredSlotsStartFromCheckpoint(t *testing.T) {
	for oldest, expected := range map[uint64]cluster.SlotSet{0: cluster.NewSlotSet(0, 127), 8501: cluster.NewSlotSet(0, 1, 127)} {
		heads := map[cluster.Slot]change.Head{0: makeHead(1000, 0), 1: makeHead(8499, 0), 64: makeHead(8500, 0)}
		s := newSimulation(t, 1, 9500, fourSlots, heads)
		view := s.views.Get().Clone()
		view.Version, view.Retention.Oldest, s.checkpointPosition = view.Version+1, oldest, 9000
		s.views.Update(view)
		s.requireConvergence()
		require.Equal(t, expected, s.loadedSlots)
		require.Equal(t, expected.Len(), s.copyCount)
	}
}

func TestFeedTakesOverWhileCheckpointIsUnreadable(t *testing.T) {
	s := newSimulation(t, 1, 9500, fourSlots, map[cluster.Slot]change.Head{})
	s.checkpointPosition, s.doCopiesFail = 9000, true
	s.requireConvergence()
	require.Equal(t, fourSlots, s.loadedSlots)
}
