package turns

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/wakeup"
)

const stallTimeout = time.Second

// fixture has one file, and records the priorities that got a turn on it.
type fixture struct {
	queues       *Queues
	position     wakeup.Watermark
	isUnreadable atomic.Bool

	mutex    sync.Mutex
	versions []uint64
	granted  []uint64
}

func runTest(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{versions: []uint64{0}}
		f.queues = NewQueues(t.Context(), f)
		f.publishChange(true)
		test(t, f)
		time.Sleep(time.Hour)
		f.queues.mutex.Lock()
		defer f.queues.mutex.Unlock()
		require.Empty(t, f.queues.byPath)
	})
}

func (f *fixture) WaitForPosition(_ string, after uint64, timeout time.Duration) uint64 {
	f.position.WaitWithTimeout(context.Background(), after+1, timeout)
	return f.position.Get()
}

func (f *fixture) GetVersion(_ context.Context, _ string, position uint64) (uint64, error) {
	if f.isUnreadable.Load() {
		return 0, errors.New("the slot has moved")
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.versions[position], nil
}

func (f *fixture) publishChange(changesFile bool) {
	f.mutex.Lock()
	position, version := uint64(len(f.versions)), f.versions[len(f.versions)-1]
	if changesFile {
		version = position
	}
	f.versions = append(f.versions, version)
	f.mutex.Unlock()
	f.position.Advance(position)
	synctest.Wait()
}

func (f *fixture) addWaiters(ctx context.Context, timeout time.Duration, priorities ...uint64) {
	for _, priority := range priorities {
		go func() {
			if f.queues.WaitForTurn(ctx, Request{"f", f.position.Get(), priority, timeout}) != 0 {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				f.granted = append(f.granted, priority)
			}
		}()
		synctest.Wait()
	}
}

// takeGranted returns the turns of the next duration, and any that it has not returned before.
func (f *fixture) takeGranted(duration time.Duration) (granted []uint64) {
	time.Sleep(duration)
	synctest.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	granted, f.granted = f.granted, nil
	slices.Sort(granted)
	return granted
}

func TestEachChangeOfTheFileGivesTheLowestPriorityATurn(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.addWaiters(t.Context(), stallTimeout, 9, 5, 3, 4)
		require.Equal(t, []uint64{9}, f.takeGranted(0))
		for _, expected := range []uint64{3, 4, 5} {
			f.publishChange(false)
			require.Empty(t, f.takeGranted(stallTimeout-1))
			f.publishChange(true)
			require.Equal(t, []uint64{expected}, f.takeGranted(0))
		}
	})
}

func TestAChangeBeforeTheNextWaiterEndsATurn(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.addWaiters(t.Context(), stallTimeout, 1)
		f.publishChange(true)
		f.addWaiters(t.Context(), stallTimeout, 2, 3)
		require.Equal(t, []uint64{1, 2}, f.takeGranted(0))
	})
}

func TestEachStallDoublesTheTurnsUntilTheFileChanges(t *testing.T) {
	for _, isUnreadable := range []bool{false, true} {
		runTest(t, func(t *testing.T, f *fixture) {
			f.isUnreadable.Store(isUnreadable)
			f.addWaiters(t.Context(), stallTimeout, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
			require.Equal(t, []uint64{1, 2, 3}, f.takeGranted(stallTimeout))
			require.Equal(t, []uint64{4, 5, 6, 7}, f.takeGranted(stallTimeout))
			f.isUnreadable.Store(false)
			f.publishChange(true)
			require.Equal(t, []uint64{8}, f.takeGranted(0))
			require.Equal(t, []uint64{9, 10}, f.takeGranted(stallTimeout))
		})
	}
}

func TestALongStallTimeoutDoesNotDelayOthers(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		f.addWaiters(t.Context(), time.Minute, 1, 2)
		require.Equal(t, []uint64{1}, f.takeGranted(10*stallTimeout))
		f.addWaiters(t.Context(), stallTimeout, 3)
		require.Equal(t, []uint64{2, 3}, f.takeGranted(checkInterval))
	})
}

func TestAWaiterThatLeavesGetsNoTurn(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(t.Context())
		f.addWaiters(ctx, stallTimeout, 1, 2)
		f.addWaiters(t.Context(), stallTimeout, 3)
		cancel()
		require.Equal(t, []uint64{1}, f.takeGranted(0))
		f.publishChange(true)
		require.Equal(t, []uint64{3}, f.takeGranted(0))
	})
}

func TestAFileBeyondTheLimitHasNoQueue(t *testing.T) {
	runTest(t, func(t *testing.T, f *fixture) {
		for index := range maxQueueCount {
			f.queues.WaitForTurn(t.Context(), Request{fmt.Sprint(index), 1, 1, stallTimeout})
		}
		f.addWaiters(t.Context(), stallTimeout, 1, 2)
		require.Equal(t, []uint64{1, 2}, f.takeGranted(0))
	})
}
