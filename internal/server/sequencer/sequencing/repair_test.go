package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

// newZonedHarness has one voter, and one member of each shard, in each of the zones a, b and c.
func newZonedHarness(t *testing.T, shardCount int) *harness {
	view := makeView(shardCount)
	for zoneIndex, zone := range []string{"a", "b", "c"} {
		view.Nodes[zoneIndex].Zone = zone
		for _, shard := range view.Shards {
			view.Nodes[shard.Members[zoneIndex]-1].Zone = zone
		}
	}
	return bootstrapHarness(t, view, state.MakeInitialRows(view), archiveHarness{})
}

func (h *harness) addSpare(name, zone string) cluster.NodeID {
	return h.addNode(name, func(node *cluster.Node) { node.Spare, node.Zone = true, zone })
}

func (h *harness) rejoinNode(id cluster.NodeID) cluster.Node {
	replaced, _ := h.views.Get().FindNode(id)
	require.NoError(h.t, h.submit((*Machine).RejoinNode, protocol.ControlRequest{Nodes: []cluster.Node{replaced}}))
	successor, _ := h.views.Get().FindNodeByName(replaced.Name)
	h.startNode(successor.ID)
	return successor
}

func TestSparesOfTheLostZoneArePreferred(t *testing.T) {
	h := newZonedHarness(t, 1)
	h.addSpare("logserver-4", "a")
	h.addSpare("sequencer-4", "a")
	server, voter := h.addSpare("logserver-5", "C"), h.addSpare("sequencer-5", "C")
	h.stopNode(serverC)
	h.stopNode(3)
	h.waitForVoters(1, 2, voter)
	require.Equal(t, [3]cluster.NodeID{serverA, serverB, server}, h.getFirstShard())
}

func TestTemporaryPlacementIsListedAndUndone(t *testing.T) {
	h := newZonedHarness(t, 1)
	spare := h.addSpare("logserver-4", "a")
	h.stopNode(serverC)
	h.advanceTime(h.replaceAfter + 2*time.Second)
	h.sendProofs(serverA, serverB, spare)
	require.Contains(t, h.listProblems(), "the loss of zone a would stop shard 1: it has logserver-1, logserver-4")

	successor := h.rejoinNode(serverC)
	require.True(t, successor.Spare)
	require.True(t, h.views.Get().IsStopped(serverC))
	h.advanceTime(h.replaceAfter - time.Second)
	require.Equal(t, spare, h.getFirstShard()[2], "a healthy member moves only to a spare that has been stable")
	h.advanceTime(3 * time.Second)
	require.Equal(t, successor.ID, h.getFirstShard()[2])
	h.sendProofs(serverA, serverB, successor.ID)
	require.True(t, h.rejoinNode(spare).Spare)
	h.advanceTime(time.Second)
	require.Empty(t, h.listProblems())
}

func TestOnlyAReplacedNodeRejoins(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("aggregator-1", nil)
	removed, reused := h.addNode("aggregator-2", nil), h.addNode("aggregator-3", nil)
	h.addSpare("aggregator-4", "")
	h.addSpare("aggregator-5", "")
	h.stopNode(removed)
	h.stopNode(reused)
	h.advanceTime(h.replaceAfter + 2*time.Second)
	require.Len(t, h.views.Get().Replacements, 2)
	require.NoError(t, h.removeNode("aggregator-2"))
	former, _ := h.views.Get().FindNode(reused)
	h.addNode("aggregator-6", func(node *cluster.Node) { node.Address = former.Address })
	for _, id := range []cluster.NodeID{removed, reused, serverA} {
		require.Equal(t, id, h.rejoinNode(id).ID)
	}
}

func TestZonesOfAddedNodesAndShardsAreChecked(t *testing.T) {
	h := newZonedHarness(t, 1)
	for index, zone := range []string{"a", " A", "b", "c"} {
		h.addSpare(fmt.Sprint("logserver-", 4+index), zone)
	}
	addShard := func(names ...string) error {
		return h.submit((*Machine).AddNodes, protocol.ControlRequest{ShardMembers: names})
	}
	require.ErrorContains(t, addShard("logserver-4", "logserver-5", "logserver-6"), "are in zone a, whose loss would stop the shard")
	require.NoError(t, addShard("logserver-5", "logserver-6", "logserver-7"))

	added := h.addNode("gateway-2", func(node *cluster.Node) { node.Host = "sequencer-2" })
	inherited, _ := h.views.Get().FindNode(added)
	require.Equal(t, "b", inherited.Zone)
	contradicting := makeNode("gateway-3", 99)
	contradicting.Host, contradicting.Zone = "sequencer-2", "c"
	require.ErrorContains(t, h.submit((*Machine).AddNodes, protocol.ControlRequest{Nodes: []cluster.Node{contradicting}}), `is in zone "b"`)
}

func TestMovesStayWithinTheBudgetExceptForASoleSurvivor(t *testing.T) {
	const shardCount, budget = 7, 4
	h := newHarness(t, shardCount)
	var spares []cluster.NodeID
	for index := range shardCount + 1 {
		spares = append(spares, h.addSpare(fmt.Sprint("logserver-", 100+index), ""))
		h.heartbeats[spares[index]].Health.Backfilling = true
	}
	shards := h.views.Get().Shards
	for _, shard := range shards[:shardCount-1] {
		h.stopNode(shard.Members[0])
	}
	h.openAgent("a")
	h.advanceTime(h.replaceAfter + 5*time.Second)
	require.Len(t, h.views.Get().Replacements, budget)
	require.Contains(t, h.listProblems(), "cannot be replaced: other repairs are under way")

	h.stopNode(shards[shardCount-1].Members[0])
	h.stopNode(shards[shardCount-1].Members[1])
	h.advanceTime(h.replaceAfter + 5*time.Second)
	require.Len(t, h.views.Get().Replacements, budget+2)

	for _, spare := range spares {
		h.heartbeats[spare].Health.Backfilling = false
	}
	h.advanceTime(5 * time.Second)
	require.Len(t, h.views.Get().Replacements, shardCount+1)
}

func TestNodeThatFlapsEveryTwentySecondsStays(t *testing.T) {
	h := newHarness(t, 1)
	h.addSpare("logserver-4", "")
	version := h.views.Get().Version
	for range 5 {
		h.stopNode(serverA)
		h.advanceTime(20 * time.Second)
		h.startNode(serverA)
		h.advanceTime(time.Second)
	}
	require.Equal(t, version, h.views.Get().Version)
}

func TestFullResolverIsReplacedOnlyByASpareWithRoom(t *testing.T) {
	h := newHarness(t, 1)
	full := h.addNode("resolver-1", nil)
	h.addNode("resolver-2", nil)
	spare := h.addSpare("resolver-3", "")
	h.heartbeats[full].Health.DiskNearlyFull, h.heartbeats[spare].Health.DiskNearlyFull = true, true
	h.advanceTime(2 * h.replaceAfter)
	require.NotContains(t, h.views.Get().ListResolvers(), spare)
	h.heartbeats[spare].Health.DiskNearlyFull = false
	h.waitUntil("the full resolver is removed", func() bool { return h.isRemoved(full) })
	h.advanceTime(time.Second)
	require.Contains(t, h.views.Get().ListResolvers(), spare)
}

func TestSpareTakesOverFromARemovedIndexer(t *testing.T) {
	h := newHarness(t, 1)
	spare := h.addSpare("indexer-2", "")
	require.Equal(t, []cluster.NodeID{indexerID}, h.views.Get().GetSlotOwner(0).ListIndexers())
	h.drainNode("indexer-1")
	require.Equal(t, []cluster.NodeID{spare}, h.views.Get().GetSlotOwner(0).Members)
}

func TestDeadSpareAndSurplusGatewayAreNoLastingProblem(t *testing.T) {
	h := newHarness(t, 1)
	second, third, spare := h.addNode("gateway-2", nil), h.addNode("gateway-3", nil), h.addSpare("logserver-4", "")
	h.stopNode(third)
	h.stopNode(spare)
	h.advanceTime(2*h.replaceAfter + 2*time.Second)
	require.Empty(t, h.listProblems())
	require.Equal(t, []string{"gateway-3", "logserver-4"}, h.waitForLeader().GetStatus().ReplacedNodes)
	h.stopNode(second)
	h.advanceTime(3 * h.replaceAfter)
	require.Contains(t, h.listProblems(), "gateway-2 is down")
	require.False(t, h.rejoinNode(third).Spare)
	require.True(t, h.rejoinNode(spare).Spare)
}

func TestNodeThatExitsAfterEachStartIsReplaced(t *testing.T) {
	for uptime, isReplaced := range map[time.Duration]bool{time.Second: true, 15 * time.Second: false} {
		h := newHarness(t, 1)
		h.addSpare("logserver-4", "")
		for range 10 {
			h.stopNode(serverA)
			h.advanceTime(h.replaceAfter / 3)
			h.startNode(serverA)
			h.advanceTime(uptime)
		}
		require.Equal(t, isReplaced, h.views.Get().IsReplaced(serverA), uptime)
	}
}
