package admission

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// harness has one permit for each class, and finishes tasks only when told to.
type harness struct {
	*Controller
	t       *testing.T
	started chan *Task
}

func runHarness(t *testing.T, test func(*harness)) {
	clocktest.Run(t, func(t *testing.T) {
		limits := Limits{PermitCount: 1, RequestBytes: 1 << 20, ResponseBytes: 3 * maxClientResponseBytes}
		test(&harness{NewController([...]Limits{limits, limits, limits}), t, make(chan *Task, 1000)})
	})
}

func (h *harness) newTask(client *Client) *Task {
	task := &Task{Client: client, Profile: protocol.Profile{Class: protocol.PointClass}, RequestBytes: 1 << 10}
	task.Run = func() { h.started <- task }
	return task
}

func (h *harness) submitTask(client *Client, edits ...func(*Task)) *Task {
	task := h.newTask(client)
	for _, edit := range edits {
		edit(task)
	}
	require.NoError(h.t, h.Submit(task))
	return task
}

func (h *harness) requireStarted(expected *Task) {
	h.t.Helper()
	synctest.Wait()
	require.Len(h.t, h.started, 1)
	require.Same(h.t, expected, <-h.started)
}

// requireOrder finishes the expected tasks, and requires that no other one starts.
func (h *harness) requireOrder(expected ...*Task) {
	h.t.Helper()
	for _, task := range expected {
		h.requireStarted(task)
		h.Finish(task, 0)
	}
	synctest.Wait()
	require.Empty(h.t, h.started)
}

func TestFlowsTakeTurns(t *testing.T) {
	runHarness(t, func(h *harness) {
		var greedy, modest Client
		first, second, third := h.submitTask(&greedy), h.submitTask(&greedy), h.submitTask(&greedy)
		otherClient, otherFlow := h.submitTask(&modest), h.submitTask(&greedy, func(task *Task) { task.Flow = 1 })
		require.True(t, h.Cancel(h.submitTask(&modest)))
		require.False(t, h.Cancel(first))
		h.requireOrder(first, second, otherClient, otherFlow, third)
		require.Equal(t, Statistics{SubmittedCount: 6}, h.GetStatistics(protocol.PointClass))
		require.Empty(t, greedy.flows)
	})
}

func TestRepeatedReadsPassABacklogButAtMostDoubleAShare(t *testing.T) {
	runHarness(t, func(h *harness) {
		var other, repeating Client
		submitRepeat := func() *Task { return h.submitTask(&repeating, func(task *Task) { task.IsRepeat = true }) }
		running, first, second := h.submitTask(&other), h.submitTask(&other), h.submitTask(&other)
		repeats := make([]*Task, maxPassCount+1)
		for index := range repeats {
			repeats[index] = submitRepeat()
		}
		// The last repeat is beyond maxPassCount, and takes its turn between first and second.
		h.requireOrder(slices.Concat(
			[]*Task{running}, repeats[:2], []*Task{first}, repeats[2:4], repeats[maxPassCount:],
			repeats[4:6], []*Task{second}, repeats[6:maxPassCount],
		)...)
		running, first = h.submitTask(&other), h.submitTask(&other)
		earned, unearned := submitRepeat(), submitRepeat()
		h.requireOrder(running, earned, first, unearned)
	})
}

func TestLaterStepsRunFirstAndStaleTasksLast(t *testing.T) {
	runHarness(t, func(h *harness) {
		var client Client
		running := h.submitTask(&client)
		stale := h.submitTask(&client, func(task *Task) { task.Deadline = time.Now().Add(time.Second) })
		time.Sleep(600 * time.Millisecond)
		fresh, laterStep := h.submitTask(&client), h.submitTask(&client, func(task *Task) { task.Step = 1 })
		h.requireOrder(running, laterStep, fresh, stale)
	})
}

func TestBulkYieldsToPointReadsWithoutStarving(t *testing.T) {
	runHarness(t, func(h *harness) {
		var client Client
		var points []*Task
		for range 2 * startsPerLowerClassStart {
			points = append(points, h.submitTask(&client))
		}
		h.submitTask(&client, func(task *Task) { task.Class = protocol.BulkClass })
		for _, point := range points[:startsPerLowerClassStart-1] {
			require.Zero(t, h.GetStatistics(protocol.BulkClass).RunningCount)
			h.requireStarted(point)
			h.Finish(point, 0)
		}
		require.Equal(t, 1, h.GetStatistics(protocol.BulkClass).RunningCount)
	})
}

func TestGreedyClientsLeaveRequestMemoryForOthers(t *testing.T) {
	runHarness(t, func(h *harness) {
		clients := make([]Client, 3)
		for index := range 2000 {
			if err := h.Submit(h.newTask(&clients[index%3])); index > 1024 {
				require.ErrorIs(t, err, ErrOverloaded)
			}
		}
		require.InDelta(t, 3<<18, h.GetStatistics(protocol.PointClass).RequestBytes, 4<<10)
		h.submitTask(new(Client))
	})
}

func TestUnwrittenResponsesBlockTheirClientAndThenTheClass(t *testing.T) {
	runHarness(t, func(h *harness) {
		var unwritten, blocked []*Task
		for range 3 {
			client := new(Client)
			task := h.submitTask(client)
			h.requireStarted(task)
			h.Finish(task, maxClientResponseBytes)
			unwritten, blocked = append(unwritten, task), append(blocked, h.submitTask(client))
		}
		other := h.submitTask(new(Client), func(task *Task) { task.ResponseBytes = 1 })
		h.requireOrder()
		h.ReleaseResponse(unwritten[0])
		h.requireOrder(other, blocked[0])
	})
}

func TestManySlowClientsLeaveResponseMemoryForOthers(t *testing.T) {
	runHarness(t, func(h *harness) {
		for range 30 {
			var slow Client
			for isBlocked := false; !isBlocked; {
				task := h.submitTask(&slow)
				if isBlocked = h.Cancel(task); !isBlocked {
					h.Finish(<-h.started, 64<<10)
				}
			}
		}
		h.requireOrder(h.submitTask(new(Client)))
	})
}

func TestLargeResponseWaitsWithoutMemoryAndDelaysNoSmallOne(t *testing.T) {
	runHarness(t, func(h *harness) {
		const largeBytes = 2 * maxClientResponseBytes
		var client Client
		unwritten := h.submitTask(new(Client))
		h.requireStarted(unwritten)
		require.True(t, h.TryReserve(unwritten, largeBytes))
		h.Finish(unwritten, largeBytes)

		expiring, waiting, small := h.submitTask(&client), h.submitTask(&client), h.submitTask(&client)
		h.requireStarted(expiring)
		require.False(t, h.TryReserve(expiring, largeBytes))
		ctx, cancel := context.WithTimeout(h.t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, h.WaitForReservation(ctx, expiring, largeBytes), context.DeadlineExceeded)
		h.Finish(expiring, 0)
		h.requireStarted(waiting)
		go func() {
			assert.NoError(t, h.WaitForReservation(h.t.Context(), waiting, largeBytes))
			h.started <- waiting
		}()
		h.requireOrder(small)
		h.requireOrder(h.submitTask(&client))
		require.Equal(t, largeBytes, h.GetStatistics(protocol.PointClass).ResponseBytes)
		h.ReleaseResponse(unwritten)
		h.requireOrder(waiting)
		require.Equal(t, Statistics{SubmittedCount: 5}, h.GetStatistics(protocol.PointClass))
	})
}

func TestTaskThatHoldsContentResumesWhileItsClientIsBlocked(t *testing.T) {
	runHarness(t, func(h *harness) {
		var client Client
		loading, unwritten := h.submitTask(&client, func(task *Task) { task.LoadsContent = true }), h.submitTask(&client)
		h.requireStarted(loading)
		require.NoError(t, h.Suspend(h.t.Context(), loading, func() {
			h.requireStarted(unwritten)
			h.Finish(unwritten, maxClientResponseBytes)
		}))
		require.False(t, h.TryReserve(loading, 1))
	})
}

func TestSuspendedTaskFreesItsPermitAndResumesFirst(t *testing.T) {
	runHarness(t, func(h *harness) {
		var client Client
		waiter, second, third := h.submitTask(&client), h.submitTask(&client), h.submitTask(&client)
		h.requireStarted(waiter)
		go func() {
			assert.NoError(t, h.Suspend(h.t.Context(), waiter, func() { time.Sleep(time.Second) }))
			h.started <- waiter
		}()
		time.Sleep(2 * time.Second)
		h.requireOrder(second, waiter, third)
		require.Zero(t, h.GetStatistics(protocol.PointClass).RequestBytes)
	})
}
