package sequencing

import (
	"fmt"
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
	h.restoreCopies()
	return h
}

// surveyCopies is runSurvey with the copies of serverA, serverB and serverC. Each character is a record, and "x" a damaged one.
func (h *harness) surveyCopies(copyA, copyB, copyC string) *state.State {
	copies := map[cluster.NodeID]string{serverA: copyA, serverB: copyB, serverC: copyC}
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

func TestRestoreDropsAPositionOnlyAfterTheOperatorNamesTheLastOne(t *testing.T) {
	for name, test := range map[string]struct {
		copies       [3]string
		lastPosition uint64
	}{
		"newer than the copies": {[3]string{".", "...", ".x.x."}, 3},
		"two damaged copies":    {[3]string{".", ".x...", ".x..."}, 1},
		"recently lost content": {[3]string{"....x", "....x", "...."}, 4},
		"no copy has data":      {[3]string{}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessWithFiveCuts(t)
			for _, machine := range h.listMachines() {
				machine.env.Limits.CutEntryCount = 1 // each tick reads one cut
			}
			require.Error(t, h.finishRestore(test.lastPosition), "a command before the survey accepts no loss")
			require.Nil(t, h.surveyCopies(test.copies[0], test.copies[1], test.copies[2]))
			h.requireNamedPosition(fmt.Sprintf("shard 1 lacks record %d of segment 1", test.lastPosition+1), test.lastPosition)
		})
	}
}

func TestRestoreOfUndatedCopiesDropsNoPositionUnasked(t *testing.T) {
	h := newHarnessWithFiveCuts(t)
	for _, heartbeat := range h.heartbeats { // as a release before cluster version 4 leaves them
		heartbeat.Witness.Point, heartbeat.Witness.IsFinal = protocol.CommitPoint{}, false
	}
	require.Nil(t, h.runSurvey(2))
	h.requireNamedPosition("shard 1 lacks record 3 of segment 1", 2)
}

func TestRestoreRepeatsItsSurveyWhenALogServerReturns(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		h := newHarnessWithFiveCuts(t)
		heartbeat := h.heartbeats[serverC]
		h.advanceTime(heartbeatInterval)
		h.stopNode(serverC)
		require.Nil(t, h.surveyCopies("..", "...", "....."))
		require.Contains(t, h.getTakeoverWait(), "no report from logserver-3")
		if isRestarted {
			heartbeat.Boot++
		}
		h.heartbeats[serverC] = heartbeat
		require.EqualValues(t, 5, h.surveyCopies("..", "...", ".....").LastPosition)
	}
}
