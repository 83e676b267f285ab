package writer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// startRelayedOpen returns the indexer that got the first request, and the other of its group.
func startRelayedOpen(t *testing.T) (h *harness, log *Log, relay, other cluster.NodeID) {
	h = newHarness(t, Config{UsesRelays: true})
	log = h.client.Open(h.now, "agent")
	sent := takeSent[*protocol.RelayRequest](h)
	require.Len(t, sent, 1)
	return h, log, sent[0].to, 10 + 11 - sent[0].to
}

// takeRelayRoutes returns the relay and the sequencer of each relayed request.
func (h *harness) takeRelayRoutes() (routes [][2]cluster.NodeID) {
	for _, sent := range takeSent[*protocol.RelayRequest](h) {
		routes = append(routes, [2]cluster.NodeID{sent.to, sent.message.Sequencer})
	}
	return routes
}

func TestAnOpenNeedsOnlyTheIndexerOfTheOutcomes(t *testing.T) {
	h, log, relay, _ := startRelayedOpen(t)
	h.deliver(relay, &protocol.RelayResponse{Sequencer: leaderNode, Response: &protocol.Redirect{Leader: 2}})
	require.Equal(t, [][2]cluster.NodeID{{relay, 2}}, h.takeRelayRoutes())
	h.deliver(relay, &protocol.RelayResponse{Sequencer: 2, Response: newOwnedState(log)})
	h.deliver(relay, &protocol.RelayResponse{Sequencer: 2, Response: newGrantState(log, 1, 1, firstShard)})
	require.Contains(t, h.takeSequences(), Opened)
	for _, sent := range h.sent {
		require.Equal(t, relay, sent.to, "%T", sent.message)
	}
}

func TestADisconnectedRelayIsReplacedAtOnce(t *testing.T) {
	h, _, relay, other := startRelayedOpen(t)
	h.client.Disconnect(h.now, protocol.AddressOf(relay))
	require.Equal(t, [][2]cluster.NodeID{{other, leaderNode}}, h.takeRelayRoutes())
	h.client.Disconnect(h.now, protocol.AddressOf(other))
	h.advance(MinRetryInterval)
	require.Len(t, takeSent[*protocol.AcquireLog](h), 1)
}

func TestOneSearchStepPassesASilentRelayAndASilentLeader(t *testing.T) {
	h, _, relay, other := startRelayedOpen(t)
	h.advance(searchInterval)
	require.Equal(t, [][2]cluster.NodeID{{relay, 2}, {other, 2}}, h.takeRelayRoutes())
	h.deliver(other, &protocol.RelayResponse{Sequencer: 2, Response: &protocol.Redirect{Leader: 3}})
	require.Equal(t, [][2]cluster.NodeID{{other, 3}}, h.takeRelayRoutes())
}

func TestARelaysLostConnectionStartsTheSearchAtOnce(t *testing.T) {
	h, _, relay, _ := startRelayedOpen(t)
	h.advance(searchInterval / 10)
	h.deliver(relay, &protocol.RelayResponse{Sequencer: leaderNode})
	h.advance(0)
	require.Contains(t, h.takeRelayRoutes(), [2]cluster.NodeID{relay, 2})
}

func TestRelaysThatReachOnlyFollowersAreBypassed(t *testing.T) {
	h, _, relay, _ := startRelayedOpen(t)
	for end := h.now + failoverTimeout; h.now < end; {
		require.Empty(t, takeSent[*protocol.AcquireLog](h))
		h.deliver(relay, &protocol.RelayResponse{Sequencer: 2, Response: &protocol.Redirect{Leader: leaderNode}})
		h.advance(searchInterval)
	}
	require.Equal(t, leaderNode, takeSent[*protocol.AcquireLog](h)[0].to)
}

func TestRequestsThatExpireEarlyStillBypassSilentRelays(t *testing.T) {
	h := newHarness(t, Config{UsesRelays: true})
	request := &LeaderRequest{Agent: "agent", Build: func() protocol.Message { return &protocol.QueryLog{} }}
	for range 3 {
		h.client.SendToLeader(h.now, request)
		h.advance(failoverTimeout / 2)
		h.client.CancelLeaderRequest(request)
	}
	require.NotEmpty(t, takeSent[*protocol.QueryLog](h))
}

func TestBusyLeaderOfALargeClusterGetsFewCopiesAndNoConnection(t *testing.T) {
	h := newHarness(t, Config{UsesRelays: true})
	view := h.client.config.Views.Get().Clone()
	for view.Version++; len(view.Nodes) < 200; {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(100 + len(view.Nodes)), Role: cluster.LogServer, Spare: true})
	}
	h.client.config.Views.Update(view)
	h.client.Open(h.now, "agent")
	copyCount := 0
	for end := h.now + 3*time.Second; h.now < end; h.advance(10 * time.Millisecond) {
		for _, sent := range h.sent {
			require.NotEqual(t, leaderNode, sent.to, "%T", sent.message)
		}
		for _, route := range h.takeRelayRoutes() {
			if route[1] == leaderNode {
				copyCount++
			}
		}
	}
	require.LessOrEqual(t, copyCount, 20)
}
