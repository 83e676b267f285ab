package ordering

import (
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const headRepeatInterval = 50 * time.Millisecond

// headQuery batches head reads in numbered rounds, one in flight at a time. A
// read joins the next round, never the one in flight, which began before it.
type headQuery struct {
	nonceBase uint64
	// answered <= started <= requested, and started <= answered+1.
	requested, started, answered uint64
	position                     uint64
	nextRepeat                   time.Duration
}

func (h *headQuery) isPending() bool { return h.started > h.answered }

// RequestHead starts a linearizable read of the head position, and returns its round.
func (m *Machine) RequestHead(now time.Duration) (round uint64) {
	m.head.requested = m.head.started + 1
	m.startHeadRound(now)
	return m.head.requested
}

// GetHeadAnswer returns the last answered round and its position, which is valid for every earlier round too.
func (m *Machine) GetHeadAnswer() (round, position uint64) { return m.head.answered, m.head.position }

func (m *Machine) startHeadRound(now time.Duration) {
	if !m.head.isPending() && m.head.requested > m.head.started {
		m.head.started++
		m.sendHeadQuery(now)
	}
}

func (m *Machine) sendHeadQuery(now time.Duration) {
	if m.head.isPending() {
		m.head.nextRepeat = now + headRepeatInterval
		m.sendToLeader(&protocol.QueryHead{Nonce: m.head.nonceBase + m.head.started})
	}
}

func (m *Machine) repeatHeadQuery(now time.Duration) {
	if now >= m.head.nextRepeat {
		m.sendHeadQuery(now)
	}
}

func (m *Machine) handleHeadAnswer(now time.Duration, answer *protocol.AnswerHead) {
	if m.head.isPending() && answer.Nonce == m.head.nonceBase+m.head.started {
		m.head.answered, m.head.position = m.head.started, max(m.head.position, answer.Position)
		m.startHeadRound(now)
	}
}
