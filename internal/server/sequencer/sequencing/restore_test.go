package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

// newRestoringHarness restarts every node on a copy of a stopped cluster, in which agent "a" has two positions.
func newRestoringHarness(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	h.restartOnCopies()
	return h
}

func (h *harness) restartOnCopies() {
	point := h.waitForLeader().env.State.Terms.Progress.Last
	h.restartWithOrigin(func(cluster.Node) protocol.DirectoryOrigin { return protocol.OriginCopy })
	for _, heartbeat := range h.heartbeats {
		heartbeat.Witness.Point, heartbeat.Witness.IsFinal = point, true
	}
}

// runSurvey responds with tail from each running log server. It returns the restored state, or nil if the restore waits.
func (h *harness) runSurvey(tail uint64) *state.State {
	return h.serveSurvey(func(_ cluster.NodeID, query *protocol.QueryStoredTails) *protocol.StoredTails {
		return &protocol.StoredTails{Nonce: query.Nonce, Tails: []uint64{tail}}
	})
}

func (h *harness) serveSurvey(makeResponse func(cluster.NodeID, *protocol.QueryStoredTails) *protocol.StoredTails) *state.State {
	for end := h.now + 10*time.Second; h.now < end; h.advanceTime(TickInterval) {
		for _, machine := range h.listMachines() {
			if machine.env.State.View.Version > state.RestoreViewGap {
				return machine.env.State
			}
		}
		for _, id := range h.views.Get().ListShardServers(1) {
			for _, query := range takeMessages[*protocol.QueryStoredTails](h, protocol.AddressOf(id)) {
				for _, machine := range h.listMachines() {
					if h.heartbeats[id] != nil {
						h.sendTo(machine, protocol.AddressOf(id), makeResponse(id, query))
					}
				}
			}
		}
	}
	return nil
}

func TestRestoreKeepsUncutRecordsOnlyFromCopiesThatAreNoNewer(t *testing.T) {
	for name, editReport := range map[string]func(*protocol.WitnessReport){
		"same moment":     nil,
		"later commit":    func(report *protocol.WitnessReport) { report.Point.CommandCount++ },
		"running node":    func(report *protocol.WitnessReport) { report.IsFinal = false },
		"damaged witness": func(report *protocol.WitnessReport) { report.Point, report.IsFinal = protocol.CommitPoint{}, false },
	} {
		t.Run(name, func(t *testing.T) {
			h := newRestoringHarness(t)
			if editReport != nil {
				editReport(&h.heartbeats[serverC].Witness)
			}
			restored := h.runSurvey(3)
			require.NotNil(t, restored)
			require.Equal(t, editReport != nil, restored.Logs["a"].Last.Closed)
		})
	}
}

func TestRestoreWaitsForAnAbsentLogServerOnlyWithUncutRecords(t *testing.T) {
	h := newRestoringHarness(t)
	h.stopNode(serverC)
	require.True(t, h.runSurvey(2).Logs["a"].Last.Closed, "the absent server may have later records")

	for _, isOverridden := range []bool{false, true} {
		h = newRestoringHarness(t)
		heartbeat := h.heartbeats[serverC]
		h.stopNode(serverC)
		require.Nil(t, h.runSurvey(3))
		require.Contains(t, h.getTakeoverWait(), "it waits for logserver-3 to report the saves without a position")
		if isOverridden {
			h.overrideGates()
		} else {
			h.heartbeats[serverC] = heartbeat
		}
		require.Equal(t, isOverridden, h.runSurvey(3).Logs["a"].Last.Closed)
	}
}

// newRestoringHarnessWithSuccessor is newRestoringHarness after a spare has replaced serverC.
func newRestoringHarnessWithSuccessor(t *testing.T) *harness {
	h, spare := startShardDrain(t)
	h.closeAtTail(2)
	h.requestCut(h.getLastSegment().ID, 2)
	h.sendProofs(serverA, serverB, spare)
	require.True(t, h.isRemoved(serverC))
	h.restartOnCopies()
	h.stopNode(serverC)
	return h
}

func (h *harness) overrideGates() {
	for _, machine := range h.listMachines() {
		machine.OverrideGate()
	}
}

func TestRestoreWaitsForTheRecordsOfReplacedLogServers(t *testing.T) {
	h := newRestoringHarnessWithSuccessor(t)
	h.overrideGates() // an override before the wait accepts no loss
	require.Nil(t, h.runSurvey(0))
	require.Contains(t, h.getTakeoverWait(), "shard 1 lacks records that were written to the replaced logserver-3")
	h.overrideGates()
	require.Zero(t, h.runSurvey(0).LastPosition)
}

func TestRestoreNeedsNoReplacedLogServerIfMembersHoldItsRecords(t *testing.T) {
	require.EqualValues(t, 2, newRestoringHarnessWithSuccessor(t).runSurvey(2).LastPosition)
}

func TestFollowerSendsNoPositionsFromBeforeARestore(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	follower, address := h.findFollower(), protocol.AddressOf(indexerID)
	h.sendTo(follower, address, &protocol.WatchCuts{Next: 1, Through: 10})
	require.NotEmpty(t, takeMessages[*protocol.Cuts](h, address))

	announceLeader := func() []packet {
		h.queue = nil
		follower.feed.AnnounceLeader()
		follower.feed.FeedWatchers()
		return h.queue
	}
	require.NotEmpty(t, announceLeader())

	restoredView := follower.GetView().Clone()
	restoredView.HistoryID = cluster.MakeRestoredHistoryID(restoredView.HistoryID, 1)
	follower.env.Views = cluster.NewViewHolder(restoredView)
	require.Empty(t, announceLeader())
}

func TestKnownIssueRestoreWithAnEarlierClockRanksLower(t *testing.T) {
	getRestoredVersion := func(unixSeconds int64) uint64 {
		h := newRestoringHarness(t)
		for _, machine := range h.listMachines() {
			machine.env.GetWallTime = func() time.Time { return time.Unix(unixSeconds, 0) }
		}
		return h.runSurvey(2).View.Version
	}
	firstVersion := getRestoredVersion(1000)
	require.Greater(t, getRestoredVersion(1001), firstVersion)
	secondVersion := getRestoredVersion(999)
	knownissue.ExpectFailure(t, secondVersion > firstVersion, "the second restore of a copy has the higher view version", secondVersion)
}
