// Package delivery is the state machine that sends each subscriber its outcomes once and in order.
package delivery

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxLogsPerConnection bounds what one connection can make an indexer store.
const maxLogsPerConnection = 1 << 18

// Config holds the dependencies of a Machine.
type Config struct {
	Sender protocol.Sender
	// StartLookup must neither block nor call back. The host later calls FinishLookup.
	StartLookup func(*Lookup)
	// ObserveOutcome, if set, sees each outcome of the feed. It must not keep it or call back.
	ObserveOutcome func(*protocol.FeedOutcome)
	// RecentCount is the number of positions whose receipts stay in memory: at most 2^24, and 0 means 2^20.
	RecentCount uint64
}

type subscription struct {
	subscriber *subscriber
	log        protocol.LogID
	agent      string
	// next is the first sequence whose outcome has not been sent; queuedNext also counts the subscriber's batch.
	next, queuedNext uint64
	// isBehind means that published outcomes may be unsent. It is then in its subscriber's list, unless isLookingUp.
	isBehind, isLookingUp bool
}

func (s *subscription) isActive() bool { return s.subscriber.subscriptions[s.log] == s }

// subscriber is one connection.
type subscriber struct {
	address       protocol.Address
	subscriptions map[protocol.LogID]*subscription
	behind        []*subscription
	// isScheduled means that it is in Machine.ready or Machine.delayed. After a failure, mustWait lasts until the next Tick.
	isScheduled, mustWait bool
	lookupCount           int
	batch                 []protocol.LogOutcome
	batched               []*subscription
}

// Machine is the I/O-free state machine that sends outcomes to clients. It is not safe for concurrent use.
//
// A new outcome goes out at once to each subscription that expects it next. Nothing is queued for any other,
// or for a client whose connection is full: it is marked as behind, and fed from the recent receipts or
// by lookups, until it expects a new outcome again. So a slow client costs no memory and delays nobody.
type Machine struct {
	config      Config
	recent      recentReceipts
	hasFeed     bool
	subscribers map[protocol.Address]*subscriber
	byLog       map[protocol.LogID][]*subscription
	// batching lists the subscribers with a non-empty batch.
	batching []*subscriber
	// ready and delayed list the subscribers that have a subscription behind.
	ready, delayed []*subscriber
	lookupCount    int
}

// NewMachine returns a machine that accepts subscriptions, and sends nothing before the first Reset.
func NewMachine(config Config) *Machine {
	config.RecentCount = cmp.Or(config.RecentCount, defaultRecentCount)
	return &Machine{config: config, subscribers: map[protocol.Address]*subscriber{}, byLog: map[protocol.LogID][]*subscription{}}
}

// Reset says that the feed starts, or continues, after position.
func (m *Machine) Reset(position uint64) {
	m.recent, m.hasFeed = newRecentReceipts(position, m.config.RecentCount), true
	for _, log := range slices.Sorted(maps.Keys(m.byLog)) {
		for _, marked := range m.byLog[log] {
			m.markBehind(marked)
		}
	}
	m.serveBacklog()
}

// HandleWatch starts, moves and stops subscriptions.
func (m *Machine) HandleWatch(from protocol.Address, message *protocol.WatchOutcomes) {
	client := m.subscribers[from]
	if client == nil {
		client = &subscriber{address: from, subscriptions: map[protocol.LogID]*subscription{}}
		m.subscribers[from] = client
	}
	for _, log := range message.Stop {
		if stopped := client.subscriptions[log]; stopped != nil {
			m.removeSubscription(stopped)
		}
	}
	for _, cursor := range message.Start {
		started := client.subscriptions[cursor.Log]
		if started == nil {
			isFull := len(client.subscriptions) >= maxLogsPerConnection || len(client.behind) >= 2*maxLogsPerConnection
			if isFull || change.ValidateAgentName(cursor.Agent) != nil {
				continue
			}
			started = &subscription{subscriber: client, log: cursor.Log, agent: cursor.Agent}
			client.subscriptions[cursor.Log], m.byLog[cursor.Log] = started, append(m.byLog[cursor.Log], started)
		}
		started.next, started.queuedNext = max(cursor.Next, 1), max(cursor.Next, 1)
		m.markBehind(started)
	}
	m.serveBacklog()
}

func (m *Machine) removeSubscription(removed *subscription) {
	delete(removed.subscriber.subscriptions, removed.log)
	m.byLog[removed.log] = slices.DeleteFunc(m.byLog[removed.log], func(other *subscription) bool { return other == removed })
	if len(m.byLog[removed.log]) == 0 {
		delete(m.byLog, removed.log)
	}
}

// HandleDisconnect ends a client's subscriptions.
func (m *Machine) HandleDisconnect(peer protocol.Address) {
	if client := m.subscribers[peer]; client != nil {
		for _, removed := range client.subscriptions {
			m.removeSubscription(removed)
		}
		client.behind = nil
		delete(m.subscribers, peer)
	}
}

// HandleFeed sends the outcomes of the feed's next positions, in one message for each connection.
// If they are malformed, it returns why, and leaves them to lookups.
func (m *Machine) HandleFeed(message *protocol.Feed) (err error) {
	if message.After.Position != m.recent.position || !m.hasFeed {
		m.Reset(message.After.Position)
	}
	var outcome protocol.FeedOutcome
	for _, data := range message.Outcomes {
		for len(data) > 0 && err == nil {
			if data, err = codec.DecodePrefix(data, &outcome); err == nil {
				m.recent.addOutcome(&outcome)
				m.offerOutcome(&outcome)
			}
		}
	}
	if m.sendBatches(); err == nil && m.recent.position != message.Through.Position {
		err = fmt.Errorf("the feed's outcomes end at position %d, expected %d", m.recent.position, message.Through.Position)
	}
	if err != nil {
		m.Reset(message.Through.Position)
	}
	m.serveBacklog()
	return err
}

func (m *Machine) offerOutcome(compact *protocol.FeedOutcome) {
	if m.config.ObserveOutcome != nil {
		m.config.ObserveOutcome(compact)
	}
	receivers := m.byLog[compact.Log]
	if len(receivers) == 0 {
		return
	}
	outcome, isComplete := change.Outcome{Status: compact.Status, Position: m.recent.position}, true
	if compact.Status == change.StatusConflict {
		var conflicts protocol.ConflictList
		isComplete = codec.Decode(compact.Conflicts, &conflicts) == nil
		outcome.Conflicts = conflicts
	}
	for _, receiver := range receivers {
		if receiver.queuedNext == compact.Sequence && isComplete {
			m.addToBatch(receiver, outcome)
		} else if receiver.queuedNext <= compact.Sequence {
			m.markBehind(receiver)
		}
	}
}

// addToBatch takes the outcome of the sequence receiver.queuedNext.
func (m *Machine) addToBatch(receiver *subscription, outcome change.Outcome) {
	client := receiver.subscriber
	if len(client.batch) == 0 {
		m.batching = append(m.batching, client)
	}
	if receiver.queuedNext == receiver.next {
		client.batched = append(client.batched, receiver)
	}
	client.batch = append(client.batch, protocol.LogOutcome{Log: receiver.log, Sequence: receiver.queuedNext, Outcome: outcome})
	receiver.queuedNext++
}

func (m *Machine) sendBatches() {
	for _, client := range m.batching {
		isSent := m.config.Sender.Send(client.address, &protocol.Outcomes{Outcomes: client.batch})
		for _, receiver := range client.batched {
			if isSent {
				receiver.next = receiver.queuedNext
			} else {
				receiver.queuedNext, client.mustWait = receiver.next, true
				m.markBehind(receiver)
			}
		}
		client.batch, client.batched = nil, client.batched[:0]
	}
	clear(m.batching)
	m.batching = m.batching[:0]
}

// GetPosition returns the feed's last position.
func (m *Machine) GetPosition() uint64 { return m.recent.position }

// FindReceipt returns a change's receipt, whose Position is 0 if the change is not published at GetPosition.
// If isKnown is false, only the agent's slot can tell.
func (m *Machine) FindReceipt(agent string, sequence uint64) (receipt protocol.StoredReceipt, isKnown bool) {
	log, found := m.recent.logIDs[agent]
	if !found || sequence == 0 {
		return receipt, sequence == 0 || m.hasFeed && m.recent.start == 0
	}
	receipts, isKnown := m.recent.listReceipts(log, sequence, 1)
	if len(receipts) > 0 {
		receipt = receipts[0]
	}
	return receipt, isKnown
}
