package feed

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	resolverCount                = 3
	selfID        cluster.NodeID = 4
	peerID        cluster.NodeID = 5
)

// makeHead returns the head at position of the history with the given number. The true history is 0.
func makeHead(position uint64, history byte) change.Head {
	if position == 0 {
		return change.Head{}
	}
	return change.Head{Position: position, HistoryHash: change.Hash{history, byte(position), byte(position >> 8)}}
}

type fakeResolver struct {
	position uint64
	history  byte
	// A paused resolver handles no message. A stalled one responds, but resolves nothing.
	isPaused, isStalled bool
	// readTime is how long a read of the history takes, which a stream needs unless it is at position.
	readTime   time.Duration
	watchTime  uint64
	readStarts [protocol.LaneCount]time.Duration
	// Each stream's After is its last sent position.
	streams [protocol.LaneCount]protocol.FeedStream
}

// simulation runs one Machine against fake resolvers. As its Host, it checks that every effect is contiguous.
type simulation struct {
	t         *testing.T
	random    *rand.Rand
	now       time.Duration
	events    map[time.Duration][]func()
	views     *cluster.ViewHolder
	machine   *Machine
	resolvers [resolverCount]fakeResolver

	position, changesPerStep uint64
	lossPercent              int
	// latency is added to every event.
	latency              time.Duration
	isFull, doCopiesFail bool
	slowLink             slowLink

	heads                             map[cluster.Slot]change.Head
	copying                           cluster.SlotSet
	outcomeHead                       change.Head
	resetCount, copyCount, watchCount int
}

func newSimulation(t *testing.T, seed, position uint64, slots cluster.SlotSet, heads map[cluster.Slot]change.Head) *simulation {
	s := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), events: map[time.Duration][]func(){},
		position: position, changesPerStep: 1, heads: heads,
	}
	view := &cluster.View{}
	for id := range peerID {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id + 1, Role: cluster.Resolver})
	}
	view.Nodes[selfID-1].Role, view.Nodes[peerID-1].Role = cluster.Indexer, cluster.Indexer
	s.views = cluster.NewViewHolder(view)
	s.assignSlots(slots)
	s.machine = New(Config{
		Self: selfID, Sender: s, Views: s.views, Random: s.random, Host: s, Heads: heads, MinCopyLag: 2000, MaxLiveLag: 3000,
		IsReceivingFrom: s.IsReceivingFrom,
	})
	return s
}

func (s *simulation) assignSlots(slots cluster.SlotSet) {
	view := s.views.Get().Clone()
	view.Version++
	view.Groups = []cluster.Group{{ID: 1, Members: []cluster.NodeID{selfID, peerID}, Slots: slots}}
	s.views.Update(view)
}

func (s *simulation) scheduleEvent(maxMilliseconds int, event func()) {
	due := s.now + s.latency + time.Duration(1+s.random.IntN(maxMilliseconds))*time.Millisecond
	s.events[due] = append(s.events[due], event)
}

// transmitMessage loses, delays and duplicates lossPercent of the messages each.
func (s *simulation) transmitMessage(deliver func()) {
	if s.random.IntN(100) >= s.lossPercent {
		s.scheduleEvent(3, deliver)
	}
	if s.random.IntN(100) < s.lossPercent {
		s.scheduleEvent(500, deliver)
	}
}

func (s *simulation) sendToMachine(resolverIndex int, message protocol.Message) {
	if !s.transmitSlowly(cluster.NodeID(resolverIndex+1), message) {
		s.transmitMessage(func() { s.machine.Step(s.now, protocol.Address(resolverIndex+1), message) })
	}
}

func (s *simulation) Send(to protocol.Address, message protocol.Message) bool {
	s.transmitMessage(func() {
		resolver := &s.resolvers[to-1]
		if resolver.isPaused {
			return
		}
		resolver.watchTime = message.(*protocol.WatchFeed).Time
		for lane, requested := range message.(*protocol.WatchFeed).Streams {
			if requested.ID != resolver.streams[lane].ID {
				resolver.streams[lane], resolver.readStarts[lane] = requested, s.now
			}
		}
		s.sendStatus(int(to - 1))
	})
	s.watchCount++
	return true
}

func (s *simulation) sendStatus(index int) {
	resolver := &s.resolvers[index]
	status := &protocol.FeedStatus{Head: makeHead(resolver.position, resolver.history), HasCaughtUp: true, WatchTime: resolver.watchTime}
	for lane, stream := range resolver.streams {
		status.Streams[lane] = protocol.StreamProgress{ID: stream.ID, SentPosition: stream.After}
	}
	s.sendToMachine(index, status)
}

func (s *simulation) stepResolver(index int) {
	resolver := &s.resolvers[index]
	if resolver.isPaused {
		return
	}
	if !resolver.isStalled {
		resolver.position = s.position
	}
	for lane := range resolver.streams {
		stream := &resolver.streams[lane]
		through := min(resolver.position, stream.After+1+s.random.Uint64N(40))
		if stream.Through != 0 {
			through = min(through, stream.Through)
		}
		isReading := stream.After+s.changesPerStep < resolver.position && s.now < resolver.readStarts[lane]+resolver.readTime
		if stream.ID != 0 && through > stream.After && !isReading {
			resolver.readStarts[lane] = s.now
			s.sendToMachine(index, &protocol.Feed{
				Stream: stream.ID, After: makeHead(stream.After, resolver.history), Through: makeHead(through, resolver.history),
				Rows: [][]byte{encodeSlots(stream.Slots)}, Outcomes: [][]byte{encodeSlots(stream.OutcomeSlots)},
			})
			stream.After = through
		} else if stream.ID != 0 && s.now%protocol.FeedKeepAlive == 0 {
			s.sendStatus(index)
		}
	}
}

func encodeSlots(slots cluster.SlotSet) (encoded []byte) {
	for slot := range slots.All() {
		encoded = append(encoded, byte(slot))
	}
	return encoded
}

func (s *simulation) runFor(duration time.Duration) {
	for end := s.now + duration; s.now < end; s.now += time.Millisecond {
		s.position += s.changesPerStep
		for index := range s.resolvers {
			s.stepResolver(index)
		}
		for _, event := range s.events[s.now] {
			event()
		}
		if delete(s.events, s.now); s.now%TickInterval == 0 {
			s.machine.Tick(s.now)
		}
	}
}

// requireConvergence checks, under load and then without, that exactly the assigned slots follow the live stream.
func (s *simulation) requireConvergence() {
	s.runFor(20 * time.Second)
	assigned := s.views.Get().GetAssignedSlots(selfID)
	require.Equal(s.t, assigned, s.machine.streams[protocol.LiveLane].slots)
	s.changesPerStep = 0
	s.runFor(time.Second)
	expected := map[cluster.Slot]change.Head{}
	for slot := range assigned.All() {
		expected[slot] = makeHead(s.position, 0)
	}
	require.Equal(s.t, expected, s.heads)
	require.Equal(s.t, makeHead(s.position, 0), s.outcomeHead)
}

func (s *simulation) ResetOutcomes(head change.Head) {
	s.outcomeHead, s.resetCount = head, s.resetCount+1
}

func (s *simulation) DeliverOutcomes(slots cluster.SlotSet, message *protocol.Feed) {
	if !slices.Equal(encodeSlots(slots), message.Outcomes[0]) {
		s.t.Fatalf("outcomes of slots %v are delivered as those of %v", message.Outcomes[0], encodeSlots(slots))
	}
	if message.After != s.outcomeHead {
		s.t.Fatalf("the outcomes after %v follow those through %v", message.After, s.outcomeHead)
	}
	s.outcomeHead = message.Through
}

func (s *simulation) CreateSlot(slot cluster.Slot) {
	require.NotContains(s.t, s.heads, slot)
	s.heads[slot] = change.Head{}
}

func (s *simulation) DropSlot(slot cluster.Slot) {
	require.False(s.t, s.copying.Contains(slot))
	delete(s.heads, slot)
}

func (s *simulation) AppendRows(slots cluster.SlotSet, message *protocol.Feed) {
	if s.isFull || !slices.Equal(encodeSlots(slots), message.Rows[0]) {
		s.t.Fatalf("rows of slots %v are appended to %v, and isFull is %v", message.Rows[0], encodeSlots(slots), s.isFull)
	}
	for slot := range slots.All() {
		if head, found := s.heads[slot]; !found || head != message.After || s.copying.Contains(slot) {
			s.t.Fatalf("slot %d at %v gets the rows after %v", slot, head, message.After)
		}
		s.heads[slot] = message.Through
	}
}

func (s *simulation) HasCapacity(int) bool { return !s.isFull }

func (s *simulation) GetReadableSlots(uint64) cluster.SlotSet { return cluster.SlotSet{} }

func (s *simulation) StartCopy(slots cluster.SlotSet, peer cluster.NodeID) {
	if peer != FromCheckpoint || s.machine.config.GetCheckpointPosition() == 0 {
		require.Equal(s.t, peerID, peer)
	}
	require.Zero(s.t, s.copying.Intersect(slots))
	s.copying = s.copying.Union(slots)
	copied := makeHead(s.position, 0)
	s.scheduleEvent(200, func() {
		err := errors.New("the peer is down")
		if !s.doCopiesFail {
			for slot := range slots.All() {
				s.heads[slot], s.copyCount, err = copied, s.copyCount+1, nil
			}
		}
		s.copying = s.copying.Subtract(slots)
		s.machine.FinishCopy(s.now, slots, func(slot cluster.Slot) change.Head { return s.heads[slot] }, err)
	})
}
