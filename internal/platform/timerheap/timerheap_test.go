package timerheap

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeapAgreesWithAMapOfDeadlines(t *testing.T) {
	var heap Heap[int]
	timers, expected, random := make([]Timer[int], 8), map[int]time.Duration{}, rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		owner := random.IntN(len(timers))
		timer := &timers[owner]
		if _, isScheduled := expected[owner]; isScheduled && random.IntN(4) > 0 {
			heap.Remove(timer)
			delete(expected, owner)
			require.Equal(t, time.Duration(math.MaxInt64), timer.GetDeadline())
		} else {
			timer.Owner, expected[owner] = owner, time.Duration(random.IntN(20))
			heap.Schedule(timer, expected[owner])
			require.Equal(t, expected[owner], timer.GetDeadline())
		}
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), heap.ListOwners())
		require.Equal(t, slices.Min(slices.AppendSeq([]time.Duration{math.MaxInt64}, maps.Values(expected))), heap.GetDeadline())
		if heap.Len() > 0 {
			require.Equal(t, heap.GetDeadline(), expected[heap.GetFirstOwner()])
		}
	}
}
