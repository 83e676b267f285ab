package sequencing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/testutil/raftstoretest"
)

// addIdleAgent opens an agent with the writer 1, cuts one change, and waits until no sequencer has the agent in memory.
func (h *harness) addIdleAgent(agent string) {
	opened := h.openAgent(agent)
	h.requestCut(opened.ID, 1)
	h.requestLogState(&protocol.ReleaseSegment{Agent: agent, Writer: 1, Segment: opened.ID, End: 1})
	h.waitUntil("the agent is evicted", func() bool {
		return !slices.ContainsFunc(h.listMachines(), func(m *Machine) bool { return m.env.State.Logs[agent] != nil })
	})
}

func (h *harness) requireSecondEpoch(agent string) {
	require.False(h.t, h.requestLogState(&protocol.AcquireLog{Agent: agent, Writer: 2}).Owned, "generation 0 is that of a new agent")
	require.EqualValues(h.t, 2, h.requestLogState(&protocol.AcquireLog{Agent: agent, Writer: 2, Generation: 1}).Epoch)
	require.EqualValues(h.t, 2, h.verifyGrant(h.requestLogState(&protocol.OpenSegment{Agent: agent, Writer: 2})).First)
}

func TestCheckpointsUploadOnlyNewIdleAgentsAndRestoreAll(t *testing.T) {
	const agentCount, fileLength = 40, 8
	h := newArchiveHarness(t, 2, controller.Limits{IdleLogCount: 1, ArchivedLogCount: fileLength, CheckpointInterval: 50 * time.Millisecond})
	var catalog *checkpoint.Catalog
	uploadedCounts := map[checkpoint.File]uint64{}
	for index := range agentCount {
		h.addIdleAgent(fmt.Sprint("idle-", index))
		catalog = h.waitForCheckpoint()
		for _, entry := range catalog.Root.Entries {
			if entry.Kind == checkpoint.EvictedLogs {
				uploadedCounts[entry.File] = entry.RecordCount
			}
		}
	}
	var uploadedCount uint64
	for _, count := range uploadedCounts {
		uploadedCount += count
	}
	require.LessOrEqual(t, uploadedCount, uint64(4*agentCount))
	require.LessOrEqual(t, len(catalog.Root.Entries), 3*agentCount/fileLength)

	require.NoError(t, h.bucket.Delete(t.Context(), "identity/history"))
	view := makeView(1)
	view.ArchiveURL = testArchiveURL
	rows, err := h.makeRestoredRows(view, catalog)
	require.NoError(t, err)
	catalog.Root.Entries = slices.DeleteFunc(slices.Clone(catalog.Root.Entries), func(entry checkpoint.Entry) bool {
		return entry.Kind == checkpoint.EvictedLogs && entry.First == 1
	})
	_, err = h.makeRestoredRows(view, catalog)
	require.ErrorContains(t, err, "expected 41 with 40")

	restored := bootstrapHarness(t, view, rows, archiveHarness{bucket: h.bucket})
	require.Len(t, restored.waitForLeader().env.State.Logs, 1)
	for index := range agentCount {
		restored.requireSecondEpoch(fmt.Sprint("idle-", index))
	}
}

func TestSlowLookupDelaysNoCutAndSurvivesAnEviction(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{IdleLogCount: 1})
	h.addIdleAgent("idle")
	other := h.openAgent("other")
	leader := h.waitForLeader()
	readAtOnce := leader.env.ReadInBackground
	var finishRead func()
	leader.env.ReadInBackground = func(read func() error, finish func()) bool {
		leader.env.ReadInBackground, finishRead = readAtOnce, finish
		return read() == nil
	}
	h.sendToLeader(clientAddress, &protocol.QueryLog{Agent: "idle"})
	require.NotNil(t, finishRead)
	h.requestCut(other.ID, 1)
	require.EqualValues(t, 2, leader.GetAppliedPosition())
	h.requestLogState(&protocol.ReleaseSegment{Agent: "other", Writer: 1, Segment: other.ID, End: 1})
	h.waitUntil("the other agent is evicted", func() bool { return leader.env.State.Logs["other"] == nil })

	finishRead()
	h.runUntilIdle()
	description := takeOneMessage[*protocol.LogDescription](h, clientAddress)
	require.Equal(t, []uint64{1, 1}, []uint64{description.Owner.Epoch, description.Cut})
}

func TestEmptiedVoterReceivesTheIdleAgents(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{IdleLogCount: 1})
	for index := range 10 {
		h.addIdleAgent(fmt.Sprint("idle-", index))
	}
	for _, machine := range h.listMachines() {
		id := machine.env.Self
		h.stopNode(id)
		h.storages[id] = raftstoretest.NewMemoryStorage()
		h.startNode(id)
		h.waitUntil("the voter has caught up", func() bool {
			return h.machines[id].GetHealth().Ready && h.machines[id].GetAppliedPosition() == 10
		})
	}
	h.requireSecondEpoch("idle-0")
}

func TestOnlyNewNamesAreRefusedAtTheLimit(t *testing.T) {
	h := newArchiveHarness(t, 2, controller.Limits{IdleLogCount: 1, LogCount: 2})
	h.addIdleAgent("idle")
	refusal := h.requestLogState(&protocol.AcquireLog{Agent: "new", Writer: 1})
	require.False(t, refusal.Owned)
	require.Contains(t, refusal.Waiting, "limit of 2 agent names")
	h.requireSecondEpoch("idle")
}
