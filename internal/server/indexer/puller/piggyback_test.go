package puller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// newWaitingFixture has pulled put 1, and has queuedCount later ones for its next batch.
func newWaitingFixture(t *testing.T, queuedCount int) *fixture {
	f := newFixture(t)
	f.enqueuePuts(1, 1)
	time.Sleep(baseInterval / 2)
	f.enqueuePuts(1, queuedCount)
	return f
}

func (f *fixture) fetchSecondPut(t *testing.T) {
	parts, err := f.Fetch(t.Context(), []change.Entry{{Version: 2, Size: 1, Locator: change.Locator{Shard: 1, Sequence: 2, Length: 1}}})
	require.NoError(t, err)
	require.Len(t, parts, 1)
	require.Equal(t, "2", string(parts[0].Data))
}

func TestReadReplacesTheNextBatch(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newWaitingFixture(t, 10)
		f.fetchSecondPut(t)
		f.enqueuePuts(1, 1)
		f.inspectAfter(baseInterval-time.Millisecond, func() {
			require.Len(t, f.stored, 11)
			require.Equal(t, "11", f.stored[11])
			require.Equal(t, 2, f.callCount)
		})
		f.inspectAfter(baseInterval, func() { require.Len(t, f.stored, 12) })
		require.Zero(t, f.GetQueuedCount())
	})
}

func TestReadLeavesALongQueue(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newWaitingFixture(t, protocol.MaxPointContentItems)
		f.fetchSecondPut(t)
		f.inspectAfter(time.Millisecond, func() { require.Len(t, f.stored, 2) })
	})
}

func TestUnreadableQueuedPutFailsNoReadAndLosesNoOther(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newWaitingFixture(t, 10)
		f.inspectAfter(0, func() { f.damagedSequence = 5 })
		f.fetchSecondPut(t)
		f.inspectAfter(time.Minute, func() { require.Len(t, f.stored, 10) })
		require.Zero(t, f.GetQueuedCount())
	})
}
