package transport

import "time"

const (
	// QueryTimeout is how long a node may take to respond from memory, as to a request for its view or status, before others are asked.
	QueryTimeout = time.Second
	// PageTimeout bounds a node's fetch of one page of blocks, content or slot data. It allows for 16 MiB on a slow network.
	PageTimeout = 10 * time.Second
	// minDialTime is the least time that a new connection gets before another address is tried too.
	minDialTime = 150 * time.Millisecond
	// connectTimeout is how long an address may accept no connection before it counts as unreachable.
	// It exceeds an election, so the death of a leader sends no burst of tunnels to the gateways.
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// silenceTimeout is how long a peer may leave bytes or a request unanswered before it counts as dead.
	// TCP's own backoff would keep a connection stalled long after a partition heals.
	silenceTimeout = 4 * time.Second
	// maxRetryInterval bounds each wait of a call for its next decision, and of a link for its next dial.
	maxRetryInterval = 500 * time.Millisecond
	// refreshInterval is how long a client trusts its view, and what it has learned about reaching the nodes.
	refreshInterval = 30 * time.Second
)
