package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

func TestSecondsShowGoodputAndStarvation(t *testing.T) {
	config := NewConfig()
	meter := newSaveMeter(config.getSchedule(), &config)
	var slow, refused agentMeter
	for _, agent := range []*agentMeter{&slow, &refused} {
		agent.countOffer(500 * time.Millisecond)
		meter.countOffer(500 * time.Millisecond)
	}
	refused.countRefusal()
	slow.countOutcome(2500*time.Millisecond, meter)
	meter.countOutcome(500*time.Millisecond, 2*time.Second, change.StatusApplied)

	report := slow.finishReport(3500*time.Millisecond, meter)
	report.merge(refused.finishReport(3500*time.Millisecond, meter))
	require.Equal(t, AgentReport{Count: 2, UnservedCount: 1, AllSavedSeconds: 2.5, MaxFailedFraction: 1, MaxStarvation: 3000}, report)
	var rows [][]uint64
	for _, second := range mergeSeconds(meter.getSeconds(3*time.Second), meter.getSeconds(3*time.Second)) {
		rows = append(rows, []uint64{second.Offered, uint64(second.Outcome.P99), second.Applied, second.StarvedAgents})
	}
	require.Equal(t, [][]uint64{{4, 2000, 0, 0}, {0, 0, 0, 4}, {0, 0, 2, 2}, {0, 0, 0, 0}}, rows)
}

func TestLastSecondExcludesWhatFollowsTheDrainTimeout(t *testing.T) {
	config := NewConfig()
	config.Duration, config.DrainTimeout = time.Second, time.Second
	meter := newSaveMeter(config.getSchedule(), &config)
	var agent agentMeter
	agent.countOffer(0)
	agent.finishReport(time.Minute, meter)
	seconds := meter.getSeconds(time.Minute)
	require.EqualValues(t, 1, seconds[len(seconds)-1].StarvedAgents)
}
