package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// runDivergences calls check for each rotation of histories over the resolvers, with and without load, for several seeds.
// The slots start at slotHead. No resolver discards its own history.
func runDivergences(t *testing.T, histories [resolverCount]byte, slotHead change.Head, check func(*testing.T, *simulation)) {
	for seed := range 12 * resolverCount {
		t.Run(fmt.Sprint(slotHead.Position, slotHead.HistoryHash[0], seed), func(t *testing.T) {
			t.Parallel()
			heads := map[cluster.Slot]change.Head{}
			for slot := range fourSlots.All() {
				heads[slot] = slotHead
			}
			s := newSimulation(t, uint64(seed), 100, fourSlots, heads)
			s.changesPerStep = uint64(seed % 2)
			for index := range s.resolvers {
				s.resolvers[index].history = histories[(index+seed)%resolverCount]
			}
			s.runFor(10 * time.Second)
			check(t, s)
		})
	}
}

func TestResolversThatAllDifferDiscardNoSlot(t *testing.T) {
	for _, slotHead := range []change.Head{{}, makeHead(100, 1), makeHead(100, 7)} {
		runDivergences(t, [resolverCount]byte{0, 1, 2}, slotHead, func(t *testing.T, s *simulation) {
			s.changesPerStep = 0
			s.runFor(time.Second)
			status := s.machine.GetStatus(s.now)
			require.Zero(t, status.DiscardedCount)
			if slotHead == makeHead(100, 1) { // one resolver has the stored history, so the live stream must be on it
				require.Contains(t, []int{1, 2}, s.resetCount)
				require.Equal(t, fourSlots, status.CurrentSlots)
				require.Equal(t, makeHead(s.position, 1), s.outcomeHead)
			} else {
				require.Equal(t, 1, s.resetCount)
			}
			require.NotZero(t, status.DisagreeingResolver)
			for _, head := range s.heads {
				if head != s.outcomeHead {
					require.LessOrEqual(t, head.Position, uint64(200), "a slot follows another history than the outcomes")
				}
			}

			for index := range s.resolvers {
				s.resolvers[index].history = 0
			}
			s.requireConvergence()
			require.LessOrEqual(t, s.machine.GetStatus(s.now).DiscardedCount, uint64(fourSlots.Len()))
			require.Zero(t, s.machine.GetStatus(s.now).DisagreeingResolver)
		})
	}
}

func TestOutvotedSlotsAreRebuiltFromTheMajority(t *testing.T) {
	for _, slotHead := range []change.Head{{}, makeHead(100, 0), makeHead(100, 1), makeHead(100, 7)} {
		runDivergences(t, [resolverCount]byte{0, 0, 1}, slotHead, func(t *testing.T, s *simulation) {
			s.changesPerStep = 0
			s.requireConvergence()
			s.changesPerStep = 1
			s.requireConvergence()
			require.LessOrEqual(t, s.machine.GetStatus(s.now).DiscardedCount, uint64(fourSlots.Len()))
		})
	}
}
