package admission

import "testing"

func TestTaskCanShareThePreviousTurn(t *testing.T) {
	runHarness(t, func(h *harness) {
		var batching, other Client
		running, first := h.submitTask(&other), h.submitTask(&batching)
		sharing, separate := h.submitTask(&batching, func(task *Task) { task.SharesTurn = true }), h.submitTask(&batching)
		h.requireOrder(running, first, sharing, h.submitTask(&other), separate)
	})
}
