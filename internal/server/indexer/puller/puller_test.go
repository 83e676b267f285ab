package puller

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// fixture is the log servers and the store. The content of a put is its sequence, which is also its position.
type fixture struct {
	*Puller
	mutex           sync.Mutex
	downShard       cluster.ShardID
	damagedSequence uint64
	callCount       int
	stored          map[uint64]string
	lastPosition    uint64
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{stored: map[uint64]string{}}
	f.Puller = New(t.Context(), cluster.NewViewHolder(&cluster.View{}), f, f)
	t.Cleanup(f.Wait)
	return f
}

func (f *fixture) ReadContent(_ context.Context, locators []change.Locator) (stored [][]byte, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.callCount++
	for _, locator := range locators {
		if locator.Shard == f.downShard || locator.Sequence == f.damagedSequence {
			return nil, apierror.New(apierror.Unavailable, "no replica responds")
		}
		stored = append(stored, fmt.Append(nil, locator.Sequence))
	}
	return stored, nil
}

func (f *fixture) AddContent(_ string, position uint64, part content.Part) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.stored[position] = string(part.Data)
}

func (f *fixture) OfferContent(path string, position uint64, part content.Part) {
	f.AddContent(path, position, part)
}

func (f *fixture) enqueuePuts(shard cluster.ShardID, count int) {
	rows := make([]protocol.SlotRow, count)
	for index := range rows {
		f.lastPosition++
		locator := change.Locator{Shard: shard, Sequence: f.lastPosition, Length: 1}
		rows[index] = protocol.SlotRow{Kind: protocol.PutRow, Status: change.StatusApplied, Position: f.lastPosition, Size: 1, Locator: locator}
	}
	f.Enqueue(rows)
}

// inspectAfter calls inspect, with the mutex, after duration.
func (f *fixture) inspectAfter(duration time.Duration, inspect func()) {
	time.Sleep(duration)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inspect()
}

func TestSteadyPutsArePulledInFewBatches(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for range 1000 {
			f.enqueuePuts(1, 3)
			time.Sleep(time.Millisecond)
		}
		f.inspectAfter(2*baseInterval, func() {
			require.Len(t, f.stored, 3000)
			require.Equal(t, "1234", f.stored[1234])
			require.LessOrEqual(t, f.callCount, 22)
		})
	})
}

func TestContentOfManyShardsWaitsHalfASecond(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.views = cluster.NewViewHolder(&cluster.View{Shards: make([]cluster.Shard, 100)})
		f.enqueuePuts(1, 1)
		time.Sleep(time.Millisecond)
		f.enqueuePuts(1, 1)
		f.inspectAfter(490*time.Millisecond, func() { require.Len(t, f.stored, 1) })
		f.inspectAfter(10*time.Millisecond, func() { require.Len(t, f.stored, 2) })
	})
}

func TestShardThatIsDownDelaysNoOtherAndIsPulledLater(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.downShard = 1
		f.enqueuePuts(1, maxQueuedCount+1000)
		f.inspectAfter(time.Millisecond, func() { require.False(t, f.HasBacklog()) })
		f.enqueuePuts(2, 10)
		f.inspectAfter(time.Millisecond, func() {
			require.Len(t, f.stored, 10)
			f.downShard = 0
		})
		f.inspectAfter(time.Minute, func() { require.Len(t, f.stored, maxQueuedCount+10) })
		require.Zero(t, f.GetQueuedCount())
	})
}

func TestUnreadablePutBlocksNoOther(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.damagedSequence = 77
		f.enqueuePuts(1, 5000)
		f.inspectAfter(time.Minute, func() { require.Len(t, f.stored, 4999) })
		require.Zero(t, f.GetQueuedCount())
	})
}

func TestPutThatLostIsNotPulled(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		locator := change.Locator{Shard: 1, Sequence: 9, Length: 1}
		f.Enqueue([]protocol.SlotRow{{Kind: protocol.PutRow, Status: change.StatusConflict, Position: 9, Size: 1, Locator: locator}})
		f.enqueuePuts(1, 1)
		f.inspectAfter(time.Second, func() { require.Len(t, f.stored, 1) })
	})
}

// deltaOnlyLogs holds one record, a change.EncodingDelta.
type deltaOnlyLogs []byte

func (stored deltaOnlyLogs) ReadContent(_ context.Context, locators []change.Locator) ([][]byte, error) {
	if locators[0].Encoding != change.EncodingDelta {
		return nil, logquery.ErrNoCopy
	}
	return [][]byte{stored}, nil
}

func TestDeltaOfAMissingRecordIsReturnedAsItIsAndNotStored(t *testing.T) {
	const size = 10
	// One locator, the size, no compression, and an instruction that copies the base.
	stored := append(codec.Append([]byte{1}, &change.Locator{Shard: 1, Sequence: 99, Length: size}), size, 0, 3, 0, size, 0)
	f := newFixture(t)
	f.logs = deltaOnlyLogs(stored)
	parts, err := f.Fetch(t.Context(), []change.Entry{{Version: 1, Size: size, Locator: change.Locator{Encoding: change.EncodingDelta}}})
	require.NoError(t, err)
	require.Equal(t, []content.Part{{Encoding: change.EncodingDelta, Data: stored}}, parts)
	require.Empty(t, f.stored, "a restored disk may have the record")
}
