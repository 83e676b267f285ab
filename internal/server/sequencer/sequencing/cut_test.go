package sequencing

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

var indexerAddress = protocol.AddressOf(indexerID)

func (h *harness) takeCuts() (cuts []protocol.Cut) {
	for _, message := range takeMessages[*protocol.Cuts](h, indexerAddress) {
		cuts = append(cuts, message.Cuts...)
	}
	return cuts
}

func (h *harness) readAllCuts(machine *Machine) []protocol.Cut {
	h.sendTo(machine, indexerAddress, &protocol.WatchCuts{Next: 1, Through: math.MaxUint64, Rewind: true})
	return h.takeCuts()
}

func TestEarlyTailWaitsOnlyForItsOwnPredecessor(t *testing.T) {
	h := newHarness(t, 1)
	first, other := h.openAgent("a"), h.openAgent("b")
	second := h.rollSegment(first, 2)
	h.requestCut(second.ID, 4)
	h.requestCut(other.ID, 1)
	h.requestCut(first.ID, 3)
	h.requestCut(first.ID, 3)
	h.requestCut(99, 1)
	require.Equal(t, []protocol.Cut{
		{Number: 1, FirstPosition: 1, Entries: []protocol.CutEntry{{Log: 2, Segment: other.ID, Shard: 1, First: 1, Count: 1, Agent: "b"}}},
		{Number: 2, FirstPosition: 2, Entries: []protocol.CutEntry{
			{Log: 1, Segment: first.ID, Shard: 1, First: 1, Count: 2, Agent: "a"},
			{Log: 1, Segment: second.ID, Shard: 1, First: 3, Count: 2},
		}},
	}, h.readAllCuts(h.findFollower()))
}

func TestCutThatFollowsCloseIsClamped(t *testing.T) {
	h := newHarness(t, 1)
	opened := h.openAgent("a")
	h.sendToLeader(clientAddress,
		&protocol.OpenSegment{Agent: "a", Writer: 1, Previous: opened.ID, End: 2, Acknowledgements: signEnd(opened, 2)},
		&protocol.RequestCut{Tails: []protocol.SegmentTail{{Segment: opened.ID, Tail: 5}}})
	requireGrantFrom(h, 3)
	require.EqualValues(t, 2, h.waitForLeader().env.State.LastPosition)
}

func TestIdleClusterProposesNothing(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 1)
	applied := h.waitForLeader().node.GetStatus().Applied
	h.advanceTime(time.Minute)
	require.Equal(t, applied, h.waitForLeader().node.GetStatus().Applied)
}

func TestWatchObeysFlowControlAndExpires(t *testing.T) {
	h := newHarness(t, 1)
	opened, follower := h.openAgent("a"), h.findFollower()
	h.sendTo(follower, indexerAddress, &protocol.WatchCuts{Next: 1, Through: 2})
	require.Equal(t, h.waitForLeader().env.Self, takeOneMessage[*protocol.Cuts](h, indexerAddress).Leader)
	for tail := range uint64(3) {
		h.requestCut(opened.ID, tail+1)
	}
	require.Len(t, h.takeCuts(), 2)
	h.sendTo(follower, indexerAddress, &protocol.WatchCuts{Next: 1, Through: 10})
	require.Len(t, h.takeCuts(), 1, "without Rewind, nothing is sent twice")
	h.advanceTime(2 * round.Lease)
	h.requestCut(opened.ID, 4)
	require.Empty(t, h.takeCuts())
}

func TestWatcherLearnsOfNewLeader(t *testing.T) {
	h := newHarness(t, 1)
	h.sendTo(h.findFollower(), indexerAddress, &protocol.WatchCuts{Next: 1})
	h.stopNode(h.waitForLeader().env.Self)
	leader := h.waitForLeader()
	messages := takeMessages[*protocol.Cuts](h, indexerAddress)
	require.Equal(t, leader.env.Self, messages[len(messages)-1].Leader)
}

func TestWipedSequencerServesTheSameHistoryFromDiskInBoundedPages(t *testing.T) {
	const agentCount, cutCount = 500, 60
	h := newHarness(t, 1)
	for index := range agentCount {
		h.openAgent(fmt.Sprintf("agent-%d", index))
	}
	for tail := range uint64(cutCount) {
		request := &protocol.RequestCut{}
		for id := range uint64(agentCount) {
			request.Tails = append(request.Tails, protocol.SegmentTail{Segment: id + 1, Tail: tail + 1})
		}
		h.sendToLeader(indexerAddress, request)
	}
	expected := h.readAllCuts(h.waitForLeader())
	require.Len(t, expected, cutCount)

	wiped := h.findFollower().env.Self
	delete(h.storages, wiped)
	h.startNode(wiped)
	h.waitUntil("the wiped sequencer has caught up", func() bool { return h.machines[wiped].env.State.LastCut == cutCount })
	h.takeCuts()
	h.sendTo(h.machines[wiped], indexerAddress, &protocol.WatchCuts{Next: 1, Through: cutCount})
	require.Greater(t, len(h.inboxes[indexerAddress]), agentCount*cutCount/(controller.MaxMessageEntryCount+agentCount))
	require.Equal(t, expected, h.takeCuts())
}

func TestHeadQueryNeedsQuorum(t *testing.T) {
	h := newHarness(t, 1)
	h.requestCut(h.openAgent("a").ID, 3)
	h.sendToLeader(indexerAddress, &protocol.QueryHead{Nonce: 7})
	require.Equal(t, &protocol.HeadResponse{Nonce: 7, Position: 3}, takeOneMessage[*protocol.HeadResponse](h, indexerAddress))

	leader := h.waitForLeader()
	h.stopNode(h.findFollower().env.Self)
	h.stopNode(h.findFollower().env.Self)
	h.sendTo(leader, indexerAddress, &protocol.QueryHead{Nonce: 8})
	h.advanceTime(2 * time.Second)
	require.Empty(t, takeMessages[*protocol.HeadResponse](h, indexerAddress))
	require.Contains(t, leader.GetStatus().Problems[0], "the sequencers have no leader")
}

func TestSegmentPagesOmitNothing(t *testing.T) {
	h := newHarness(t, 2)
	var expected []protocol.SegmentState
	for index := range 20 {
		opened := h.openAgent(fmt.Sprintf("agent-%d", index))
		state := protocol.SegmentState{Segment: opened, Cut: 2}
		h.requestCut(opened.ID, 2)
		if index%3 == 0 {
			h.requestLogState(&protocol.ReleaseSegment{Agent: opened.Agent, Writer: 1, Segment: opened.ID, End: 2})
			state.Closed, state.End = true, 2
		}
		if opened.Shard == 1 {
			expected = append(expected, state)
		}
	}
	follower := h.findFollower()
	query := func(request protocol.QuerySegments) *protocol.SegmentStates {
		clear(h.inboxes) // the announcements of the ends
		h.sendTo(follower, protocol.AddressOf(serverA), &request)
		return takeOneMessage[*protocol.SegmentStates](h, protocol.AddressOf(serverA))
	}
	var listed []protocol.SegmentState
	for after, isLast := protocol.SegmentID(0), false; !isLast; after = listed[len(listed)-1].ID {
		response := query(protocol.QuerySegments{Shard: 1, After: after, Limit: 3})
		listed, isLast = append(listed, response.Page...), response.LastPage
	}
	require.Equal(t, expected, listed)
	require.ElementsMatch(t, expected[:2], query(protocol.QuerySegments{Shard: 1, IDs: []uint64{expected[0].ID, expected[1].ID, 999}}).Known)

	h.stopNode(h.waitForLeader().env.Self)
	h.startNode(follower.env.Self)
	follower = h.machines[follower.env.Self]
	h.advanceTime(time.Second)
	require.Zero(t, query(protocol.QuerySegments{Shard: 1, After: 999, Nonce: 7}).ConfirmedNonce,
		"a sequencer at the start gate may be behind")
}

func TestCutsAreARoundApartAndNameTheFirstRequester(t *testing.T) {
	h := newHarness(t, 2)
	opened, leader := h.openAgent("a"), h.waitForLeader()
	h.requestCut(opened.ID, 1)
	request := &protocol.RequestCut{Tails: []protocol.SegmentTail{{Segment: opened.ID, Tail: 2}}}
	h.sendToLeader(indexerAddress+1, request)
	h.sendToLeader(indexerAddress, request)
	require.Len(t, h.readAllCuts(leader), 1)
	h.advanceTime(TickInterval)
	message := takeOneMessage[*protocol.Cuts](h, indexerAddress)
	require.EqualValues(t, 2, message.LastPosition)
	require.EqualValues(t, indexerID+1, message.Requester)
}
