package loadgen

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBreakdownSelectsTheSlowestSavesOfAllWorkers(t *testing.T) {
	var fastWorker, slowWorker breakdownMeter
	for range 395 {
		fastWorker.addSave(&stageDurations{ackStage: time.Millisecond})
	}
	for range 4 {
		slowWorker.addSave(&stageDurations{readStage: 80 * time.Millisecond, outcomeStage: 20 * time.Millisecond})
	}
	slowWorker.addSave(&stageDurations{agentStage: time.Second})

	var merged Breakdown
	for _, meter := range []*breakdownMeter{&fastWorker, &slowWorker} {
		encoded, err := json.Marshal(meter.getBreakdown())
		require.NoError(t, err)
		var decoded Breakdown
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		merged.merge(decoded)
	}
	expected := map[string]float64{"agent_queue": 250, "reads": 60, "edit": 0, "send_to_ack": 0, "ack_to_outcome": 15}
	require.InDeltaMapValues(t, expected, merged.Slowest, 1e-6)
	require.InDelta(t, 395.0/400, merged.All["send_to_ack"], 1e-6)
	require.Regexp(t, `slowest 1% +250 +60 +0 +0 +15 +325\n`, merged.format())
}
