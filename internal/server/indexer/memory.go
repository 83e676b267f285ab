package indexer

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

// MemoryStore is an indexer's disk in a simulation. The zero value is an empty disk.
type MemoryStore struct {
	// Changes holds the resolved changes; position N is at index N-1.
	Changes      []ordering.Change
	flushedCount int
}

// Flush makes the changes so far survive a crash.
func (s *MemoryStore) Flush() { s.flushedCount = len(s.Changes) }

// Crash loses the changes since the last flush. As with the real index, a prefix of the history remains.
func (s *MemoryStore) Crash() { s.Changes = slices.Clone(s.Changes[:s.flushedCount]) }

// Clone returns an independent copy.
func (s *MemoryStore) Clone() *MemoryStore {
	return &MemoryStore{slices.Clone(s.Changes), s.flushedCount}
}

// MemoryIndexer joins the production ordering machine, resolver and
// subscriptions without any I/O, for the simulator. It differs from a real
// indexer in one way: a winner that the resolver defers to the index stays zero.
type MemoryIndexer struct {
	Machine *ordering.Machine
	// History holds the published changes; position N is at index N-1.
	History []change.Published

	store         *MemoryStore
	state         *rule.Resolver
	subscriptions *subscriptions
	outcomesByLog map[protocol.LogID][]protocol.LogOutcome
	catchingUp    []*subscriber
}

// NewMemoryIndexer starts an indexer on store. It sets config.Cursor.
func NewMemoryIndexer(config ordering.Config, store *MemoryStore) *MemoryIndexer {
	m := &MemoryIndexer{store: store, state: rule.New(rule.Seed{}), outcomesByLog: map[protocol.LogID][]protocol.LogOutcome{}}
	m.subscriptions = newSubscriptions(config.Sender, func(client *subscriber) { m.catchingUp = append(m.catchingUp, client) })
	cursor := ordering.Cursor{}
	for index := range store.Changes {
		stored := &store.Changes[index]
		m.resolveChange(stored)
		cursor.Sequences = append(cursor.Sequences, make([]uint64, max(int(stored.Log)+1-len(cursor.Sequences), 0))...)
		cursor.Position, cursor.CutNumber, cursor.Sequences[stored.Log] = stored.Position, stored.CutNumber, stored.Sequence
	}
	config.Cursor = cursor
	m.Machine = ordering.New(config)
	return m
}

// Step handles one message.
func (m *MemoryIndexer) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.WatchOutcomes:
		m.subscriptions.handleWatch(from, message)
	case *protocol.QueryChange:
		m.subscriptions.sender.Send(from, m.findChangeState(message))
	default:
		m.Machine.Step(now, from, message)
	}
	m.makeProgress(now)
}

// findChangeState ignores query.Wait.
func (m *MemoryIndexer) findChangeState(query *protocol.QueryChange) *protocol.ChangeState {
	for index := range slices.Backward(m.History) {
		if published := &m.History[index]; published.Sequence == query.Sequence && published.Agent == query.Agent {
			return protocol.NewChangeState(query.Nonce, published.Outcome, &published.Header, published.Segment)
		}
	}
	return &protocol.ChangeState{Nonce: query.Nonce}
}

// Tick advances the timers. See ordering.BusyTickInterval for how often.
func (m *MemoryIndexer) Tick(now time.Duration) {
	m.Machine.Tick(now)
	m.makeProgress(now)
}

// HandleDisconnect ends a client's subscriptions.
func (m *MemoryIndexer) HandleDisconnect(peer protocol.Address) {
	m.subscriptions.handleDisconnect(peer)
}

func (m *MemoryIndexer) makeProgress(now time.Duration) {
	if err := m.Machine.GetError(); err != nil {
		panic(err) // a simulated disk is never damaged, so a committed cut has changed
	}
	if m.Machine.HasChanges() {
		var outcomes []protocol.LogOutcome
		m.store.Changes = m.Machine.TakeChanges(now, m.store.Changes, math.MaxInt)
		for index := len(m.History); index < len(m.store.Changes); index++ {
			outcomes = append(outcomes, m.resolveChange(&m.store.Changes[index]))
		}
		m.subscriptions.sendNew(outcomes)
	}
	m.catchingUp = slices.DeleteFunc(m.catchingUp, func(client *subscriber) bool {
		var outcomes []protocol.LogOutcome
		cursors := m.subscriptions.takeBacklog(client, math.MaxInt)
		for _, cursor := range cursors {
			known := m.outcomesByLog[cursor.Log]
			outcomes = append(outcomes, known[min(cursor.Next-1, uint64(len(known))):]...)
		}
		m.subscriptions.sendBacklog(client, outcomes, nil)
		return len(cursors) == 0
	})
}

// resolveChange adds a change to the history, and returns what sendNew needs.
func (m *MemoryIndexer) resolveChange(next *ordering.Change) protocol.LogOutcome {
	var parsed rule.Parsed
	parsed.Parse(next.Header, next.Sequence)
	result := m.state.Resolve(next.Log, next.Agent, next.Sequence, &parsed)
	fresh := protocol.LogOutcome{Log: next.Log, Sequence: next.Sequence, Outcome: makeOutcome(m.state, &parsed.Header, result)}
	for index := range result.Conflicts {
		result.Conflicts[index].Deferred = false
	}
	outcome := makeOutcome(m.state, &parsed.Header, result)
	m.outcomesByLog[next.Log] = append(m.outcomesByLog[next.Log], protocol.LogOutcome{Log: next.Log, Sequence: next.Sequence, Outcome: outcome})
	m.History = append(m.History, change.Published{
		Receipt: change.Receipt{Agent: m.state.GetLog(next.Log).Agent, Sequence: next.Sequence, Outcome: outcome},
		Header:  parsed.Header, HistoryHash: result.HistoryHash, TreeDigest: result.TreeDigest, Shard: next.Shard, Segment: next.Segment,
	})
	return fresh
}
