package writer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The nodes of the test view: sequencers 1 to 3, log servers 4 to 9, indexers 10 and 11, gateway 12, and indexers 13 and 14 without slots.
const (
	leaderNode  cluster.NodeID = 1
	gatewayNode cluster.NodeID = 12
)

var (
	firstShard  = [cluster.ReplicaCount]cluster.NodeID{4, 5, 6}
	secondShard = [cluster.ReplicaCount]cluster.NodeID{7, 8, 9}
)

type sentMessage[T any] struct {
	to      cluster.NodeID
	message T
}

// harness replaces every node with scripted messages.
type harness struct {
	t      testing.TB
	client *Client
	now    time.Duration
	sent   []sentMessage[protocol.Message]
	// queueIsFull makes Send drop every message.
	queueIsFull bool
	// areIndexersDown makes runLoad ignore the queries to indexers.
	areIndexersDown bool
}

func newHarness(t testing.TB, config Config) *harness {
	view := &cluster.View{Version: 1}
	for _, group := range []struct {
		role  cluster.Role
		count int
	}{{cluster.Sequencer, 3}, {cluster.LogServer, 6}, {cluster.Indexer, 2}, {cluster.Gateway, 1}, {cluster.Indexer, 2}} {
		for range group.count {
			view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(len(view.Nodes) + 1), Role: group.role})
		}
	}
	view.Groups = []cluster.Group{
		{ID: 1, Members: []cluster.NodeID{10, 11}, Slots: cluster.AllSlots}, {ID: 2, Members: []cluster.NodeID{13, 14}},
	}
	h := &harness{t: t, now: time.Hour}
	config.Sender, config.Views, config.Random = h, cluster.NewViewHolder(view), rand.New(rand.NewPCG(1, 2))
	h.client = NewClient(config)
	h.client.refreshView()
	h.client.leader.presumed = leaderNode
	return h
}

func (h *harness) Send(to protocol.Address, message protocol.Message) bool {
	if !h.queueIsFull {
		h.sent = append(h.sent, sentMessage[protocol.Message]{to.GetNode(), message})
	}
	return !h.queueIsFull
}

// takeSent removes and returns the sent messages of one type.
func takeSent[T protocol.Message](h *harness) (taken []sentMessage[T]) {
	var others []sentMessage[protocol.Message]
	for _, sent := range h.sent {
		if message, ok := sent.message.(T); ok {
			taken = append(taken, sentMessage[T]{sent.to, message})
		} else {
			others = append(others, sent)
		}
	}
	h.sent = others
	return taken
}

// takeAppends returns the sequences sent to each node.
func (h *harness) takeAppends() map[cluster.NodeID][]uint64 {
	sequences := map[cluster.NodeID][]uint64{}
	for _, sent := range takeSent[*protocol.Append](h) {
		sequences[sent.to] = append(sequences[sent.to], sent.message.Record.Sequence)
	}
	return sequences
}

// takeSequences returns the sequences of the events of each kind.
func (h *harness) takeSequences() map[EventKind][]uint64 {
	sequences := map[EventKind][]uint64{}
	for _, event := range h.client.TakeEvents(nil) {
		sequences[event.Kind] = append(sequences[event.Kind], event.Sequence)
	}
	return sequences
}

func (h *harness) advance(duration time.Duration) {
	end := h.now + duration
	for h.client.GetDeadline() <= end {
		h.now = max(h.now, h.client.GetDeadline())
		h.client.Tick(h.now)
	}
	h.now = end
}

func (h *harness) deliver(from cluster.NodeID, message protocol.Message) {
	h.client.Step(h.now, protocol.AddressOf(from), message)
}

func newOwnedState(log *Log) *protocol.LogState {
	return &protocol.LogState{Writer: log.writer, Log: 1, Epoch: 1, Generation: 1, Owned: true}
}

func newGrantState(log *Log, id protocol.SegmentID, first uint64, shard [cluster.ReplicaCount]cluster.NodeID) *protocol.LogState {
	segment := protocol.Segment{Agent: log.agent, ID: id, Log: 1, First: first}
	for index, node := range shard {
		segment.Replicas[index] = protocol.Replica{Node: node, Boot: 1}
	}
	state := newOwnedState(log)
	state.Grant = protocol.SignGrant(nil, &segment)
	return state
}

// openLog returns a log that appends to segment 1 of firstShard, from sequence 1.
func (h *harness) openLog() *Log {
	log := h.client.Open(h.now, "agent")
	h.deliver(leaderNode, newOwnedState(log))
	h.deliver(leaderNode, newGrantState(log, 1, 1, firstShard))
	require.Contains(h.t, h.takeSequences(), Opened)
	h.sent = nil
	return log
}

func (h *harness) appendRecords(log *Log, count int) {
	for range count {
		_, err := log.Append(h.now, protocol.Record{Header: []byte("header")}, nil)
		require.NoError(h.t, err)
	}
}

func (h *harness) acknowledge(segment protocol.SegmentID, tail uint64, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		message := new(protocol.Acknowledge)
		for sequence := uint64(1); sequence <= tail; sequence++ {
			message.Tails = append(message.Tails, protocol.SignedTail{Segment: segment, Tail: sequence})
		}
		h.deliver(node, message)
	}
}

func (h *harness) refuse(segment protocol.SegmentID, reason protocol.RefusalReason, nodes ...cluster.NodeID) {
	for _, node := range nodes {
		h.deliver(node, &protocol.RefuseAppend{Segment: segment, Reason: reason})
	}
}

func (h *harness) publish(indexer cluster.NodeID, sequences ...uint64) {
	for _, sequence := range sequences {
		h.publishAt(indexer, sequence, sequence)
	}
}

func (h *harness) publishAt(indexer cluster.NodeID, sequence, position uint64) {
	outcome := change.Outcome{Status: change.StatusApplied, Position: position}
	h.deliver(indexer, &protocol.Outcomes{Outcomes: []protocol.LogOutcome{{Log: 1, Sequence: sequence, Outcome: outcome}}})
}

// saveFor appends a record every 100 ms, which nodes acknowledge and an indexer publishes at once.
func (h *harness) saveFor(log *Log, duration time.Duration, nodes ...cluster.NodeID) {
	for end := h.now + duration; h.now < end; h.advance(100 * time.Millisecond) {
		h.appendRecords(log, 1)
		h.acknowledge(log.segment.ID, log.records.getLast(), nodes...)
		require.Equal(h.t, log.records.getLast(), log.GetDurableSequence())
		h.publish(log.watch.indexer.node, log.records.getLast())
	}
}
