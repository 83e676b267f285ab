package sequencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestForcedRemovalOfAPossibleLastHolderNeedsConsent(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"":                 func(*harness) {},
		"open segment":     func(h *harness) { h.startNode(serverB) },
		"stalled recovery": func(h *harness) { h.advanceTime(longDownTimeout + rollGracePeriod + removalRecoveryTimeout) },
		"committed records": func(h *harness) {
			h.heartbeats[serverB].Health.UnderReplicatedSegments, h.heartbeats[serverC].Health.UnderReplicatedSegments = 1, 1
		},
	} {
		h := newHarness(t, 1)
		h.addNode("logserver-4", nil)
		h.openAgent("a")
		h.stopNode(serverA)
		injectFault(h)
		h.advanceTime(3 * time.Second)
		request := protocol.ControlRequest{Name: "logserver-1", Force: true, RefusesLoss: true}
		err := h.submit((*Machine).RemoveNode, request)
		if name == "" {
			require.True(t, transport.IsRetryable(err), "the open segment is not recovered yet: %v", err)
			h.serveSeals(map[cluster.NodeID]string{serverB: "a", serverC: "a"}, fillTimeout)
			err = h.submit((*Machine).RemoveNode, request)
		}
		if require.Equal(t, name == "", h.isRemoved(serverA), name); name != "" {
			require.ErrorContains(t, err, "--accept-data-loss")
		}
	}
}

func TestForcedRemovalIgnoresSegmentsOpenedWhileTheServerIsDown(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.openAgent("a")
	h.stopNode(serverA)
	h.advanceTime(3 * time.Second)
	request := protocol.ControlRequest{Name: "logserver-1", Force: true, RefusesLoss: true}
	require.ErrorContains(t, h.submit((*Machine).RemoveNode, request), "are being recovered")
	h.serveSeals(map[cluster.NodeID]string{serverB: "a", serverC: "a"}, fillTimeout)

	require.Contains(t, h.openAgent("b").Replicas, protocol.Replica{Node: serverA})
	require.NoError(t, h.submit((*Machine).RemoveNode, request))
	require.True(t, h.isRemoved(serverA))
}

func TestKnownIssueForcedRemovalTrustsStaleHealth(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	staleHeartbeat := h.heartbeats[serverB]
	h.stopNode(serverB)
	h.advanceTime(2 * DownTimeout)
	require.Contains(t, h.openAgent("a").Replicas, protocol.Replica{Node: serverB})
	machine := h.waitForLeader()
	machine.leader.startRecovery(machine.state.segments[1])
	h.serveSeals(map[cluster.NodeID]string{serverA: "a", serverC: "a"}, fillTimeout)
	h.requireEnd("a")

	// serverA loses its disk, which leaves the record on serverC only.
	h.startNode(serverA)
	h.heartbeats[serverA].Health.UnderReplicatedSegments = 1
	h.stopNode(serverC)
	h.advanceTime(2 * DownTimeout)
	request := protocol.ControlRequest{Name: "logserver-3", Force: true, RefusesLoss: true}
	require.ErrorContains(t, h.submit((*Machine).RemoveNode, request), "--accept-data-loss")

	// serverB resumes, and reports its health before it learns of the segment.
	h.heartbeats[serverB] = staleHeartbeat
	h.advanceTime(2 * heartbeatInterval)
	err := h.submit((*Machine).RemoveNode, request)
	knownissue.ExpectFailure(t, !h.isRemoved(serverC), "the only holder of a record is not removed", err)
}
