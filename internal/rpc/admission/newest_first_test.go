package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func allowYielding(task *Task) { task.MayYieldToNewer = true }

// submitReads submits a task that may yield for each of count new clients.
func (h *harness) submitReads(count int) (tasks []*Task) {
	for range count {
		tasks = append(tasks, h.submitTask(new(Client), allowYielding))
	}
	return tasks
}

func TestNewestReadRunsFirstOnlyInALongBacklog(t *testing.T) {
	runHarness(t, func(h *harness) {
		reads := h.submitReads(4)
		time.Sleep(minPoolingWait - 1)
		h.requireOrder(reads...)

		reads = h.submitReads(4)
		time.Sleep(minPoolingWait)
		require.True(t, h.Cancel(reads[2]))
		newer := h.submitReads(2)
		require.Equal(t, 4, h.CountReadyTasks(protocol.PointClass))
		h.requireOrder(reads[0], newer[1], newer[0], reads[3], reads[1])
		require.Zero(t, h.classes[protocol.PointClass].pool.tasks.Len())
	})
}

func TestReadYieldsForABoundedTime(t *testing.T) {
	runHarness(t, func(h *harness) {
		reads := h.submitReads(3)
		time.Sleep(maxPooledWait)
		h.requireOrder(slices.Concat(reads, h.submitReads(2))...)
	})
}

func TestOtherCallsKeepTheirTurnsAmongPooledReads(t *testing.T) {
	for name, edit := range map[string]func(*Task){
		"another kind":  func(task *Task) { task.MayYieldToNewer = false },
		"a later step":  func(task *Task) { task.Step = 1 },
		"a near expiry": func(task *Task) { task.Deadline = time.Now().Add(maxPooledWait) },
	} {
		t.Run(name, func(t *testing.T) {
			runHarness(t, func(h *harness) {
				reads, other := h.submitReads(2), h.submitTask(new(Client), allowYielding, edit)
				time.Sleep(minPoolingWait)
				newer := h.submitReads(2)
				h.requireOrder(reads[0], newer[1], other, newer[0], reads[1])
			})
		})
	}
}

func TestFloodingClientDisplacesNoPooledRead(t *testing.T) {
	runHarness(t, func(h *harness) {
		reads := h.submitReads(2)
		time.Sleep(minPoolingWait)
		var flooding Client
		for range 100 {
			h.submitTask(&flooding, allowYielding)
		}
		servedCount := 0
		for task := <-h.started; task != reads[1]; task = <-h.started {
			h.submitTask(&flooding, allowYielding)
			h.Finish(task, 0)
			servedCount++
		}
		require.LessOrEqual(t, servedCount, maxPooledTaskCount+2)
	})
}

func TestBlockedClientDelaysNoPooledRead(t *testing.T) {
	runHarness(t, func(h *harness) {
		var slow Client
		unwritten, reads := h.submitTask(&slow), h.submitReads(2)
		time.Sleep(minPoolingWait)
		blocked := []*Task{h.submitTask(&slow, allowYielding), h.submitTask(&slow, allowYielding)}
		h.requireStarted(unwritten)
		h.Finish(unwritten, maxClientResponseBytes)
		require.Equal(t, 1, h.CountReadyTasks(protocol.PointClass))
		h.requireOrder(reads[1], reads[0])
		h.ReleaseResponse(unwritten)
		h.requireOrder(blocked...)
	})
}
