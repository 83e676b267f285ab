package admission

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// With -race, this also checks a task that another goroutine starts just after Submit has returned.
func TestConcurrentAcquiresHoldThePermitExclusively(t *testing.T) {
	const goroutineCount, taskCount = 2, 20000
	limits := Limits{PermitCount: 1, RequestBytes: 1 << 20}
	controller := NewController([protocol.ClassCount]Limits{protocol.PointClass: limits})
	var group sync.WaitGroup
	finishedCount := 0 // guarded by the permit
	for range goroutineCount {
		group.Go(func() {
			var client Client
			for range taskCount {
				task := &Task{Client: &client, Profile: protocol.Profile{Class: protocol.PointClass}, RequestBytes: 1}
				if !assert.True(t, controller.Acquire(t.Context(), task, time.Hour)) {
					return
				}
				finishedCount++
				controller.Finish(task, 0)
			}
		})
	}
	group.Wait()
	require.Equal(t, goroutineCount*taskCount, finishedCount)
}
