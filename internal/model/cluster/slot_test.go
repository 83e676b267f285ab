package cluster

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

func makeView(groupCount int) *View {
	view := &View{ClusterID: "c"}
	size := MinGroupHostCount
	if groupCount > maxPairCount {
		size = largeGroupSize
	}
	for index := range size * groupCount {
		addIndexer(view, fmt.Sprint(index))
	}
	view.Groups = view.ListGroups()
	return view
}

// The published XXH64 of "a" ends in 0x6e5b.
func TestSlotFunctionIsFixed(t *testing.T) {
	const expected = 0x6e5b % 1024
	require.Equal(t, []Slot{expected, expected, expected}, []Slot{GetPathSlot("a"), GetAgentSlot("a"), GetKeySlot([]byte("a"))})
}

func TestWideDirectoryIsSpreadOverAllGroups(t *testing.T) {
	const fileCount = 50_000
	for _, groupCount := range []int{16, 32, 50, 64} {
		view, counts := makeView(groupCount), make([]int, groupCount)
		for file := range fileCount {
			counts[view.GetSlotOwner(GetPathSlot(fmt.Sprint("wide/file", file))).ID-1]++
		}
		require.Less(t, float64(slices.Max(counts)*groupCount)/fileCount, 1.2, "%d groups", groupCount)
	}
}

func TestSlotSetsRoundTripAndRangesAreShort(t *testing.T) {
	random, sets := rand.New(rand.NewPCG(1, 1)), []SlotSet{{}, AllSlots, NewSlotSet(0, 63, 64, SlotCount-1)}
	for _, group := range makeView(50).Groups {
		require.LessOrEqual(t, len(codec.Append(nil, &group.Slots)), 5)
		var scattered SlotSet
		for index := range scattered {
			scattered[index] = random.Uint64()
		}
		sets = append(sets, group.Slots, scattered)
	}
	for _, set := range sets {
		decoded := AllSlots
		require.NoError(t, codec.Decode(codec.Append(nil, &set), &decoded))
		require.Equal(t, set, decoded)
	}
}

func FuzzSlotSet(f *testing.F) {
	for _, seed := range [][]byte{{}, {0, 0}, {0x81, 0x08}, codec.Append(nil, &AllSlots)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, again SlotSet
		if codec.Decode(data, &decoded) == nil {
			require.NoError(t, codec.Decode(codec.Append(nil, &decoded), &again))
			require.Equal(t, decoded, again)
		}
	})
}

func TestReleasedViewContinuesItsMove(t *testing.T) {
	const even, odd, moving = 0x5555555555555555, 0xaaaaaaaaaaaaaaaa, 1<<42 - 1
	data := []byte{0, 2, 1, 'c', 7, 0, 0, 0, 1, 'h', 0, 0, 2, 3}
	for _, number := range []uint64{
		// Each row has an ID, two members, no joining indexer, and two words for each set.
		1, 2, 1, 2, 0, even, even, 0, 0,
		2, 2, 3, 4, 0, odd, odd, 0, 0,
		3, 2, 5, 6, 0, 0, 0, moving, 0,
	} {
		data = binary.AppendUvarint(data, number)
	}
	var view View
	require.NoError(t, codec.Decode(data, &view))
	first, second := view.Groups[0].Slots, view.Groups[1].Slots
	require.Equal(t, SlotCount/2, first.Len())
	require.Equal(t, AllSlots.Subtract(first), second)
	require.Equal(t, NewSlotRange(0, 42*8), view.Groups[2].IncomingSlots)

	view.Nodes = makeView(3).Nodes
	incoming := view.PlanGroups(AllowLeaving)[2].IncomingSlots
	require.True(t, incoming.ContainsAll(view.Groups[2].IncomingSlots))
	require.Equal(t, SlotCount/3, incoming.Len())
}
