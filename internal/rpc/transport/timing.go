package transport

import "time"

// MinIdleTime is how long a connection must send nothing before a node at its connection limit evicts it.
const MinIdleTime = time.Second

// Connections.
const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	// unacknowledgedTimeout closes a connection across a silent partition. TCP's
	// own backoff would keep it stalled long after the partition heals.
	unacknowledgedTimeout = 4 * time.Second
	// keepAliveTime replaces Go's 15 s, which is less than the time between a slow agent's reads from one of many indexers.
	keepAliveTime = time.Minute
	// A connection that lasted this long resets the dial backoff.
	stableConnectionAge = time.Second
	// A link that carries only calls is closed after one to two idleIntervals without any.
	idleInterval = 2 * time.Minute
	// unreachableDelay exceeds an election, so the death of a leader sends no burst of connections to the gateways.
	unreachableDelay = 2 * time.Second
	// failureRetention is how long after its first failure an address is given another chance.
	failureRetention = 30 * time.Second
	// addressConflictTTL exceeds the time between two refusals of a node that keeps dialing.
	addressConflictTTL = 3 * handshakeTimeout
	// respondingAddressTTL bounds the use of an address that no periodic probe renews.
	respondingAddressTTL = 10 * time.Second
)

// Calls.
const (
	// minDialTime is the least time that a hedge allows for a new connection.
	minDialTime = 60 * time.Millisecond
	// slowPeriod is how long a node that failed or was overtaken is tried last.
	slowPeriod = 2 * time.Second
	// A client reads from each of many groups only every few seconds, and must not forget meanwhile that a whole group is late.
	hedgeHalfLife = 5 * slowPeriod
	// A call looks at the view and the budget again after a quarter of its age, within these bounds.
	minCheckInterval = 20 * time.Millisecond
	maxCheckInterval = 500 * time.Millisecond
	// A client fetches the view once a call with a failed attempt has lasted refreshDelayAfterFailure,
	// or once its nodes have been silent for refreshDelay, which exceeds the long poll of a follow.
	refreshDelayAfterFailure = 400 * time.Millisecond
	refreshDelay             = 2 * time.Second
	// A node is silent if it has sent nothing for pingTimeout after a ping.
	pingTimeout = 300 * time.Millisecond
	// hangTimeout covers a node that responds to pings while its handlers are blocked, as by a failed disk.
	hangTimeout = 5 * time.Second
	// handlerProgressInterval is the least time between a handler's start and each of its CallProgress messages.
	handlerProgressInterval = 250 * time.Millisecond
	// PageTimeout bounds a node's fetch of one page of blocks, content or slot data. It allows for 16 MiB on a slow network.
	PageTimeout = 10 * time.Second
)

// Large frames and bodies.
const (
	// progressInterval is the least time between two reports of a progressTracker.
	progressInterval = 50 * time.Millisecond
	// A transfer has stopped after transferTimeout without a byte, which allows for TCP's retransmissions.
	transferTimeout = time.Second
	// While other frames wait for memory, a sender has stallTimeout for each maxBufferSize of its frame, and ChunkTimeout for all of it.
	stallTimeout = 2 * time.Second
	// ChunkTimeout is how long a transfer may pause before its connection is closed.
	ChunkTimeout = 2 * time.Minute
)

// Views.
const (
	gatewayRaceDelay   = 150 * time.Millisecond
	maxConnectDuration = 500 * time.Millisecond
	viewTimeout        = 30 * time.Second
	minRefreshInterval = time.Second
	maxRefreshInterval = 30 * time.Second
	refreshTimeout     = 5 * time.Second
	// nodeViewTimeout is how long a poll or a refresh asks the nodes. A refresh then asks the configured gateways.
	nodeViewTimeout = time.Second
	probeRaceDelay  = 10 * time.Millisecond
)

// Tunnels.
const (
	keepaliveInterval = unacknowledgedTimeout / 2
	keepaliveTimeout  = keepaliveInterval + unacknowledgedTimeout
	// A client leaves the gateway of its tunnels after gatewaySwitchDelay without a response.
	gatewaySwitchDelay = 500 * time.Millisecond
	// gatewaySilenceTimeout exceeds the interval of the keepalives that any tunnel through a running gateway delivers.
	gatewaySilenceTimeout = keepaliveInterval + gatewaySwitchDelay
)
