package writer

import (
	"cmp"
	"container/list"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/timerheap"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Config connects a Client to its environment.
type Config struct {
	Sender protocol.Sender
	Views  *cluster.ViewHolder
	Random *rand.Rand
	// CloseConnection, if set, closes an idle connection without a call to
	// Disconnect. With it a client keeps four: three replicas and an indexer.
	CloseConnection func(cluster.NodeID)
	// UsesRelays sends the requests for the sequencers through an indexer, so that the client costs them no handshake.
	UsesRelays bool
	// Gateway is the node that runs the client, or 0.
	Gateway cluster.NodeID
	// Affinity is passed to protocol.OpenSegment.
	Affinity uint64
	// LogWindow and ClientWindow default to DefaultLogWindow and DefaultClientWindow.
	LogWindow, ClientWindow Window
	// The remaining fields are for simulations, in which every positive value is correct. 0 selects the default.
	RenewalInterval, LagTarget time.Duration
	MaxDormantLogs             int
}

// Client is the writer of any number of logs. It is not safe for concurrent use.
type Client struct {
	config        Config
	logsByWriter  map[protocol.WriterID]*Log
	logsBySegment map[protocol.SegmentID]*Log
	watches       map[protocol.LogID]*watch
	peers         map[cluster.NodeID]*peer
	leader        leaderTracker
	timers        timerheap.Heap[*Log]
	usage         Window
	events        []Event

	// dormantLogs has the dormant logs that still renew their segments, least recently used first.
	dormantLogs list.List
	// acknowledgementDelay is the wait for a log's next acknowledgement, and outcomeDelay the time from there to the outcome.
	acknowledgementDelay, outcomeDelay recentDelay
	// advancedAt is when an indexer last reported a higher position than its own previous one.
	advancedAt time.Duration
	// slowFlush is the longest wait that a roll did not avoid, or the lowest latency of a record since.
	// It counts until slowFlushExpiry.
	slowFlush, slowFlushExpiry time.Duration
	// isSlowFlushUneven means that one replica was fast during such a wait.
	isSlowFlushUneven bool
	// outOfSpaceCause is the leader's last report that full disks stop the saves of all agents. It holds until outOfSpaceExpiry,
	// so that a log whose segment is still open accepts no record that could only wait.
	outOfSpaceCause  string
	outOfSpaceExpiry time.Duration
	// registerAt is the time of the next registerIdleLogs, or Never.
	registerAt      time.Duration
	relayPreference relayPreference

	// The node lists are those of view.
	view                 *cluster.View
	sequencers, gateways []cluster.NodeID
}

// NewClient returns a client with no logs.
func NewClient(config Config) *Client {
	if config.LogWindow == (Window{}) {
		config.LogWindow = DefaultLogWindow
	}
	if config.ClientWindow == (Window{}) {
		config.ClientWindow = DefaultClientWindow
	}
	config.RenewalInterval = cmp.Or(config.RenewalInterval, defaultRenewalInterval)
	config.LagTarget = cmp.Or(config.LagTarget, failoverTimeout)
	config.MaxDormantLogs = cmp.Or(config.MaxDormantLogs, defaultMaxDormantLogs)
	c := &Client{
		acknowledgementDelay: recentDelay{minTimeout: failoverTimeout, maxTimeout: slowReplicaTimeout},
		outcomeDelay:         recentDelay{minTimeout: outcomeTimeout, maxTimeout: MaxRetryInterval},
		config:               config,
		registerAt:           Never,
		logsByWriter:         map[protocol.WriterID]*Log{},
		logsBySegment:        map[protocol.SegmentID]*Log{},
		watches:              map[protocol.LogID]*watch{},
		peers:                map[cluster.NodeID]*peer{},
	}
	c.leader = leaderTracker{client: c, searchAt: Never, resendAt: Never, closeAt: Never, leaderRoute: leaderRoute{unansweredSince: Never}}
	return c
}

// Open starts a writer in a new epoch. The log reports Opened or Ended.
func (c *Client) Open(now time.Duration, agent string) *Log {
	return c.TakeOver(now, agent, 0, 0)
}

// OpenAfter is Open, but the log ends as Fenced if the agent has an epoch above previousEpoch.
func (c *Client) OpenAfter(now time.Duration, agent string, previousEpoch uint64) *Log {
	log := c.Open(now, agent)
	log.maxPreviousEpoch = previousEpoch
	return log
}

// TakeOver starts a writer that replaces the one of the given generation and
// keeps its epoch. It ends unopened if either value is not current.
func (c *Client) TakeOver(now time.Duration, agent string, epoch, generation uint64) *Log {
	log := &Log{client: c, agent: agent, writer: c.config.Random.Uint64() | 1, epoch: epoch, generation: generation}
	log.maxPreviousEpoch, log.timer.Owner, log.request = anyEpoch, log, LeaderRequest{Agent: agent, Build: log.buildRequest}
	log.records.clientUsage, log.replicator = &c.usage, replicator{client: c, records: &log.records}
	log.checkAt, log.probeAt, log.outcomeAt, log.renewAt = Never, Never, Never, Never
	c.logsByWriter[log.writer] = log
	log.startRequest(now)
	return log
}

// ListLogs returns the logs that are not retired, in a deterministic order.
func (c *Client) ListLogs() []*Log {
	logs := make([]*Log, 0, len(c.logsByWriter))
	for _, writer := range slices.Sorted(maps.Keys(c.logsByWriter)) {
		logs = append(logs, c.logsByWriter[writer])
	}
	return logs
}

// FindUnacknowledgedRecord returns the log that appends to segment, and its oldest unacknowledged record. Both are nil if there is none.
func (c *Client) FindUnacknowledgedRecord(segment protocol.SegmentID) (*Log, *protocol.Record) {
	log := c.logsBySegment[segment]
	if log == nil || log.records.durable == log.records.getLast() {
		return nil, nil
	}
	return log, &log.records.getEntry(log.records.durable + 1).message.Record
}

// CountLogs returns the number of logs that are not retired.
func (c *Client) CountLogs() int { return len(c.logsByWriter) }

// GetUsage returns how much of the client's window is in use.
func (c *Client) GetUsage() Window { return c.usage }

// Step handles one message from a node.
func (c *Client) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	if response, isRelayed := message.(*protocol.RelayResponse); isRelayed {
		from, message = c.UnwrapResponse(now, from, response)
	}
	source := c.getPeer(from.GetNode())
	source.recordMessage(now)
	switch message := message.(type) {
	case *protocol.Acknowledge:
		c.handleAcknowledgements(now, source, message)
	case *protocol.ReceiveProgress:
		source.receivingAt = now
	case *protocol.RefuseAppend:
		if log := c.logsBySegment[message.Segment]; log != nil {
			log.handleRefusal(now, source.node, message)
		}
	case *protocol.AppendStatus:
		log := c.logsBySegment[message.Segment]
		if log != nil && message.Sequence > log.records.durable {
			log.replicator.judgeRelay(now, source, !message.IsMissing)
		}
		if log != nil && message.IsMissing {
			log.handleLoss(now, source.node, message.Sequence)
		}
	case *protocol.OutcomeStatus:
		c.handleOutcomeStatus(now, source, message)
	case *protocol.Outcomes:
		source.recordShedPercent(now, message.ShedPercent)
		for index := range message.Outcomes {
			if w := c.watches[message.Outcomes[index].Log]; w != nil {
				w.handleOutcome(now, source, &message.Outcomes[index])
			}
		}
	case *protocol.LogState:
		if log := c.recordResponse(now, source.node, message.Writer); log != nil {
			log.handleState(now, message)
		}
	case *protocol.AdviseRoll:
		if log := c.recordResponse(now, source.node, message.Writer); log != nil {
			log.handleAdvice(now, message)
		}
	case *protocol.Redirect:
		c.leader.handleRedirect(now, source.node, message.Leader)
	}
}

// recordResponse notes that the leader responded to a writer, and returns that
// writer's log unless it has ended.
func (c *Client) recordResponse(now time.Duration, leader cluster.NodeID, writer protocol.WriterID) *Log {
	log := c.logsByWriter[writer]
	if log == nil || log.phase == ended {
		return nil
	}
	c.leader.handleResponse(now, leader, &log.request)
	return log
}

// Disconnect reports that messages to or from a node may have been lost. It is
// an optimization: queries detect the same losses later.
func (c *Client) Disconnect(now time.Duration, address protocol.Address) {
	target := c.getPeer(address.GetNode())
	target.connection++
	target.disconnected, target.silentSince = true, min(target.silentSince, now)
	c.leader.handleDisconnect(now, target.node)
	if node, _ := c.config.Views.Get().FindNode(target.node); node.Role == cluster.LogServer {
		c.scheduleRegistration(now)
	}
}

// Tick runs the timers that are due. Its cost is proportional to their number.
func (c *Client) Tick(now time.Duration) {
	c.leader.tick(now)
	if c.registerAt <= now {
		c.registerIdleLogs()
	}
	for c.timers.GetDeadline() <= now {
		log := c.timers.GetFirstOwner()
		c.timers.Remove(&log.timer)
		log.tick(now)
	}
}

// GetDeadline returns the time of the next useful Tick, or Never.
func (c *Client) GetDeadline() time.Duration {
	return min(c.timers.GetDeadline(), c.leader.searchAt, c.leader.resendAt, c.leader.closeAt, c.registerAt)
}

func (c *Client) send(node cluster.NodeID, message protocol.Message) bool {
	return node != 0 && c.config.Sender.Send(protocol.AddressOf(node), message)
}

func (c *Client) closeConnection(node cluster.NodeID) {
	c.getPeer(node).connection++
	c.config.CloseConnection(node)
}

func (c *Client) refreshView() {
	if view := c.config.Views.Get(); view != c.view {
		c.view, c.sequencers, c.gateways = view, view.ListNodes(cluster.Sequencer), view.ListNodes(cluster.Gateway)
	}
}

// selectNext returns the node after current in rotation, a random one if current
// is not listed, or 0 if there is none.
func (c *Client) selectNext(nodes []cluster.NodeID, current cluster.NodeID) cluster.NodeID {
	if len(nodes) == 0 {
		return 0
	}
	if index := slices.Index(nodes, current); index >= 0 {
		return nodes[(index+1)%len(nodes)]
	}
	return nodes[c.config.Random.IntN(len(nodes))]
}
