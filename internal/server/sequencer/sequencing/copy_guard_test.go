package sequencing

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// replaceIndexer stops the first indexer until a spare has taken its duty.
func (h *harness) replaceIndexer() (isRemoved bool) {
	h.addSpare("indexer-9", "")
	h.stopNode(indexerID)
	for _, heartbeat := range h.heartbeats {
		heartbeat.Health.Position = h.waitForLeader().env.State.LastPosition
	}
	h.advanceTime(h.replaceAfter + 20*time.Second)
	require.True(h.t, h.views.Get().IsReplaced(indexerID))
	return h.isRemoved(indexerID)
}

func (h *harness) submitRejoin(seen protocol.WitnessReport) error {
	replaced, _ := h.views.Get().FindNode(indexerID)
	return h.submit((*Machine).RejoinNode, protocol.ControlRequest{Nodes: []cluster.Node{replaced}, Witness: seen})
}

func TestDrainReadsTheArchiveAndWaitsForItsRebuild(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		h := newArchiveHarness(t, 2, controller.Limits{})
		key := h.listLayerKeys(h.backUp(3))[0]
		h.bucket.GetObjects()[key][0]++
		h.failRebuilds()
		require.False(t, h.replaceIndexer())
		require.Contains(t, h.listProblems(),
			"waits for an intact archive, or, if its disk is gone for good, `cutlog node remove indexer-1 --force --accept-data-loss")
		if isForced {
			require.NoError(t, h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: "indexer-1", Force: true}))
		} else {
			h.editResult = nil
			h.runPolls((*Machine).PollBackup)
		}
		h.waitUntil("the indexer is removed", func() bool { return h.isRemoved(indexerID) })
	}
}

func TestSlotsStayWhileTheArchiveLacksAnObject(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	require.NoError(t, h.bucket.Delete(t.Context(), h.listLayerKeys(h.backUp(3))...))
	h.failRebuilds()
	h.addIndexers(3, 4)
	h.advanceTime(time.Minute)
	require.Equal(t, cluster.AllSlots, h.views.Get().Groups[0].Slots)

	require.NoError(t, h.acceptArchiveLoss())
	h.waitUntil("the slots move", func() bool { return h.views.Get().Groups[0].Slots != cluster.AllSlots })
}

func TestIndexerStaysWhileNoLogServerHoldsItsShard(t *testing.T) {
	h := newHarness(t, 1)
	h.addIndexers(2, 2)
	for _, server := range h.getFirstShard() {
		h.heartbeats[server].Health.UnderReplicatedSegments = 1
	}
	require.False(t, h.replaceIndexer())
	require.Contains(t, h.listProblems(), "waits for a log server of shard 1 to hold all its records")
	h.heartbeats[serverA].Health.UnderReplicatedSegments = 0
	h.waitUntil("the indexer is removed", func() bool { return h.isRemoved(indexerID) })
}

func (h *harness) setLackedSegmentCount(count uint64) {
	for _, server := range h.getFirstShard() {
		h.heartbeats[server].Health.UnderReplicatedSegments = count
	}
	h.advanceTime(3 * time.Second)
}

func TestAcceptedLossWithoutAnArchiveEndsTheWaitOfIndexers(t *testing.T) {
	for _, hasLaterLoss := range []bool{false, true} {
		h := newHarness(t, 1)
		h.addIndexers(2, 2)
		h.setLackedSegmentCount(1)
		require.NoError(t, h.submit((*Machine).AcceptDataLoss, protocol.ControlRequest{Name: "1"}))
		if hasLaterLoss {
			h.setLackedSegmentCount(2)
		}
		require.Equal(t, !hasLaterLoss, h.replaceIndexer())
		require.Equal(t, hasLaterLoss, strings.Contains(h.listProblems(), "`cutlog cluster accept-data-loss 1` gives up the indexers' copies"))
	}
}

func TestRemovalsShareOneReadOfALargeArchive(t *testing.T) {
	for _, test := range []struct {
		rereadBytes uint64
		isReread    bool
	}{{0, true}, {1, false}} {
		h := newArchiveHarness(t, 2, controller.Limits{RereadBytes: test.rereadBytes})
		key := h.listLayerKeys(h.backUp(3))[0]
		h.runPolls((*Machine).PollScrub)
		h.bucket.GetObjects()[key][0]++
		h.failRebuilds()
		require.Equal(t, !test.isReread, h.replaceIndexer())
	}
}

func TestBriefLackInAShardDoesNotRestartTheReadOfADrain(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	key := h.listLayerKeys(h.backUp(3))[0]
	h.runPolls((*Machine).PollScrub)
	h.failRequests(buckettest.Read, key)
	require.False(t, h.replaceIndexer())
	require.Contains(t, h.listProblems(), "the read of the archive's objects failed")
	h.setLackedSegmentCount(1)
	h.setLackedSegmentCount(0)

	readCount := 0
	h.bucket.SetFaults(func(operation buckettest.Operation, requested string) buckettest.Fault {
		if operation == buckettest.Read && requested == key {
			readCount++
		}
		return buckettest.NoFault
	})
	h.waitUntil("the indexer is removed", func() bool { return h.isRemoved(indexerID) })
	require.Equal(t, 1, readCount)
}

func TestIndexersAreNotReplacedWhileAQuorumOfAShardIsCutOffWithThem(t *testing.T) {
	h := newHarness(t, 1)
	h.addSpare("indexer-9", "")
	returning := h.heartbeats[serverA]
	for _, id := range []cluster.NodeID{indexerID, serverA, serverB} {
		h.stopNode(id)
	}
	h.advanceTime(2 * h.replaceAfter)
	require.False(t, h.views.Get().IsReplaced(indexerID))
	require.Contains(t, h.listProblems(), "indexer-1 cannot be replaced: it may still answer queries behind a partition")
	h.heartbeats[serverA] = returning
	h.waitUntil("the indexer is replaced", func() bool { return h.views.Get().IsReplaced(indexerID) })
}

func TestFullIndexerIsNotReplacedDuringAHold(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	h.backUp(3)
	h.unmountArchive(5)
	h.addSpare("indexer-9", "")
	h.heartbeats[indexerID].Health.DiskNearlyFull = true
	h.advanceTime(2 * h.replaceAfter)
	require.Empty(t, h.views.Get().Replacements)
}

func TestReplacedNodeKeepsItsDataDuringAHold(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	h.backUp(3)
	require.True(t, h.replaceIndexer())
	mounted := h.bucket
	h.unmountArchive(5)
	require.ErrorContains(t, h.submitRejoin(protocol.WitnessReport{}), "its rejoin waits for an intact archive")
	h.bucket = mounted
	h.waitUntil("the hold ends", func() bool { return !h.isTrimmingHeld() })
	require.NoError(t, h.submitRejoin(protocol.WitnessReport{}))
}

func TestRejoinOfTheSoleWitnessRevealsLostCommits(t *testing.T) {
	h := newHarness(t, 1)
	h.addIndexers(2, 2)
	require.True(t, h.replaceIndexer())
	historyID, progress, _ := h.waitForLeader().GetCommits()
	seen := protocol.WitnessReport{HistoryID: historyID, Point: progress.Last}
	seen.Point.TermID++
	require.ErrorContains(t, h.submitRejoin(seen), "may have lost commits")
	h.advanceTime(time.Second)
	require.Contains(t, h.getTakeoverWait(), "the sequencers have lost commits")
	require.True(t, h.views.Get().IsReplaced(indexerID))
}

func TestEmbeddedResolversStayWhileTheArchiveLacksAnObject(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{})
	require.NoError(t, h.bucket.Delete(t.Context(), h.listLayerKeys(h.backUp(3))...))
	h.failRebuilds()
	embedded := h.views.Get().ListResolvers()
	for _, name := range []string{"resolver-1", "resolver-2"} {
		h.heartbeats[h.addNode(name, nil)].Health.Position = 3
	}
	h.advanceTime(time.Minute)
	require.Equal(t, embedded, h.views.Get().ListResolvers())

	require.NoError(t, h.acceptArchiveLoss())
	h.waitUntil("the added resolvers serve", func() bool { return len(h.views.Get().ListActiveNodes(cluster.Resolver)) == 2 })
}

func TestShardWithADrainAndNoSpareIsRetired(t *testing.T) {
	view := makeView(2)
	view.ArchiveURL = testArchiveURL
	h := bootstrapHarness(t, view, state.MakeInitialRows(view), archiveHarness{bucket: new(buckettest.Memory)})
	h.addSpare("logserver-9", "")
	h.stopNode(serverA)
	h.stopNode(serverB)
	h.waitUntil("both members are removed", func() bool { return h.isRemoved(serverA) && h.isRemoved(serverB) })
	require.Len(t, h.views.Get().Shards, 1)
	require.Empty(t, h.views.Get().Drains)
}
