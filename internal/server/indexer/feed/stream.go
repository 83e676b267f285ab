package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A message that was sent and has not come within the loss timeout is requested again.
	// The timeout doubles, because a message that is only late looks the same.
	minLossTimeout, maxLossTimeout = 150 * time.Millisecond, 5 * time.Second
	// maxWaitingCount messages wait for an earlier one, or for capacity. The flow control bounds their bytes.
	maxWaitingCount = 4096
)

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
	// source is 0 while the stream is stopped.
	source cluster.NodeID
	// The IDs from firstID through id have had the same plan and source, so a late message of any of them is usable.
	firstID, id uint64
	// waiting is sorted by After.Position.
	waiting             []waitingMessage
	unacknowledgedBytes int
	// lossDeadline is 0 unless the source has sent positions after head.
	lossDeadline, lossTimeout time.Duration
	hedge                     hedge
}

// expectPosition takes evidence that the source has sent position.
func (s *stream) expectPosition(now time.Duration, position uint64) {
	if position > s.head.Position && s.lossDeadline == 0 {
		s.lossDeadline = now + s.lossTimeout
	}
}

func (s *stream) hasLostMessage(now time.Duration) bool {
	return s.lossDeadline != 0 && now >= s.lossDeadline && !s.hasNextMessage()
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

// observeTransfers counts a message that is arriving as a sign of life, and as no loss: a second copy would share the link with it.
func (m *Machine) observeTransfers(now time.Duration) {
	for _, resolver := range m.sources.resolvers {
		if resolver.isReceiving = m.config.IsReceivingFrom != nil && m.config.IsReceivingFrom(resolver.id); !resolver.isReceiving {
			continue
		}
		resolver.heardAt = now
		for lane := range m.streams {
			if current := &m.streams[lane]; current.isRequestedFrom(resolver.id) && current.lossDeadline != 0 {
				current.lossDeadline = now + current.lossTimeout
			}
		}
	}
}

// restartStream requests the positions after the stream's head from source, under a new ID.
func (m *Machine) restartStream(restarted *stream, source cluster.NodeID) {
	for _, id := range []cluster.NodeID{restarted.source, source} {
		if affected := m.sources.find(id); affected != nil {
			affected.isWatchCurrent = false
		}
	}
	m.cancelHedge(&restarted.hedge)
	restarted.id++
	restarted.source, restarted.waiting, restarted.lossDeadline = source, nil, 0
}

func (m *Machine) stopStream(stopped *stream) {
	if stopped.source != 0 {
		m.restartStream(stopped, 0)
	}
}

// runStream restarts a lane if its plan or its best source has changed.
func (m *Machine) runStream(now time.Duration, lane int, plan streamPlan) {
	current := &m.streams[lane]
	source := m.sources.chooseSource(now, lane, plan.head)
	if plan != current.streamPlan || source != current.source {
		m.restartStream(current, source)
		current.streamPlan, current.firstID, current.lossTimeout = plan, current.id, minLossTimeout
	}
}

func (m *Machine) handleFeed(now time.Duration, from cluster.NodeID, message *protocol.Feed) {
	sender := m.sources.find(from)
	if sender == nil {
		return
	}
	m.sources.recordMessage(now, sender, max(sender.position, message.Through.Position))
	for lane := range m.streams {
		if current := &m.streams[lane]; current.source != 0 && current.firstID <= message.Stream && message.Stream <= current.id {
			current.addMessage(waitingMessage{message, from})
			if m.consumeMessages(now, lane); message.Stream == current.id {
				current.expectPosition(now, message.After.Position)
			}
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
			m.finishHedge(now, current, next.sender)
			m.consumeMessage(now, lane, next.Feed)
		case next.After.Position == current.head.Position:
			m.handleDisagreement(now, next.sender, current.head, next.After)
		case next.Through.Position > current.head.Position && next.Stream == current.id:
			// An earlier stream's message ended inside this one, and a message cannot be split.
			m.restartStream(current, current.source)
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
	current.head, current.lossDeadline, current.lossTimeout = message.Through, 0, minLossTimeout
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
		m.sources.progressAt = now
		host.DeliverOutcomes(current.outcomeSlots, message)
	} else if message.Through.Position >= m.streams[protocol.LiveLane].head.Position {
		needsPlan = true
	}
	if needsPlan {
		m.planStreams(now)
	}
}
