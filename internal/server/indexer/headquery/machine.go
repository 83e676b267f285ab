// Package headquery is the I/O-free state machine with which an indexer reads the linearizable head position.
//
// Reads are batched in numbered rounds, one in flight at a time. A read joins
// the next round, never the one in flight, which began before it.
package headquery

import (
	"math/rand/v2"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// repeatInterval passes before an outstanding query goes to every voter.
	repeatInterval = 50 * time.Millisecond
	// Rounds start intervalPerIndexer times the number of indexers apart, so the leader gets at most 4,000 a second.
	intervalPerIndexer = 250 * time.Microsecond
)

// Machine is not safe for concurrent use.
type Machine struct {
	sender protocol.Sender
	views  *cluster.ViewHolder
	// nonceBase is random, so that a response to an earlier process does not match.
	nonceBase uint64
	// finished <= started <= requested, and started <= finished+1.
	requested, started, finished uint64
	position                     uint64
	// leader sent the last response.
	leader                cluster.NodeID
	nextStart, nextRepeat time.Duration
}

// New returns an idle machine.
func New(sender protocol.Sender, views *cluster.ViewHolder, random *rand.Rand) *Machine {
	return &Machine{sender: sender, views: views, nonceBase: random.Uint64()}
}

// RequestHead starts a read, and returns its round.
func (m *Machine) RequestHead(now time.Duration) (round uint64) {
	m.requested = m.started + 1
	m.Tick(now)
	return m.requested
}

// GetResponse returns the last finished round and its position, which is valid for every earlier round too.
func (m *Machine) GetResponse() (round, position uint64) { return m.finished, m.position }

// Step handles one message.
func (m *Machine) Step(now time.Duration, from protocol.Address, message protocol.Message) {
	response, isResponse := message.(*protocol.HeadResponse)
	if isResponse && m.started > m.finished && response.Nonce == m.nonceBase+m.started {
		m.finished, m.position, m.leader = m.started, max(m.position, response.Position), from.GetNode()
		m.Tick(now)
	}
}

// GetNextTick returns the time at which Tick has work, if there is any.
func (m *Machine) GetNextTick() (_ time.Duration, hasWork bool) {
	if m.started > m.finished {
		return m.nextRepeat, true
	}
	return m.nextStart, m.requested > m.started
}

// Tick starts or repeats a round.
func (m *Machine) Tick(now time.Duration) {
	if due, hasWork := m.GetNextTick(); !hasWork || now < due {
		return
	}
	view := m.views.Get()
	if m.started > m.finished {
		m.leader = 0
	} else {
		m.started++
		m.nextStart = now + intervalPerIndexer*time.Duration(len(view.ListActiveNodes(cluster.Indexer)))
	}
	recipients := []cluster.NodeID{m.leader}
	if m.leader == 0 {
		recipients = view.ListVoters()
	}
	m.nextRepeat = now + repeatInterval
	for _, recipient := range recipients {
		m.sender.Send(protocol.AddressOf(recipient), &protocol.QueryHead{Nonce: m.nonceBase + m.started})
	}
}
