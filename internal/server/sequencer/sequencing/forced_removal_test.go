package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/sequencer/liveness"
	"github.com/civet-labs/cutlog/internal/server/sequencer/reconcile"
	"github.com/civet-labs/cutlog/internal/server/sequencer/segments"
)

func (h *harness) forceRemoval(name string) error {
	return h.submit((*Machine).RemoveNode, protocol.ControlRequest{Name: name, Force: true, RefusesLoss: true})
}

// serveVerification responds as the servers in readable, which can read those sequences of every segment.
func (h *harness) serveVerification(readable map[cluster.NodeID][]uint64) {
	for end := h.now + 3*reconcile.VerificationRetryInterval; h.now < end; h.advanceTime(TickInterval) {
		for _, server := range h.views.Get().ListShardServers(1) {
			sequences, isServing := readable[server]
			for _, request := range takeMessages[*protocol.VerifyRecords](h, protocol.AddressOf(server)) {
				if isServing {
					h.sendToLeader(protocol.AddressOf(server), &protocol.Proof{
						Nonce: request.Nonce, Boot: h.heartbeats[server].Boot,
						MissingRecords: protocol.CountRecords(request.Ranges) - countReadableRecords(request.Ranges, sequences),
					})
				}
			}
		}
	}
}

func countReadableRecords(ranges []protocol.SegmentRange, sequences []uint64) (recordCount uint64) {
	for _, requested := range ranges {
		for sequence := requested.First; sequence <= requested.Last; sequence++ {
			if !slices.Contains(sequences, sequence) {
				return recordCount
			}
			recordCount++
		}
	}
	return recordCount
}

// startVerification closes a segment with three records, and begins the forced removal of serverA.
func startVerification(t *testing.T) *harness {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.openAgent("a")
	h.stopNode(serverA)
	h.advanceTime(3 * time.Second)
	require.ErrorContains(t, h.forceRemoval("logserver-1"), "are being recovered")
	h.serveSeals(map[cluster.NodeID]string{serverB: "abc", serverC: "abc"}, segments.FillTimeout)
	h.requireVerificationWait("record 1 of segment 1")
	return h
}

func (h *harness) requireVerificationWait(expected string) {
	h.t.Helper()
	err := h.forceRemoval("logserver-1")
	require.ErrorContains(h.t, err, "to read "+expected)
	require.True(h.t, transport.IsRetryable(err), "%v", err)
}

func TestForcedRemovalOfAPossibleLastHolderNeedsConsent(t *testing.T) {
	for name, injectFault := range map[string]func(*harness){
		"":             func(*harness) {},
		"open segment": func(h *harness) { h.startNode(serverB) },
		"stalled recovery": func(h *harness) {
			h.advanceTime(liveness.LongDownTimeout + segments.RollGracePeriod + segments.RemovalRecoveryTimeout)
		},
		"committed records": func(*harness) {},
	} {
		h := newHarness(t, 1)
		h.addNode("logserver-4", nil)
		h.openAgent("a")
		h.stopNode(serverA)
		injectFault(h)
		h.advanceTime(3 * time.Second)
		err := h.forceRemoval("logserver-1")
		if readable, isRecovered := map[string][]uint64{"": {1}, "committed records": nil}[name]; isRecovered {
			require.True(t, transport.IsRetryable(err), "the open segment is not recovered yet: %v", err)
			h.serveSeals(map[cluster.NodeID]string{serverB: "a", serverC: "a"}, segments.FillTimeout)
			h.requireVerificationWait("record 1 of segment 1")
			h.serveVerification(map[cluster.NodeID][]uint64{serverB: readable, serverC: readable})
			err = h.forceRemoval("logserver-1")
		}
		if require.Equal(t, name == "", h.isRemoved(serverA), name); name != "" {
			require.ErrorContains(t, err, "--accept-data-loss")
		}
	}
}

func TestForcedRemovalFromAShardWithoutSegmentsNeedsOneRequest(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.stopNode(serverA)
	h.advanceTime(3 * time.Second)
	require.NoError(t, h.forceRemoval("logserver-1"))
	require.True(t, h.isRemoved(serverA))
}

func TestForcedRemovalIgnoresSegmentsOpenedWhileTheServerIsDown(t *testing.T) {
	h := startVerification(t)
	opened := h.openAgent("b")
	require.Contains(t, opened.Replicas, protocol.Replica{Node: serverA})
	h.requestCut(opened.ID, 9)
	h.serveVerification(map[cluster.NodeID][]uint64{serverB: {1, 2, 3}})
	require.NoError(t, h.forceRemoval("logserver-1"))
	require.True(t, h.isRemoved(serverA))
}

func TestForcedRemovalCombinesTheRecordsOfSeveralServers(t *testing.T) {
	h := startVerification(t)
	h.serveVerification(map[cluster.NodeID][]uint64{serverB: {1, 3}})
	h.requireVerificationWait("record 2 of segment 1")
	h.serveVerification(map[cluster.NodeID][]uint64{serverB: {1, 3}, serverC: {2}})
	require.NoError(t, h.forceRemoval("logserver-1"))
}

func TestForcedRemovalDiscardsAnOutdatedVerification(t *testing.T) {
	for name, injectEvent := range map[string]func(*harness){
		"the holder restarts":        func(h *harness) { h.startNode(serverB) },
		"the holder stops":           func(h *harness) { h.stopNode(serverB) },
		"the leaving server returns": func(h *harness) { h.startNode(serverA) },
		"the operator gives up":      func(h *harness) { h.advanceTime(reconcile.VerificationIdleTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			h := startVerification(t)
			h.serveVerification(map[cluster.NodeID][]uint64{serverB: {1, 2, 3}})
			injectEvent(h)
			h.advanceTime(2 * heartbeatInterval)
			h.stopNode(serverA)
			h.advanceTime(liveness.DownTimeout)
			h.requireVerificationWait("record 1 of segment 1")
		})
	}
}

func TestForcedRemovalVerifiesEveryPage(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	h.waitForLeader().env.Limits.PageSegmentCount = 2
	h.stopNode(serverA)
	h.advanceTime(3 * time.Second)
	for index, cut := range []uint64{1, 1, 0, 0, 2} {
		h.requestCut(h.openAgent(string(rune('a'+index))).ID, cut)
	}
	h.requireVerificationWait("record 1 of segment 1")
	h.serveVerification(map[cluster.NodeID][]uint64{serverB: {1}, serverC: {1}})
	require.ErrorContains(t, h.forceRemoval("logserver-1"), "no running log server can read record 2 of segment 5")
}

func TestForcedRemovalIgnoresStaleHealth(t *testing.T) {
	h := newHarness(t, 1)
	h.addNode("logserver-4", nil)
	staleHeartbeat := h.heartbeats[serverB]
	h.stopNode(serverB)
	h.advanceTime(2 * liveness.DownTimeout)
	require.Contains(t, h.openAgent("a").Replicas, protocol.Replica{Node: serverB})
	machine := h.waitForLeader()
	machine.leader.segments.Recoverer.StartRecovery(machine.env.State.Segments[1])
	h.serveSeals(map[cluster.NodeID]string{serverA: "a", serverC: "a"}, segments.FillTimeout)
	h.requireEnd("a")

	// serverA loses its disk, which leaves the record on serverC only.
	h.startNode(serverA)
	h.heartbeats[serverA].Health.UnderReplicatedSegments = 1
	h.stopNode(serverC)
	h.advanceTime(2 * liveness.DownTimeout)
	require.True(t, transport.IsRetryable(h.forceRemoval("logserver-3")))
	h.serveVerification(map[cluster.NodeID][]uint64{serverA: nil})
	require.ErrorContains(t, h.forceRemoval("logserver-3"), "--accept-data-loss")

	// serverB resumes, and reports its health before it learns of the segment.
	h.heartbeats[serverB] = staleHeartbeat
	h.advanceTime(2 * heartbeatInterval)
	require.True(t, transport.IsRetryable(h.forceRemoval("logserver-3")))
	h.serveVerification(map[cluster.NodeID][]uint64{serverA: nil, serverB: nil})
	require.ErrorContains(t, h.forceRemoval("logserver-3"), "--accept-data-loss")
	require.False(t, h.isRemoved(serverC))
}
