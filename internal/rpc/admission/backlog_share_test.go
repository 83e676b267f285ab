package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestBulkCallsGetTheirShareOfTimeBesideABacklog(t *testing.T) {
	const step, stepCount = time.Millisecond, 400
	for _, bulkStepCount := range []int{1, 5} {
		runHarness(t, func(h *harness) {
			share := GetDefaultLimits()[protocol.BulkClass].BacklogShare
			h.classes[protocol.BulkClass].limits.BacklogShare = share
			var client Client
			points := []*Task{h.submitTask(&client), h.submitTask(&client)}
			var finishedCount atomic.Int64
			for range stepCount {
				h.submitTask(new(Client), func(task *Task) {
					task.Class, task.Run = protocol.BulkClass, func() {
						time.Sleep(time.Duration(bulkStepCount)*step - taskOverhead)
						finishedCount.Add(1)
						h.Finish(task, 0)
					}
				})
			}
			for index := range stepCount {
				time.Sleep(step)
				synctest.Wait()
				points = append(points, h.submitTask(&client))
				h.requireStarted(points[index])
				h.Finish(points[index], 0)
			}
			synctest.Wait()
			require.InDelta(t, stepCount/4/bulkStepCount, finishedCount.Load(), 4)
			h.requireOrder(points[stepCount:]...)
			time.Sleep(time.Minute)
		})
	}
}
