package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/consensus"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// newRestoringHarness begins a restore from copies of a stopped cluster, in which agent "a" has two positions.
func newRestoringHarness(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	h.restoreCopies()
	return h
}

// restoreCopies begins a restore in which every node has seen the last commit.
func (h *harness) restoreCopies() { h.beginRestore(h.waitForLeader().env.State.Terms.Progress.Last) }

// beginRestore restarts every node as after `cutlog cluster restore-copies`, on a copy that has seen point.
func (h *harness) beginRestore(point protocol.CommitPoint) {
	historyID := cluster.MakeRestoredHistoryID(h.views.Get().HistoryID, h.random.Uint32())
	h.views = cluster.NewViewHolder(h.views.Get().MakePendingView(historyID))
	h.restartWithOrigin(protocol.OriginRestored)
	for _, heartbeat := range h.heartbeats {
		heartbeat.Witness.Point, heartbeat.Witness.IsFinal, heartbeat.Witness.HasDrawnID = point, true, true
	}
}

// finishRestore returns the leader's response to `cutlog cluster finish-restore`.
func (h *harness) finishRestore(lastPosition uint64) (result error) {
	for _, machine := range h.listMachines() {
		if machine.env.Leadership.IsLeading {
			machine.FinishRestore(&protocol.ControlRequest{Position: lastPosition}, func(err error) { result = err })
			return result
		}
	}
	return consensus.ErrNotLeader
}

// requireNamedPosition requires that the restore waits because of cause, and accepts only lastPosition. It returns the restored state.
func (h *harness) requireNamedPosition(cause string, lastPosition uint64) *state.State {
	h.t.Helper()
	require.Contains(h.t, h.getTakeoverWait(), cause)
	require.Contains(h.t, h.getTakeoverWait(), fmt.Sprintf("`cutlog cluster finish-restore --last-position %d`", lastPosition))
	require.ErrorIs(h.t, h.finishRestore(lastPosition+1), apierror.InvalidArgument)
	require.ErrorIs(h.t, h.finishRestore(lastPosition-1), apierror.InvalidArgument)
	require.NoError(h.t, h.finishRestore(lastPosition))
	restored := h.waitForLeader().env.State
	require.Equal(h.t, lastPosition, restored.LastPosition)
	return restored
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

func TestRestoreThatDropsNothingCommitsTheDrawnIDUnaided(t *testing.T) {
	h := newRestoringHarness(t)
	drawnID := h.views.Get().HistoryID
	restored := h.runSurvey(3)
	require.Equal(t, drawnID, restored.View.HistoryID)
	require.False(t, restored.Logs["a"].Last.Closed, "the save without a position stays")
	h.waitForLeader()
	require.ErrorIs(t, h.finishRestore(2), apierror.InvalidArgument)
}

func TestRestoreDropsUncutRecordsThatMayBeNewerOnlyAfterTheCommand(t *testing.T) {
	for cause, editCopy := range map[string]func(*harness){
		"later commits were seen by logserver-3": func(h *harness) { h.heartbeats[serverC].Witness.Point.CommandCount++ },
		"later commits were seen by indexer-1":   func(h *harness) { h.heartbeats[indexerID].Witness.Point.TermID += 2 },
		"may be newer on logserver-3":            func(h *harness) { h.heartbeats[serverC].Witness.IsFinal = false },
		"no report from logserver-3":             func(h *harness) { h.stopNode(serverC) },
	} {
		t.Run(cause, func(t *testing.T) {
			h := newRestoringHarness(t)
			editCopy(h)
			require.Nil(t, h.runSurvey(3))
			require.True(t, h.requireNamedPosition(cause, 2).Logs["a"].Last.Closed)
		})
	}
}

func TestRestoreDoesNotKeepAnUncutRecordWithALaterBase(t *testing.T) {
	runSurvey := func(h *harness, maxUncutBase uint64) *state.State {
		return h.serveSurvey(func(_ cluster.NodeID, query *protocol.QueryStoredTails) *protocol.StoredTails {
			require.Equal(t, []protocol.SegmentTail{{Segment: query.Segments[0], Tail: 2}}, query.Cuts)
			return &protocol.StoredTails{Nonce: query.Nonce, Tails: []uint64{3}, MaxUncutBase: maxUncutBase}
		})
	}
	require.NotNil(t, runSurvey(newRestoringHarness(t), 2))
	h := newRestoringHarness(t)
	require.Nil(t, runSurvey(h, 3))
	require.True(t, h.requireNamedPosition("is based on version 3", 2).Logs["a"].Last.Closed)
}

func TestRestoreIgnoresThePositionOfAnEmptyNode(t *testing.T) {
	h := newRestoringHarness(t)
	h.heartbeats[indexerID].Witness = protocol.WitnessReport{Origin: protocol.OriginEmpty}
	h.heartbeats[indexerID].Health.Position = 3
	require.EqualValues(t, 2, h.runSurvey(2).LastPosition)
}

// newRestoringHarnessWithSuccessor is newRestoringHarness after a spare has replaced serverC.
func newRestoringHarnessWithSuccessor(t *testing.T) *harness {
	h, spare := startShardDrain(t)
	h.closeAtTail(2)
	h.requestCut(h.getLastSegment().ID, 2)
	h.sendProofs(serverA, serverB, spare)
	require.True(t, h.isRemoved(serverC))
	h.restoreCopies()
	h.stopNode(serverC)
	return h
}

func TestKnownIssueRestoreDoesNotReadAReplacedLogServer(t *testing.T) {
	h := newRestoringHarnessWithSuccessor(t)
	h.startNode(serverC)
	require.Nil(t, h.runSurvey(0))
	queries := takeMessages[*protocol.QueryStoredTails](h, protocol.AddressOf(serverC))
	knownissue.ExpectFailure(t, len(queries) > 0, "the restore queries the replaced log server", queries)
}

func TestRestoreNamesTheReplacedLogServerOfAMissingRecord(t *testing.T) {
	h := newRestoringHarnessWithSuccessor(t)
	require.Nil(t, h.runSurvey(0))
	h.requireNamedPosition("which was written to logserver-1, logserver-2, logserver-3", 0)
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
		follower.feed.FeedWatchers(false)
		return h.queue
	}
	require.NotEmpty(t, announceLeader())

	restoredView := follower.GetView().Clone()
	restoredView.HistoryID = cluster.MakeRestoredHistoryID(restoredView.HistoryID, 1)
	follower.env.Views = cluster.NewViewHolder(restoredView)
	require.Empty(t, announceLeader())
}

func TestRestoreWithAnEarlierClockIsAnotherHistory(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 2)
	copies, sourceView, point := h.cloneStorages(), h.views.Get(), h.waitForLeader().env.State.Terms.Progress.Last
	var views []*cluster.View
	for _, unixSeconds := range []int64{1e9, 1} {
		h.storages, h.views = copies, cluster.NewViewHolder(sourceView)
		copies = h.cloneStorages()
		h.beginRestore(point)
		for _, machine := range h.listMachines() {
			machine.env.GetWallTime = func() time.Time { return time.Unix(unixSeconds, 0) }
		}
		views = append(views, h.runSurvey(2).View)
		h.waitForLeader()
	}
	require.Equal(t, views[0].Version, views[1].Version, "no clock enters the version")
	for index, view := range views {
		holder, other := cluster.NewNodeViewHolder(view), views[1-index].Clone()
		other.Version++
		for _, voter := range other.ListVoters() {
			holder.Offer(voter, other)
		}
		require.Same(t, view, holder.Get(), "a node of one restore never joins the other")
	}
}

func (h *harness) cloneStorages() map[cluster.NodeID]*raftstoretest.MemoryStorage {
	copies := map[cluster.NodeID]*raftstoretest.MemoryStorage{}
	for id, storage := range h.storages {
		copies[id] = storage.Clone()
	}
	return copies
}
