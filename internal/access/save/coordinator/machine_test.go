package coordinator

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

// These scripts cover orders of messages that the simulator draws too rarely.

const leaderNode, ownGateway, peerGateway cluster.NodeID = 1, 2, 3

var openSegment = protocol.Segment{
	Agent: "agent", ID: 1, Log: 1, First: 1,
	Replicas: [cluster.ReplicaCount]protocol.Replica{{Node: 4, Boot: 1}, {Node: 5, Boot: 1}, {Node: 6, Boot: 1}},
}

// harness is one gateway's machine, with scripted messages in place of the other nodes.
type harness struct {
	*Machine
	now    time.Duration
	sent   []protocol.Message
	events []Event
}

func newHarness() *harness {
	h := new(harness)
	view := &cluster.View{Version: 1, Nodes: []cluster.Node{
		{ID: leaderNode, Role: cluster.Sequencer}, {ID: ownGateway, Role: cluster.Gateway}, {ID: peerGateway, Role: cluster.Gateway},
	}}
	random := rand.New(rand.NewPCG(1, 2))
	h.Machine = New(Config{Config: writer.Config{Sender: h, Views: cluster.NewViewHolder(view), Random: random, Gateway: ownGateway}})
	return h
}

func (h *harness) Send(_ protocol.Address, message protocol.Message) bool {
	h.sent = append(h.sent, message)
	return true
}

// findLastSent returns nil if no message of type T was sent.
func findLastSent[T protocol.Message](h *harness) (last T) {
	for _, message := range slices.Backward(h.sent) {
		if typed, isOfType := message.(T); isOfType {
			return typed
		}
	}
	return last
}

func (h *harness) collectEvents() { h.events = append(h.events, h.TakeEvents(h.now, nil)...) }

func (h *harness) deliverMessage(from cluster.NodeID, message protocol.Message) {
	h.Step(h.now, protocol.AddressOf(from), message)
	h.collectEvents()
}

// advanceTime keeps the peer gateway responsive.
func (h *harness) advanceTime(duration time.Duration) {
	for end := h.now + duration; h.now < end; {
		h.now = min(max(h.now, h.GetDeadline()), end)
		h.Tick(h.now)
		h.deliverMessage(peerGateway, new(protocol.GatewayReport))
	}
}

func (h *harness) routeSave(sequence uint64) *Call {
	call := &Call{Kind: Route, Agent: "agent", Epoch: 1, Sequence: sequence, Digest: change.Hash{1}}
	h.Start(h.now, call)
	h.collectEvents()
	return call
}

func (h *harness) describeLog(description protocol.LogDescription) {
	description.Nonce = findLastSent[*protocol.QueryLog](h).Nonce
	h.deliverMessage(leaderNode, &description)
}

// openWriter gives the gateway a writer of epoch 1.
func (h *harness) openWriter(generation uint64) *Writer {
	return h.openWriterOf(openSegment, generation)
}

func (h *harness) openWriterOf(segment protocol.Segment, generation uint64) *Writer {
	open := &Call{Kind: Open, Agent: segment.Agent}
	h.Start(h.now, open)
	state := &protocol.LogState{
		Writer: findLastSent[*protocol.AcquireLog](h).Writer, Log: segment.Log, Epoch: 1, Generation: generation, Owned: true,
		Grant: protocol.SignGrant(nil, &segment),
	}
	h.deliverMessage(leaderNode, state)
	h.deliverMessage(leaderNode, state)
	h.events = nil
	return open.Writer
}

func TestSaveWaitsForALatePredecessorAtABackloggedGateway(t *testing.T) {
	for isBacklogged, expectedRefusalCount := range map[bool]int{false: 1, true: 0} {
		h := newHarness()
		h.openWriter(1)
		h.Start(h.now, &Call{Kind: Route, Agent: "agent", Epoch: 1, Sequence: 2, Timeout: 10 * time.Second, IsBacklogged: isBacklogged})
		h.advanceTime(ownershipCheckDelay)
		h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Gateway: ownGateway, Epoch: 1, Generation: 1}})
		h.advanceTime(2 * gapTimeout)
		require.Len(t, h.events, expectedRefusalCount)
		h.advanceTime(4 * time.Second)
		require.ErrorIs(t, h.events[0].Err, apierror.SequenceGap)
	}
}

func TestWriterIsNotEvictedWhileASaveWaitsForItsPredecessor(t *testing.T) {
	h := newHarness()
	h.gatewayState = newGatewayState(1)
	openOther := func(agent string, log protocol.LogID) *Writer {
		return h.openWriterOf(protocol.Segment{Agent: agent, ID: protocol.SegmentID(log), Log: log, First: 1, Replicas: openSegment.Replicas}, 1)
	}
	first := h.openWriter(1)
	h.routeSave(2)
	second := openOther("second", 2)
	require.True(t, first.Log.IsWritable())

	h.advanceTime(ownershipCheckDelay)
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Gateway: ownGateway, Epoch: 1, Generation: 1}})
	h.advanceTime(gapTimeout)
	require.ErrorIs(t, h.events[0].Err, apierror.SequenceGap)

	require.True(t, openOther("third", 3).Log.IsWritable())
	require.False(t, first.Log.IsWritable())
	require.False(t, second.Log.IsWritable())
}

func TestGapIsUnknownWhileAnEarlierForwardMayArrive(t *testing.T) {
	for isOvertaken, expected := range map[bool]apierror.Code{false: apierror.SequenceGap, true: apierror.Unavailable} {
		h := newHarness()
		h.routeSave(2)
		h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Gateway: peerGateway, Epoch: 1, Generation: 1}})
		if isOvertaken {
			h.advanceTime(writer.MaxRetryInterval)
			h.deliverMessage(peerGateway, &protocol.SaveResult{Nonce: findLastSent[*protocol.QueryForward](h).Nonce})
		}
		nonce := findLastSent[*protocol.ForwardSave](h).Nonce
		h.deliverMessage(peerGateway, &protocol.SaveResult{Nonce: nonce, Error: &apierror.Error{Code: apierror.SequenceGap}})
		require.ErrorIs(t, h.events[0].Err, expected)
	}
}

func TestLateForwardIsNotSentAgain(t *testing.T) {
	sender, owner := newHarness(), newHarness()
	owner.openWriter(1)
	sender.routeSave(5)
	sender.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Gateway: peerGateway, Epoch: 1, Generation: 1}})
	owner.deliverMessage(peerGateway, findLastSent[*protocol.ForwardSave](sender))
	for range 20 {
		sender.advanceTime(time.Second)
		owner.advanceTime(time.Second)
		owner.deliverMessage(peerGateway, findLastSent[*protocol.QueryForward](sender))
	}
	require.EqualValues(t, 1, sender.GetStatistics().ForwardedCount)
	require.Nil(t, findLastSent[*protocol.SaveResult](owner), "the queries must keep the save at its owner")
}

func TestForwardToAReplacedWriterIsVoid(t *testing.T) {
	h := newHarness()
	h.openWriter(3)
	for _, generation := range []uint64{1, 3} {
		h.deliverMessage(peerGateway, &protocol.ForwardSave{
			Nonce: generation, Agent: "agent", Epoch: 1, Generation: generation, Record: protocol.Record{Sequence: 1},
		})
		require.Equal(t, generation == 3, findLastSent[*protocol.Append](h) != nil)
	}
}

func TestFencedSaveWaitsForRecoveryDespiteAnOvertakenDescription(t *testing.T) {
	h := newHarness()
	h.routeSave(1)
	segments, successor := []protocol.SegmentState{{Segment: openSegment}}, protocol.LogOwner{Epoch: 2, Generation: 2}
	h.describeLog(protocol.LogDescription{Owner: successor, Recovering: true, Segments: segments})
	h.describeLog(protocol.LogDescription{Owner: protocol.LogOwner{Epoch: 1, Generation: 1}, Segments: segments})
	tail := &protocol.ReplicaTail{Nonce: findLastSent[*protocol.QueryLog](h).Nonce, Boot: 1, SegmentTail: protocol.SegmentTail{Segment: 1}}
	for _, replica := range openSegment.Replicas {
		h.deliverMessage(replica.Node, tail)
	}
	require.Empty(t, h.events)

	h.describeLog(protocol.LogDescription{Owner: successor})
	require.ErrorIs(t, h.events[0].Err, apierror.Fenced)
}

func TestCancelledAndExpiredSavesLeaveNoState(t *testing.T) {
	h := newHarness()
	w := h.openWriter(1)
	call := h.routeSave(5)
	h.deliverMessage(peerGateway, &protocol.ForwardSave{
		Agent: "agent", Epoch: 1, Generation: 1, Record: protocol.Record{Sequence: 6}, TimeoutMilliseconds: 3000,
	})
	h.advanceTime(2 * gapTimeout)
	require.Len(t, w.blocked, 2, "no leader has confirmed the writer")

	h.Cancel(h.now, call, apierror.Unavailable)
	h.advanceTime(2 * time.Second)
	require.Nil(t, findLastSent[*protocol.SaveResult](h))
	require.Empty(t, w.blocked)
	require.Empty(t, h.waiting)
	require.Empty(t, h.forwardedSaves)
	require.Equal(t, 15*time.Second, h.GetDeadline(), "only the renewal of the segment remains")
}

// TestMutations shows that each script fails without the rule that it covers.
func TestMutations(t *testing.T) {
	for test, mutation := range map[string]mutationtest.Mutation{
		"TestGapIsUnknown": {Path: "forwarding.go", Original: "case f.isRepeat &&", Replacement: "case false &&"},
		"TestForward":      {Path: "routing.go", Original: "w.Log.GetGeneration() == c.generation", Replacement: "true"},
		"TestFencedSave":   {Path: "lookup.go", Original: "log.Owner.Generation < l.log.Owner.Generation", Replacement: "false"},
		"TestQueryWaits":   {Path: "lookup.go", Original: "l.hasGraceEnded && ", Replacement: ""},
		"TestDenialCounts": {Path: "lookup.go", Original: "IndexerGeneration == generation", Replacement: "IndexerGeneration <= generation"},
		"TestDenialOf":     {Path: "lookup.go", Original: "boot.seenTime < l.minAppendTime", Replacement: "true"},
		"TestLookupLeaves": {Path: "lookup.go", Original: " || l.isDurable && now >= l.graceEnd", Replacement: ""},
	} {
		mutationtest.RequireFailure(t, mutation, test, "-run", test)
	}
}
