package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// newHarnessWithFiveCuts is newRestoringHarness with five positions, each in its own cut.
func newHarnessWithFiveCuts(t *testing.T) *harness {
	h := newHarness(t, 1)
	id := h.openAgent("a").ID
	for sequence := range uint64(5) {
		h.requestCut(id, sequence+1)
	}
	h.restartOnCopies()
	return h
}

// surveyCopies is runSurvey with the copies of serverA, serverB and serverC. Each character is a record, and "x" a damaged one.
func (h *harness) surveyCopies(copyA, copyB, copyC string) *state.State {
	copies := map[cluster.NodeID]string{serverA: copyA, serverB: copyB, serverC: copyC}
	for id, records := range copies {
		h.setWitnessedCut(id, uint64(len(records)))
	}
	return h.serveSurvey(func(id cluster.NodeID, query *protocol.QueryStoredTails) *protocol.StoredTails {
		response := &protocol.StoredTails{Nonce: query.Nonce, Tails: []uint64{uint64(len(copies[id]))}}
		for index, record := range copies[id] {
			if sequence := uint64(index + 1); record == 'x' {
				response.Gaps = append(response.Gaps, protocol.SegmentRange{Segment: query.Segments[0], First: sequence, Last: sequence})
			}
		}
		return response
	})
}

func TestRestoreCombinesTheIntactRecordsOfAllCopies(t *testing.T) {
	for _, copies := range [][3]string{{"", "..", ".x..."}, {"x.x..", ".x.x.", ""}, {"x...", ".x", "..xx."}} {
		require.EqualValues(t, 5, newHarnessWithFiveCuts(t).surveyCopies(copies[0], copies[1], copies[2]).LastPosition, copies)
	}
}

func TestRestoreEndsBeforeADamagedRecordThatIsNewerThanTwoCopies(t *testing.T) {
	require.EqualValues(t, 3, newHarnessWithFiveCuts(t).surveyCopies(".", "...", ".x.x.").LastPosition)
}

func TestRestoreEndsBeforeAnOlderDamagedRecordOnlyAfterAnOverride(t *testing.T) {
	for name, copyB := range map[string]string{"two damaged copies": ".x...", "an empty directory": ""} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithFiveCuts(t)
			if copyB == "" {
				h.heartbeats[serverB].Witness = protocol.WitnessReport{Origin: protocol.OriginEmpty}
			}
			h.overrideGates() // an override before the wait accepts no loss
			require.Nil(t, h.surveyCopies(".", copyB, ".x..."))
			require.Contains(t, h.getTakeoverWait(), "shard 1 has no intact copy of record 2 of segment 1")
			h.overrideGates()
			require.EqualValues(t, 1, h.surveyCopies(".", copyB, ".x...").LastPosition)
		})
	}
}

func TestRestoreWithoutAnyCopyOfAShardContinuesOnlyAfterAnOverride(t *testing.T) {
	for _, origin := range []protocol.DirectoryOrigin{protocol.OriginEmpty, protocol.OriginCopy} {
		h := newRestoringHarness(t)
		for _, id := range []cluster.NodeID{serverA, serverB, serverC} {
			h.heartbeats[id].Witness.Point, h.heartbeats[id].Witness.Origin = protocol.CommitPoint{}, origin
		}
		h.overrideGates()
		require.Nil(t, h.runSurvey(0))
		require.Contains(t, h.getTakeoverWait(), "no log server of shard 1 has data")
		h.overrideGates()
		restored := h.runSurvey(0)
		require.NotNil(t, restored)
		require.Zero(t, restored.LastPosition)
	}
}

func TestRestoreContinuesWithoutAStoppedLogServerOnlyAfterAnOverride(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newHarnessWithFiveCuts(t)
		heartbeat := h.heartbeats[serverC]
		h.stopNode(serverC)
		h.overrideGates()
		require.Nil(t, h.surveyCopies("..", "...", "....."))
		require.Contains(t, h.getTakeoverWait(), "it waits for logserver-3 to report the records of shard 1")
		expectedPosition := 3
		if isRestarted {
			h.heartbeats[serverC], expectedPosition = heartbeat, 5
			h.advanceTime(2 * heartbeatInterval)
			h.overrideGates() // a running server is never skipped
			h.advanceTime(2 * heartbeatInterval)
		}
		h.overrideGates()
		restored := h.surveyCopies("..", "...", ".....")
		require.NotNil(t, restored)
		require.EqualValues(t, expectedPosition, restored.LastPosition)
	}
}
