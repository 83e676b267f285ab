package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var fourSlots = cluster.NewSlotSet(0, 1, 64, 127)

func startCurrentSimulation(t *testing.T) *simulation {
	s := newSimulation(t, 1, 0, fourSlots, map[cluster.Slot]change.Head{})
	s.runFor(5 * time.Second)
	return s
}

func TestSlotsGetEachPositionOnceUnderRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, 5000, fourSlots, map[cluster.Slot]change.Head{0: makeHead(4000, 0), 1: makeHead(4500, 0), 2: makeHead(9, 0)})
			for range 60 {
				switch resolver := &s.resolvers[s.random.IntN(resolverCount)]; s.random.IntN(8) {
				case 0:
					resolver.isPaused = !resolver.isPaused
				case 1:
					*resolver = fakeResolver{position: s.random.Uint64N(s.position), isStalled: !resolver.isStalled}
				case 2:
					s.lossPercent = s.random.IntN(20)
				case 3:
					s.isFull = !s.isFull
				case 4:
					s.doCopiesFail = !s.doCopiesFail
				case 5:
					s.assignSlots(cluster.SlotSet{s.random.Uint64N(64), s.random.Uint64N(4)})
				case 6:
					s.machine.DiscardSlots(s.now, cluster.SlotSet{s.random.Uint64N(8)})
				case 7:
					s.machine.HandleDisconnect(s.now, protocol.Address(1+s.random.IntN(resolverCount)))
				}
				s.runFor(time.Duration(s.random.IntN(600)) * time.Millisecond)
			}
			s.lossPercent, s.isFull = 0, false
			for index := range s.resolvers {
				s.resolvers[index].isPaused, s.resolvers[index].isStalled = false, false
			}
			s.requireConvergence()
		})
	}
}

func TestLiveStreamLeavesAFaultyResolverAndReturns(t *testing.T) {
	for _, fault := range []fakeResolver{{isPaused: true}, {isStalled: true}} {
		s := startCurrentSimulation(t)
		preferred := s.machine.streams[protocol.LiveLane].source
		resolver, faultPosition := &s.resolvers[preferred-1], s.position
		resolver.isPaused, resolver.isStalled = fault.isPaused, fault.isStalled
		s.runFor(220 * time.Millisecond)
		require.Greater(t, s.outcomeHead.Position, faultPosition+100)
		resolver.isPaused, resolver.isStalled = false, false
		s.requireConvergence()
		require.Equal(t, preferred, s.machine.streams[protocol.LiveLane].source)
		require.Equal(t, 1, s.resetCount)
	}
}

func TestLiveStreamLeavesASecondPausedResolver(t *testing.T) {
	s := startCurrentSimulation(t)
	for range 2 {
		s.resolvers[s.machine.streams[protocol.LiveLane].source-1].isPaused = true
		faultPosition := s.position
		s.runFor(300 * time.Millisecond)
		require.Greater(t, s.outcomeHead.Position, faultPosition)
	}
}

func TestLiveStreamFindsAResolverThatCatchesUpAfterTheSourceFailed(t *testing.T) {
	for _, isDisconnected := range []bool{false, true} {
		t.Run(fmt.Sprint("isDisconnected=", isDisconnected), func(t *testing.T) {
			for outage := 3 * time.Second; outage < 4*time.Second; outage += 100 * time.Millisecond {
				s := startCurrentSimulation(t)
				s.changesPerStep = 0
				s.runFor(time.Second)
				for index := range s.resolvers {
					s.resolvers[index] = fakeResolver{isStalled: true}
				}
				failed, last := s.machine.streams[protocol.LiveLane].source, s.machine.sources.resolvers[resolverCount-1].id
				if s.resolvers[failed-1].isPaused = true; isDisconnected {
					s.runFor(5 * time.Millisecond)
					s.machine.HandleDisconnect(s.now, protocol.AddressOf(failed))
				}
				s.runFor(outage)
				s.watchCount = 0
				s.runFor(time.Second)
				require.LessOrEqual(t, s.watchCount, 4*resolverCount)
				s.position++
				s.resolvers[last-1].isStalled = false
				s.runFor(400 * time.Millisecond)
				require.Equal(t, s.position, s.outcomeHead.Position, "after an outage of %s", outage)
			}
		})
	}
}

func TestNoStreamMovesWhileAllResolversAreLate(t *testing.T) {
	s := startCurrentSimulation(t)
	streamID := s.machine.streams[protocol.LiveLane].id
	for _, s.latency = range []time.Duration{40 * time.Millisecond, 400 * time.Millisecond, 900 * time.Millisecond} {
		s.runFor(5 * time.Second)
		require.Equal(t, streamID, s.machine.streams[protocol.LiveLane].id, s.latency)
		require.InDelta(t, s.position, s.outcomeHead.Position, float64(s.latency.Milliseconds()+10))
	}
}

func TestStreamsLeaveResolversWhoseHistoryReadsHang(t *testing.T) {
	for changesPerStep := range uint64(2) {
		for hungCount := 1; hungCount < resolverCount; hungCount++ {
			for lane := range protocol.LaneCount {
				s := startCurrentSimulation(t)
				for _, hung := range s.machine.sources.resolvers[:hungCount] {
					s.resolvers[hung.id-1].readTime = time.Hour
				}
				if s.changesPerStep = changesPerStep; lane == protocol.LiveLane {
					s.position += 100
				} else {
					s.doCopiesFail = true
					s.machine.DiscardSlots(s.now, fourSlots)
				}
				faultPosition := s.position
				s.runFor(2500 * time.Millisecond)
				require.GreaterOrEqual(t, s.heads[0].Position, faultPosition, "lane %d, %d hung resolvers", lane, hungCount)
				s.requireConvergence()
				require.Equal(t, 1, s.resetCount)
			}
		}
	}
}

func TestNoStreamMovesWhileAllHistoryReadsAreSlow(t *testing.T) {
	const readTime = 3 * time.Second
	s := startCurrentSimulation(t)
	s.changesPerStep, s.machine.config.MinCopyLag = 0, 2*s.position
	s.runFor(time.Second)
	for index := range s.resolvers {
		s.resolvers[index].readTime = readTime
	}
	s.machine.DiscardSlots(s.now, fourSlots)
	s.runFor(readTime / 2)
	catchUp := &s.machine.streams[protocol.CatchUpLane]
	streamID := catchUp.id
	s.runFor(readTime)
	for range 100 {
		s.runFor(readTime / 10)
		for index, resolver := range s.resolvers {
			require.Equal(t, cluster.NodeID(index+1) == catchUp.source, resolver.streams[protocol.CatchUpLane].ID != 0, "only the source reads")
		}
	}
	require.Equal(t, streamID, catchUp.id)
	require.Greater(t, catchUp.head.Position, uint64(10))
}

func TestEachResolverGetsOneWatchPerSecondWithAndWithoutLoad(t *testing.T) {
	for changesPerStep := range uint64(2) {
		s := startCurrentSimulation(t)
		s.changesPerStep = changesPerStep
		s.runFor(3 * time.Second)
		s.watchCount = 0
		s.runFor(10 * time.Second)
		// 1,000 messages a second need two acknowledgements, of which one is also the renewal.
		require.LessOrEqual(t, s.watchCount, 10*(resolverCount+int(changesPerStep)))
	}
}

func TestResolversThatKeepStallingGetFewProbes(t *testing.T) {
	const secondCount = 20
	s := startCurrentSimulation(t)
	s.changesPerStep, s.watchCount = 0, 0
	for range secondCount * 8 {
		s.position++
		s.runFor(time.Second / 8)
	}
	require.LessOrEqual(t, s.watchCount, secondCount*resolverCount+2*(secondCount+stallProbeBurst))
}

func TestIdleStreamLeavesAPausedResolver(t *testing.T) {
	s := startCurrentSimulation(t)
	s.changesPerStep = 0
	s.runFor(3*time.Second + time.Millisecond)
	preferred := s.machine.streams[protocol.LiveLane].source
	s.resolvers[preferred-1].isPaused = true
	s.runFor(300 * time.Millisecond)
	require.NotEqual(t, preferred, s.machine.streams[protocol.LiveLane].source)
}

func TestOutcomesContinueWhileTheStoreIsFull(t *testing.T) {
	s := startCurrentSimulation(t)
	s.isFull = true
	s.runFor(time.Second)
	require.InDelta(t, s.position, s.outcomeHead.Position, 10)
	require.True(t, s.machine.GetStatus(s.now).CurrentSlots.IsEmpty())
	s.isFull = false
	s.requireConvergence()
}

func TestSlotsFarBehindAreCopiedOrElseFed(t *testing.T) {
	for doCopiesFail, expectedCount := range map[bool]int{false: 3, true: 0} {
		s := newSimulation(t, 1, 50_000, fourSlots, map[cluster.Slot]change.Head{0: makeHead(49_000, 0)})
		s.doCopiesFail = doCopiesFail
		s.runFor(500 * time.Millisecond)
		require.True(t, new(s.machine.GetStatus(s.now).CurrentSlots).Contains(0), "slot 0 must not wait for the empty slots")
		s.requireConvergence()
		require.Equal(t, expectedCount, s.copyCount)
	}
}

func TestOnlyAMajorityOfResolversDiscardsASlot(t *testing.T) {
	for changesPerStep := range uint64(2) {
		s := newSimulation(t, 1, 100, fourSlots, map[cluster.Slot]change.Head{0: makeHead(100, 7), 1: makeHead(100, 0)})
		s.changesPerStep = changesPerStep
		s.requireConvergence()
		require.EqualValues(t, 1, s.machine.GetStatus(s.now).DiscardedCount)
	}
	s := startCurrentSimulation(t)
	s.resolvers[s.machine.streams[protocol.LiveLane].source-1].history = 7
	s.requireConvergence()
	require.Zero(t, s.machine.GetStatus(s.now).DiscardedCount)
}

func TestOldCommittedViewCostsNoSlot(t *testing.T) {
	s := newSimulation(t, 1, 50_000, cluster.SlotSet{}, map[cluster.Slot]change.Head{0: makeHead(50_000, 0)})
	s.runFor(time.Second)
	s.assignSlots(cluster.NewSlotSet(0))
	s.requireConvergence()
	require.Zero(t, s.copyCount)
}

func TestLiveStreamSkipsFromAnEmptyResolverToTheFirstCurrentOne(t *testing.T) {
	s := newSimulation(t, 1, 2500, fourSlots, map[cluster.Slot]change.Head{})
	s.machine.Step(0, 1, &protocol.FeedStatus{})
	s.requireConvergence()
	require.Equal(t, fourSlots.Len(), s.copyCount)
}
