package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestHistoryIsCompleteFromTheOldestPosition(t *testing.T) {
	f := newFixture(t, 1, 20)
	f.checkHistory(protocol.HistoryQuery{To: f.getEnd()}) // fills the caches
	for oldest := uint64(4); oldest <= f.getEnd(); oldest++ {
		f.source.Retention = cluster.Retention{Generation: oldest, Oldest: oldest, Tagged: []uint64{1}}
		f.history.searchCaches.Store(newSearchCaches())
		f.checkHistory(protocol.HistoryQuery{From: oldest, To: min(oldest+30, f.getEnd())})
		_, changeError := f.history.GetChange(t.Context(), oldest-1)
		_, stateError := f.history.GetState(t.Context(), oldest-2)
		_, pageError := f.history.ListHistory(t.Context(), &protocol.HistoryQuery{From: oldest - 1, To: f.getEnd(), NewestFirst: true, Limit: 1})
		for _, err := range []error{changeError, stateError, pageError} {
			require.ErrorIs(t, err, apierror.PositionExpired)
			require.Equal(t, oldest, apierror.From(err).OldestPosition)
		}
		for _, position := range []uint64{1, oldest - 1, oldest} {
			head, err := f.history.GetState(t.Context(), position)
			require.NoError(t, err)
			require.Equal(t, f.source.GetHead(position), head)
		}
	}
}
