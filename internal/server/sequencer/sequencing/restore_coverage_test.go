package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// setWitnessedCut makes the log server id report a copy from just after cut number, which only cuts have followed.
func (h *harness) setWitnessedCut(id cluster.NodeID, number uint64) {
	applied := h.listMachines()[0].env.State
	if heartbeat := h.heartbeats[id]; heartbeat != nil && heartbeat.Witness.Point != (protocol.CommitPoint{}) {
		heartbeat.Witness.Point.CommandCount = applied.Terms.Progress.Last.CommandCount + number - applied.LastCut
	}
}

func TestRestoreDropsARecordThatAQuorumOfCopiesCoversOnlyAfterAnOverride(t *testing.T) {
	for _, test := range []struct {
		witnessedCuts [cluster.ReplicaCount]uint64
		expectsWait   bool
	}{
		{[...]uint64{5, 5, 5}, true},
		{[...]uint64{1, 3, 3}, true},
		{[...]uint64{9, 0, 4}, true}, // 9 is later than the sequencers' copies
		{[...]uint64{2, 2, 2}, false},
		{[...]uint64{5, 2, 1}, false},
		{[...]uint64{1, 1, 9}, false},
	} {
		h := newHarnessWithFiveCuts(t)
		for index, id := range []cluster.NodeID{serverA, serverB, serverC} {
			h.setWitnessedCut(id, test.witnessedCuts[index])
		}
		for _, machine := range h.listMachines() {
			machine.env.Limits.CutEntryCount = 1 // each tick reads one cut
		}
		h.overrideGates() // an override before the wait accepts no loss
		if test.expectsWait {
			require.Nil(t, h.runSurvey(2), test)
			require.Contains(t, h.getTakeoverWait(), "shard 1 lacks record 3 of segment 1, which was published before its copies were taken")
			h.overrideGates()
		}
		restored := h.runSurvey(2)
		require.NotNil(t, restored, test)
		require.EqualValues(t, 2, restored.LastPosition, test)
	}
}

func TestKnownIssueRestoreOfUndatedCopiesDropsThePositionsAfterLostContent(t *testing.T) {
	h := newHarnessWithFiveCuts(t)
	for _, id := range []cluster.NodeID{serverA, serverB, serverC} { // as a release before cluster version 4 leaves them
		h.heartbeats[id].Witness.Point, h.heartbeats[id].Witness.IsFinal = protocol.CommitPoint{}, false
	}
	restored := h.runSurvey(2)
	knownissue.ExpectFailure(t, restored == nil, "the restore waits for an override", restored != nil)
}
