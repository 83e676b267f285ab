package searcher

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

func TestWorkIsChargedItsWaitsOnlyBesideABacklog(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		held := permits{scheduler: newScheduler(func() bool { return hasBacklog })}
		require.NoError(t, held.startPage(t.Context(), true))
		held.yieldProcessor()
		held.releaseAll()
		held.processorTime = 10 * time.Second
		for elapsedTime, expected := range map[time.Duration]time.Duration{10: 0, 11: 2, 100: 10} {
			if hasBacklog {
				expected = elapsedTime
			}
			require.Equal(t, expected*time.Second, held.computeCharge(elapsedTime*time.Second))
		}
	}
}

func TestWaitOfAPageIsNoProcessorTime(t *testing.T) {
	const waitTime = 500 * time.Millisecond
	held := permits{scheduler: newScheduler(func() bool { return false })}
	require.NoError(t, held.startPage(t.Context(), true))
	held.yieldProcessor()
	time.Sleep(waitTime)
	held.releaseAll()
	require.Positive(t, held.scheduler.workDuration.Load())
	require.Less(t, time.Duration(held.scheduler.workDuration.Load()), waitTime/2)
}

func TestLoadKeepsItsProcessorForAWholeTurn(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		f := newFixture(t)
		for _, path := range testPaths {
			f.store.writeFile(path, []byte(path), change.ModeFile)
		}
		require.True(t, f.scheduler.processors.TryAcquire(int64(f.scheduler.permitCount-1)))
		request, listedCount := protocol.ReadTree{Slots: testSlots, Position: uint64(len(testPaths))}, 0
		pageStarted := make(chan struct{})
		var waitedPageCount int
		for page, err := range (scheduledTree{f.store, f.scheduler}).ListPages(t.Context(), request) {
			require.NoError(t, err)
			if listedCount == 0 {
				go func() {
					held := permits{scheduler: f.scheduler}
					defer held.releaseAll()
					if held.startPage(t.Context(), true) == nil {
						close(pageStarted)
					}
				}()
			}
			listedCount += len(page.Files)
			time.Sleep(loadTurnDuration * 2 / 5)
			synctest.Wait()
			select {
			case <-pageStarted:
			default:
				waitedPageCount++
			}
		}
		require.Equal(t, len(testPaths), listedCount)
		require.Equal(t, 3, waitedPageCount)
	})
}

func TestOnlyTheIdleIndexOfAnotherMemberIsDiscarded(t *testing.T) {
	f := newFixture(t)
	f.store.writeFile(testPaths[0], []byte("text"), change.ModeFile)
	for step, expected := range []bool{true, true, true, true, true, false} {
		if step < 3 {
			<-f.OpenShard(t.Context(), testSlots).Loaded
		}
		isFirstMember := step == 3 || step == 4
		f.DropIdleShards(1, func(cluster.SlotSet) bool { return isFirstMember })
		require.Equal(t, expected, f.GetByteCount() > 0, "step %d", step)
	}
}

func TestPartsOfOneRangeHaveTheirOwnShards(t *testing.T) {
	f := newFixture(t)
	first := testSlots.TakeFirst(protocol.SearchRangeSize / 2)
	for round, text := range []string{"first text", "second text"} {
		for _, path := range testPaths {
			f.appendRow(f.store.writeFile(path, []byte(text), change.ModeFile))
		}
		matchCount := 0
		for _, pattern := range []string{text, "rareIdentifierName"} {
			for _, slots := range []cluster.SlotSet{first, testSlots.Subtract(first)} {
				request := protocol.SearchFiles{Slots: slots, Position: f.store.GetHead(0).Position, Query: search.Query{Pattern: pattern}}
				matchCount += len(f.collectMatches(request, func() {}))
			}
		}
		require.Equal(t, len(testPaths), matchCount)
		require.EqualValues(t, (round+1)*len(testPaths), f.ReadFileCount.Load())
	}
}
