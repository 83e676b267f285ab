package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxWaitingCount messages wait for an earlier one, or for capacity. The flow control bounds their bytes.
const maxWaitingCount = 4096

// streamPlan is what a stream carries.
type streamPlan struct {
	// head is the last consumed position. Each of slots is at head.
	head                change.Head
	slots, outcomeSlots cluster.SlotSet
	// through, if not 0, is the position at which more slots join.
	through uint64
}

type waitingMessage struct {
	*protocol.Feed
	sender cluster.NodeID
}

// stream is the receiving end of one lane.
type stream struct {
	streamPlan
	failoverState
	lane int
	// The IDs from firstID through id have had the same plan, so a late message of any of them is usable.
	firstID, id uint64
	// waiting is sorted by After.Position.
	waiting             []waitingMessage
	unacknowledgedBytes int
	// sentPosition is the last that source or former has reported as sent.
	sentPosition uint64
	// probeDebtEnd pays for the probes of stalls.
	probeDebtEnd time.Duration
}

func (s *stream) hasNextMessage() bool {
	return len(s.waiting) > 0 && s.waiting[0].After.Position <= s.head.Position
}

func (s *stream) addMessage(message waitingMessage) {
	index := len(s.waiting)
	for index > 0 && s.waiting[index-1].After.Position > message.After.Position {
		index--
	}
	if s.waiting = slices.Insert(s.waiting, index, message); len(s.waiting) > maxWaitingCount {
		s.waiting = slices.Delete(s.waiting, maxWaitingCount, len(s.waiting))
	}
}

// restartStream requests the positions after the stream's head again, under a new ID.
func (m *Machine) restartStream(restarted *stream) {
	m.setSources(restarted, restarted.source, restarted.former)
	restarted.id++
}

func (m *Machine) stopStream(stopped *stream) {
	if stopped.source != 0 {
		m.setSources(stopped, 0, 0)
		stopped.id++
	}
}

// runStream restarts a stream if its plan has changed, and gives it the best source.
func (m *Machine) runStream(now time.Duration, current *stream, plan streamPlan) {
	if plan != current.streamPlan {
		m.restartStream(current)
		current.streamPlan, current.firstID = plan, current.id
	}
	m.chooseSource(now, current)
}

func (m *Machine) handleFeed(now time.Duration, sender *source, message *protocol.Feed) {
	sender.recordMessage(now, max(sender.position, message.Through.Position))
	for lane := range m.streams {
		if current := &m.streams[lane]; current.isRequestedFrom(sender.id) && current.firstID <= message.Stream && message.Stream <= current.id {
			current.addMessage(waitingMessage{message, sender.id})
			m.consumeMessages(now, lane)
		}
	}
}

func (m *Machine) consumeMessages(now time.Duration, lane int) {
	current := &m.streams[lane]
	for current.hasNextMessage() && (lane == protocol.LiveLane || m.config.Host.HasCapacity(lane)) {
		next := current.waiting[0]
		current.waiting = slices.Delete(current.waiting, 0, 1)
		m.slots.disputed.recordHolder(next.sender, next.After)
		switch {
		case next.After == current.head && lane != protocol.LiveLane && m.hasOtherHistory(next.sender, current.head):
			m.sources.setDiverged(next.sender, true)
			m.planStreams(now)
		case next.After == current.head:
			m.sources.setDiverged(next.sender, false)
			m.recordProgress(now, current, next.sender)
			m.consumeMessage(now, lane, next.Feed)
		case next.After.Position == current.head.Position:
			m.handleDisagreement(now, next.sender, current.head, next.After)
		case next.Through.Position > current.head.Position && next.Stream == current.id:
			// An earlier stream's message ended inside this one, and a message cannot be split.
			m.restartStream(current)
		}
	}
}

// hasOtherHistory reports whether a resolver that has head contradicts the live stream. Its rows would not match the outcomes.
func (m *Machine) hasOtherHistory(resolver cluster.NodeID, head change.Head) bool {
	sender := m.sources.find(resolver)
	return sender != nil && sender.isDiverged || m.sources.disagrees(m.streams[protocol.LiveLane].source, head)
}

func (m *Machine) consumeMessage(now time.Duration, lane int, message *protocol.Feed) {
	current, host := &m.streams[lane], m.config.Host
	current.head = message.Through
	if current.unacknowledgedBytes += message.GetWindowBytes(); current.unacknowledgedBytes >= protocol.FeedWindowBytes/4 {
		m.sources.find(current.source).isWatchCurrent = false
	}
	needsPlan := message.Through.Position == current.through
	switch {
	case current.slots.IsEmpty():
	case lane == protocol.LiveLane && !host.HasCapacity(lane):
		// The slots fall behind, so that a slow disk delays no outcome.
		needsPlan = true
	default:
		host.AppendRows(current.slots, message)
		m.slots.setHead(current.slots, message.Through)
	}
	if lane == protocol.LiveLane {
		host.DeliverOutcomes(current.outcomeSlots, message)
	} else if message.Through.Position >= m.streams[protocol.LiveLane].head.Position {
		needsPlan = true
	}
	if needsPlan {
		m.planStreams(now)
	}
}
