package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/load"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestWaitForASlowClientIsNoLoadOfTheNode(t *testing.T) {
	limits, queue := GetDefaultLimits(), new(load.Queue)
	limits[protocol.PointClass].Queue = queue
	controller, client := NewController(limits), new(Client)
	newTask := func() *Task {
		return &Task{Client: client, Profile: protocol.Profile{Class: protocol.PointClass}, RequestBytes: 1}
	}
	first := newTask()
	require.True(t, controller.Acquire(t.Context(), first, 0))
	controller.Finish(first, 100<<20) // a response that the client does not read
	require.False(t, controller.Acquire(t.Context(), newTask(), 0))
	require.EqualValues(t, 1, queue.GetHistogram().GetCount())
}
