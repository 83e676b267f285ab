package writer

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// leaderRoute is how a client reaches the sequencers: through an indexer that it needs for outcomes, or directly.
type leaderRoute struct {
	// relay is 0 for direct connections. Otherwise it is one of candidates, the group of the agent that began the current requests.
	relay      cluster.NodeID
	candidates []cluster.NodeID
	// relayedAt is the time of the last message that came through relay.
	relayedAt time.Duration
	// unansweredSince is the time of the first request after the leader's last response, or Never. Cancelling a request keeps it.
	unansweredSince time.Duration
	// No relay is tried before directUntil.
	directUntil time.Duration
}

// selectRelay prefers the member from which the agent gets its outcomes.
func (t *leaderTracker) selectRelay(now time.Duration, agent string) {
	previous, c := t.relay, t.client
	if t.relay = 0; !c.config.UsesRelays || now < t.directUntil {
		return
	}
	t.candidates = c.config.Views.Get().ListPreferredIndexers(agent)
	for _, node := range t.candidates {
		if member := c.getPeer(node); !member.disconnected && member.getSilence(now) < failoverTimeout && (t.relay == 0 || node == previous) {
			t.relay = node
		}
	}
}

func (t *leaderTracker) sendThrough(relay, sequencer cluster.NodeID, request protocol.Message) {
	if relay == 0 {
		t.client.send(sequencer, request)
	} else {
		t.client.send(relay, &protocol.RelayRequest{Sequencer: sequencer, Request: request})
	}
}

// sendSearchCopy also searches for a relay while the current one delivers nothing, because either may have failed.
func (t *leaderTracker) sendSearchCopy(request protocol.Message) {
	if t.relay == 0 || t.relayedAt > t.searchedAt {
		t.sendThrough(t.relay, t.searched, request)
		return
	}
	for _, relay := range t.candidates {
		t.sendThrough(relay, t.searched, request)
	}
}

// getRelayDeadline returns when the client gives up on relays, which may all be cut off from the leader.
// The handshakes of a larger cluster's clients would cost the leader more, so they wait longer than it needs to open them all.
func (t *leaderTracker) getRelayDeadline() time.Duration {
	if t.relay == 0 || t.unansweredSince == Never {
		return Never
	}
	return t.unansweredSince + failoverTimeout*time.Duration(3*t.client.config.Views.Get().ComputeControlStride()-2)
}

func (t *leaderTracker) switchRelay(now time.Duration, relay cluster.NodeID) {
	t.relay, t.requestsLost = relay, true
	t.setLeader(now, t.presumed)
}

func (t *leaderTracker) replaceDisconnectedRelay(now time.Duration) {
	var next cluster.NodeID
	if index := slices.IndexFunc(t.candidates, func(node cluster.NodeID) bool { return !t.client.getPeer(node).disconnected }); index >= 0 {
		next = t.candidates[index]
	}
	t.switchRelay(now, next)
}

// UnwrapResponse returns the sequencer and the message that came through relay. The message may be nil.
func (c *Client) UnwrapResponse(
	now time.Duration, relay protocol.Address, response *protocol.RelayResponse,
) (protocol.Address, protocol.Message) {
	t, source := &c.leader, relay.GetNode()
	c.getPeer(source).recordMessage(now)
	if response.Response == nil {
		t.handleDisconnect(now, response.Sequencer)
		return relay, nil
	}
	if t.relay != 0 && source != t.relay && now-t.relayedAt >= searchInterval && slices.Contains(t.candidates, source) {
		t.relay, t.requestsLost = source, true // the response names the leader, which then gets the requests again
	}
	if source == t.relay {
		t.relayedAt = now
	}
	return protocol.AddressOf(response.Sequencer), response.Response
}
