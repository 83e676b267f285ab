package sequencing

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// batchHarness has agentsPerShard agents on each of two shards, all of which were in the last cut.
type batchHarness struct {
	*harness
	leader   *Machine
	requests map[cluster.ShardID]*protocol.RequestCut
}

func newBatchHarness(t *testing.T, agentsPerShard int) *batchHarness {
	h := &batchHarness{harness: newHarness(t, 2), requests: map[cluster.ShardID]*protocol.RequestCut{1: {}, 2: {}}}
	for index := 0; len(h.requests[1].Tails) < agentsPerShard || len(h.requests[2].Tails) < agentsPerShard; index++ {
		opened := h.openAgent(fmt.Sprint("agent-", index))
		if request := h.requests[opened.Shard]; len(request.Tails) < agentsPerShard {
			request.Tails = append(request.Tails, protocol.SegmentTail{Segment: opened.ID})
		}
	}
	h.leader = h.waitForLeader()
	h.requestShards(1, 2)
	h.now += round.MaxBatchInterval
	return h
}

// stepLeader requests one more record of each agent of shards, and delivers no resulting message.
func (h *batchHarness) stepLeader(shards ...cluster.ShardID) {
	for _, shard := range shards {
		for index := range h.requests[shard].Tails {
			h.requests[shard].Tails[index].Tail++
		}
		h.leader.Step(h.now, indexerAddress, h.requests[shard])
	}
	require.NoError(h.t, h.leader.Process(h.now))
}

// requestShards is stepLeader with those messages. It returns the leader's last cut.
func (h *batchHarness) requestShards(shards ...cluster.ShardID) uint64 {
	h.stepLeader(shards...)
	h.runUntilIdle()
	return h.leader.env.State.LastCut
}

func TestCutWaitsForEveryBusyShardOrItsTimeout(t *testing.T) {
	h := newBatchHarness(t, 6)
	require.EqualValues(t, 1, h.requestShards(1))
	require.EqualValues(t, 2, h.requestShards(2))
	require.EqualValues(t, 24, h.leader.env.State.LastPosition)

	h.now += round.MaxBatchInterval
	require.EqualValues(t, 2, h.requestShards(1))
	h.now += round.BatchTimeout - round.MaxBatchInterval
	require.EqualValues(t, 3, h.requestShards())
	h.now += round.MaxBatchInterval
	require.EqualValues(t, 4, h.requestShards(1), "shard 2 was not in the last cut")
}

func TestCutWaitsForNoShardWithALightLoad(t *testing.T) {
	h := newBatchHarness(t, 2)
	require.EqualValues(t, 2, h.requestShards(1))
	require.EqualValues(t, 2, h.findFollower().env.State.LastCut)
}

func TestBusyFollowerLearnsACommitFromTheNextAppendOrHeartbeat(t *testing.T) {
	h := newBatchHarness(t, 6)
	follower := h.findFollower()
	require.EqualValues(t, 2, h.requestShards(1, 2))
	require.EqualValues(t, 1, follower.env.State.LastCut)
	h.advanceTime(30 * time.Millisecond)
	require.EqualValues(t, 2, follower.env.State.LastCut)
}

func TestTrailingFollowerSendsEveryCutInFewerMessages(t *testing.T) {
	const batchCount = 20
	watcher := indexerAddress + 1
	h := newBatchHarness(t, 6)
	h.sendTo(h.findFollower(), watcher, &protocol.WatchCuts{Next: 1, Through: 1000})
	for range batchCount {
		h.requestShards(1, 2)
		h.now += round.MaxBatchInterval
	}
	h.advanceTime(30 * time.Millisecond)
	cutCount := 0
	messages := takeMessages[*protocol.Cuts](h.harness, watcher)
	require.Less(t, len(messages), batchCount/2)
	for _, message := range messages {
		cutCount += len(message.Cuts)
	}
	require.Equal(t, 1+batchCount, cutCount)
}

func TestFollowerSendsEachCutAtOnceWhileTheLeadersFlushIsPending(t *testing.T) {
	watcher := indexerAddress + 1
	h := newBatchHarness(t, 6)
	follower := h.findFollower()
	h.sendTo(follower, watcher, &protocol.WatchCuts{Next: 1, Through: 1000})
	takeMessages[*protocol.Cuts](h.harness, watcher)
	h.hungDiskNode = h.leader.env.Self
	// The followers flush cut 2, and the leader proposes cut 3 before their responses arrive.
	h.stepLeader(1, 2)
	appends := h.queue
	h.queue = nil
	for _, delivered := range appends {
		if machine := h.machines[delivered.to.GetNode()]; machine != nil {
			machine.Step(h.now, delivered.from, delivered.message)
			require.NoError(t, machine.Process(h.now))
			h.storages[machine.env.Self].CompleteFlush()
			require.NoError(t, machine.Process(h.now))
		}
	}
	h.now += round.MaxBatchInterval
	require.EqualValues(t, 1, h.requestShards(1, 2), "the leader applies nothing")
	var lastNumbers []uint64
	for _, message := range takeMessages[*protocol.Cuts](h.harness, watcher) {
		lastNumbers = append(lastNumbers, message.LastNumber)
	}
	require.Subset(t, lastNumbers, []uint64{2, 3})
}
