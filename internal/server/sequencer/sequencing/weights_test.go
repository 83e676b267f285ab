package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

// runWriters rolls each sealed segment, and returns their number. A segment takes the given percentage of a log server's processors.
func (h *harness) runWriters(duration time.Duration, percentOnServerA, percentOnOthers float64) (rollCount int) {
	for end := h.now + duration; h.now < end; h.advanceTime(TickInterval) {
		for _, shard := range h.views.Get().Shards {
			server, percent := shard.Members[0], percentOnOthers
			if server == serverA {
				percent = percentOnServerA
			}
			used := uint8(min(percent*float64(h.waitForLeader().env.State.OpenCounts[shard.ID])*(0.8+0.4*h.random.Float64()), 100))
			h.heartbeats[server].Health.Load = cluster.Load{MachineCPUPercent: used, ProcessCPUPercent: used}
			for _, seal := range h.takeSeals(server) {
				h.rollSegment(seal.Segment, 0)
				rollCount++
			}
		}
	}
	return rollCount
}

func TestAShardAtHalfSpeedEndsWithHalfAsManySegments(t *testing.T) {
	h := newHarness(t, 4)
	for index := range 700 {
		h.openAgent(fmt.Sprintf("agent-%d", index))
	}
	require.Zero(t, h.runWriters(3*segments.RebalanceDelay, 0.04, 0.01), "a nearly idle cluster")
	require.Zero(t, h.runWriters(3*segments.RebalanceDelay, 1, 1), "all servers are saturated")

	rollCount := h.runWriters(8*segments.RebalanceDelay, 0.4, 0.2)
	openCounts := h.waitForLeader().env.State.OpenCounts
	t.Log(rollCount, openCounts)
	require.InDelta(t, 0.55, float64(openCounts[1])/float64(openCounts[2]), 0.07)
	require.Equal(t, 175-openCounts[1], rollCount, "no segment moves back")
	require.NotEqualValues(t, 1, h.openAgent("new").Shard)
}
