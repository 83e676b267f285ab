package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// startWithUnknownCheckpoint runs an indexer whose slot 0 has rows, and whose three other slots are empty, for a second.
func startWithUnknownCheckpoint(t *testing.T) *simulation {
	s := newSimulation(t, 1, 100, fourSlots, map[cluster.Slot]change.Head{0: makeHead(90, 0)})
	s.changesPerStep, s.machine.config.IsCheckpointKnown = 0, func() bool { return false }
	s.runFor(time.Second)
	require.Equal(t, cluster.NewSlotSet(0), s.machine.GetStatus(s.now).CurrentSlots, "only the empty slots wait")
	return s
}

func TestEmptySlotsWaitForTheCheckpoint(t *testing.T) {
	s := startWithUnknownCheckpoint(t)
	s.machine.config.IsCheckpointKnown, s.machine.config.GetCheckpointPosition = func() bool { return true }, func() uint64 { return 80 }
	s.machine.Tick(s.now)
	require.Equal(t, fourSlots.Subtract(cluster.NewSlotSet(0)), s.copying)
}

func TestEmptySlotsAreFedIfThereIsNoCheckpoint(t *testing.T) {
	s := startWithUnknownCheckpoint(t)
	s.machine.config.IsCheckpointKnown = func() bool { return true }
	s.runFor(time.Second)
	require.Equal(t, fourSlots, s.machine.GetStatus(s.now).CurrentSlots)
}

func TestEmptySlotsAreFedWhileNoSequencerResponds(t *testing.T) {
	s := startWithUnknownCheckpoint(t)
	s.runFor(checkpointTimeout)
	require.Equal(t, fourSlots, s.machine.GetStatus(s.now).CurrentSlots)
}
