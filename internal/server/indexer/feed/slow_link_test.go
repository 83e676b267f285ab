package feed

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// slowLink takes transferTime for each message that has position, one message at a time. Other messages overtake those.
type slowLink struct {
	position                uint64
	transferTime, busyUntil time.Duration
	// senders has the sender of each message in transit.
	senders       []cluster.NodeID
	transferCount int
}

// transmitSlowly reports whether it has taken message.
func (s *simulation) transmitSlowly(sender cluster.NodeID, message protocol.Message) bool {
	link := &s.slowLink
	if feed, isFeed := message.(*protocol.Feed); !isFeed || feed.After.Position >= link.position || feed.Through.Position < link.position {
		return false
	}
	link.busyUntil, link.senders = max(link.busyUntil, s.now)+link.transferTime, append(link.senders, sender)
	link.transferCount++
	s.events[link.busyUntil] = append(s.events[link.busyUntil], func() {
		link.senders = link.senders[1:]
		s.machine.Step(s.now, protocol.AddressOf(sender), message)
	})
	return true
}

func (s *simulation) IsReceivingFrom(resolver cluster.NodeID) bool {
	return len(s.slowLink.senders) > 0 && s.slowLink.senders[0] == resolver
}

func TestLargeMessageCrossesASlowLinkOnce(t *testing.T) {
	for lane := range protocol.LaneCount {
		s := startCurrentSimulation(t)
		s.changesPerStep, s.machine.config.MinCopyLag = 0, defaultMinCopyLag
		s.runFor(time.Second)
		if s.slowLink = (slowLink{position: 1, transferTime: 30 * time.Second}); lane == protocol.LiveLane {
			s.position++
			s.slowLink.position = s.position
		} else {
			s.machine.DiscardSlots(s.now, fourSlots)
		}
		s.runFor(2 * time.Second)
		t.Log("the source's responses are late, as behind a full queue")
		source := s.getLiveResolver()
		source.isPaused = true
		s.runFor(5 * time.Second)
		source.isPaused = false
		s.runFor(10 * time.Second)
		s.requireConvergence()
		require.Equal(t, 1, s.slowLink.transferCount, "lane %d", lane)
	}
}
