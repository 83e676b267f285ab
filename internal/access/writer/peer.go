package writer

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// peer is the state of the connection to one node, shared by all logs.
type peer struct {
	node cluster.NodeID
	// connection counts disconnections. Whoever sent under an older value assumes
	// that its messages were lost, so a disconnection costs no work per log.
	connection   uint64
	disconnected bool
	heardAt      time.Duration
	// silentSince is the time of the first query or disconnection after heardAt, or Never.
	silentSince time.Duration
	// responseDelay is the length of the last silence.
	responseDelay time.Duration
	// acknowledgedAt is the time of a log server's last acknowledgement, for any log, and receivingAt that of its last ReceiveProgress.
	acknowledgedAt, receivingAt time.Duration
	indexerState
	appendRelayState
}

func (c *Client) getPeer(node cluster.NodeID) *peer {
	found := c.peers[node]
	if found == nil {
		found = &peer{node: node, silentSince: Never, indexerState: indexerState{queriedAt: -MaxRetryInterval}}
		c.peers[node] = found
	}
	return found
}

func (p *peer) recordMessage(now time.Duration) {
	if p.silentSince != Never {
		p.responseDelay = now - p.silentSince
	}
	p.disconnected, p.heardAt, p.silentSince = false, now, Never
}

// getSilence returns how long the peer has owed a response.
func (p *peer) getSilence(now time.Duration) time.Duration { return now - min(p.silentSince, now) }

// sendQuery sends a message to which a live peer always responds.
func (c *Client) sendQuery(now time.Duration, target *peer, query protocol.Message) {
	target.silentSince = min(target.silentSince, now)
	c.send(target.node, query)
}
