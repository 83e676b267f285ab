// Package delivery is the state machine that sends each subscriber its outcomes once and in order.
package delivery

import (
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxLogsPerConnection bounds what one connection can make an indexer store.
const maxLogsPerConnection = 1 << 18

// Config holds the dependencies of a Machine.
type Config struct {
	Sender protocol.Sender
	// StartLookup must neither block nor call back. The host later calls FinishLookup.
	StartLookup func(*Lookup)
}

type subscription struct {
	// Next is the first sequence whose outcome is neither sent nor in the subscriber's batch.
	protocol.LogCursor
	subscriber *subscriber
	slot       cluster.Slot
	lookupState
}

func (s *subscription) isActive() bool { return s.subscriber.subscriptions[s.Log] == s }

// subscriber is one connection.
type subscriber struct {
	address       protocol.Address
	subscriptions map[protocol.LogID]*subscription
	batch         []protocol.LogOutcome
	// isBlocked means that the connection has refused batch.
	isBlocked bool
	lookupShare
}

// Machine is the I/O-free state machine that sends outcomes to clients. It is not safe for concurrent use.
//
// A new outcome goes out at once to each subscription that expects it next. Nothing is queued for any other,
// or for a client whose connection is full: it is marked as behind, and fed by lookups until it expects
// a new outcome again. So a slow client costs one batch of memory and delays nobody.
type Machine struct {
	// ShedPercent goes into each protocol.Outcomes and protocol.OutcomeStatus.
	ShedPercent uint8

	config Config
	// The feed is at position, and its last message had the outcomes of liveSlots.
	position    uint64
	liveSlots   cluster.SlotSet
	hasFeed     bool
	subscribers map[protocol.Address]*subscriber
	byLog       map[protocol.LogID][]*subscription
	// servedPosition exceeds position if a resolver has supplied an outcome before the feed.
	servedPosition uint64
	// watchedSlots has the slots whose element of subscriptionCounts is not 0.
	watchedSlots       cluster.SlotSet
	subscriptionCounts [cluster.SlotCount]int
	// Each subscriber with a non-empty batch is in batching or in blocked.
	batching, blocked []*subscriber
	lookupQueues
}

// NewMachine returns a machine that accepts subscriptions, and sends no outcome before the first Reset.
func NewMachine(config Config) *Machine {
	return &Machine{config: config, subscribers: map[protocol.Address]*subscriber{}, byLog: map[protocol.LogID][]*subscription{}}
}

// GetPosition returns the feed's last position.
func (m *Machine) GetPosition() uint64 { return m.position }

// GetServedPosition returns the highest position whose outcome a client may have from this process.
func (m *Machine) GetServedPosition() uint64 { return m.servedPosition }

// RecordServedPosition must precede each response with an outcome.
func (m *Machine) RecordServedPosition(position uint64) {
	m.servedPosition = max(m.servedPosition, position)
}

// IsLive reports whether the feed carries an agent's outcomes.
func (m *Machine) IsLive(agent string) bool { return m.liveSlots.Contains(cluster.GetAgentSlot(agent)) }

// Reset says that the feed starts, or continues, after position.
func (m *Machine) Reset(position uint64) {
	m.position, m.hasFeed, m.missingSlots = position, true, cluster.SlotSet{}
	m.markSlotsBehind(cluster.AllSlots)
	m.finishStep()
}

func (m *Machine) markSlotsBehind(slots cluster.SlotSet) {
	for _, log := range slices.Sorted(maps.Keys(m.byLog)) {
		for _, marked := range m.byLog[log] {
			if slots.Contains(marked.slot) {
				m.markBehind(marked)
			}
		}
	}
}

// HandleWatch starts, moves and stops subscriptions.
func (m *Machine) HandleWatch(from protocol.Address, message *protocol.WatchOutcomes) {
	client := m.subscribers[from]
	if client == nil {
		client = &subscriber{address: from, subscriptions: map[protocol.LogID]*subscription{}}
		m.subscribers[from] = client
	}
	for _, log := range message.Stop {
		m.removeSubscription(client, log)
	}
	for _, cursor := range message.Start {
		m.removeSubscription(client, cursor.Log)
	}
	client.batch = slices.DeleteFunc(client.batch, func(unsent protocol.LogOutcome) bool { return client.subscriptions[unsent.Log] == nil })
	for _, cursor := range message.Start {
		isFull := len(client.subscriptions) >= maxLogsPerConnection || client.pendingCount >= 2*maxLogsPerConnection
		if !isFull && client.subscriptions[cursor.Log] == nil && change.ValidateAgentName(cursor.Agent) == nil {
			m.addSubscription(client, cursor)
		}
	}
	m.finishStep()
}

func (m *Machine) addSubscription(client *subscriber, cursor protocol.LogCursor) {
	added := &subscription{LogCursor: cursor, subscriber: client, slot: cluster.GetAgentSlot(cursor.Agent)}
	added.Next = max(added.Next, 1)
	client.subscriptions[cursor.Log], m.byLog[cursor.Log] = added, append(m.byLog[cursor.Log], added)
	m.subscriptionCounts[added.slot]++
	m.watchedSlots.Add(added.slot)
	m.markBehind(added)
}

func (m *Machine) removeSubscription(client *subscriber, log protocol.LogID) {
	removed := client.subscriptions[log]
	if removed == nil {
		return
	}
	delete(client.subscriptions, log)
	if m.byLog[log] = slices.DeleteFunc(m.byLog[log], func(other *subscription) bool { return other == removed }); len(m.byLog[log]) == 0 {
		delete(m.byLog, log)
	}
	if m.subscriptionCounts[removed.slot]--; m.subscriptionCounts[removed.slot] == 0 {
		m.watchedSlots.Remove(removed.slot)
	}
}

// HandleQuery responds to a client whose outcome is late. isLagging describes the feed.
func (m *Machine) HandleQuery(from protocol.Address, query *protocol.QueryOutcomes, isLagging bool) {
	status := &protocol.OutcomeStatus{Position: m.position, IsLagging: isLagging, Log: query.Log, ShedPercent: m.ShedPercent}
	if client := m.subscribers[from]; client != nil && client.subscriptions[query.Log] != nil {
		status.Next = client.subscriptions[query.Log].Next
	}
	m.config.Sender.Send(from, status)
}

// HandleDisconnect ends a client's subscriptions.
func (m *Machine) HandleDisconnect(peer protocol.Address) {
	if client := m.subscribers[peer]; client != nil {
		for log := range client.subscriptions {
			m.removeSubscription(client, log)
		}
		client.batch = nil
		delete(m.subscribers, peer)
	}
}

// HandleOutcomes takes the feed's positions after after and through through. outcomes has, in position
// order within each log, all of those whose agents are in slots. Each connection gets one message.
func (m *Machine) HandleOutcomes(after, through uint64, slots cluster.SlotSet, outcomes []protocol.LogOutcome) {
	if m.liveSlots = slots; after != m.position || !m.hasFeed {
		m.Reset(after)
	}
	m.position = through
	m.addMissingSlots(m.watchedSlots.Subtract(slots), after)
	m.offerOutcomes(outcomes)
	m.finishStep()
}

func (m *Machine) offerOutcomes(outcomes []protocol.LogOutcome) {
	for index := range outcomes {
		for _, receiver := range m.byLog[outcomes[index].Log] {
			m.offerOutcome(receiver, outcomes[index].Sequence, outcomes[index].Segment, &outcomes[index].Outcome)
		}
	}
}

func (m *Machine) offerOutcome(receiver *subscription, sequence uint64, segment protocol.SegmentID, outcome *change.Outcome) {
	switch client := receiver.subscriber; {
	case sequence < receiver.Next:
	case sequence > receiver.Next || client.isBlocked:
		m.markBehind(receiver)
	case segment == 0 && outcome.Status != protocol.StatusExpired:
		fallthrough
	case protocol.LacksConflicts(outcome):
		receiver.source, receiver.sourcePosition = FromHistory, outcome.Position
		m.markBehind(receiver)
	default:
		if len(client.batch) == 0 {
			m.batching = append(m.batching, client)
		}
		client.batch = append(client.batch, protocol.LogOutcome{Log: receiver.Log, Sequence: sequence, Segment: segment, Outcome: *outcome})
		m.RecordServedPosition(outcome.Position)
		receiver.Next, receiver.source = sequence+1, FromResolver
	}
}

// Tick retries after a full connection or a failed lookup.
func (m *Machine) Tick() {
	m.batching, m.blocked = append(m.batching, m.blocked...), nil
	m.retryLookups()
	m.finishStep()
}

func (m *Machine) finishStep() {
	for _, client := range m.batching {
		client.isBlocked = len(client.batch) > 0 &&
			!m.config.Sender.Send(client.address, &protocol.Outcomes{Outcomes: client.batch, ShedPercent: m.ShedPercent})
		if client.isBlocked {
			m.blocked = append(m.blocked, client)
		} else {
			client.batch = nil
			m.resumeLookups(client)
		}
	}
	clear(m.batching)
	m.batching = m.batching[:0]
	m.startLookups()
}
