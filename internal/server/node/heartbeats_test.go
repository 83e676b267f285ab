package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

type recordingSender map[protocol.Address][]protocol.Message

func (s recordingSender) Send(to protocol.Address, message protocol.Message) bool {
	s[to] = append(s[to], message)
	return true
}

// makeView has sequencer 1, and then indexers.
func makeView(nodeCount int) *cluster.View {
	view := &cluster.View{Version: 1, Nodes: []cluster.Node{{ID: 1, Role: cluster.Sequencer}}}
	for id := 2; id <= nodeCount; id++ {
		view.Nodes = append(view.Nodes, cluster.Node{ID: cluster.NodeID(id), Role: cluster.Indexer})
	}
	return view
}

func TestHeartbeatRateOfASequencerIsBounded(t *testing.T) {
	const secondCount = 36
	for nodeCount, expectedRate := range map[int]int{10: 50, 50: 250, 200: 250, 450: 250} {
		view, sender, heartbeats := makeView(nodeCount), recordingSender{}, new(Heartbeats)
		for range secondCount * time.Second / HeartbeatInterval {
			heartbeats.Send(sender, view, 1, cluster.Health{Ready: true})
		}
		require.Equal(t, expectedRate, nodeCount*len(sender[1])/secondCount, "%d nodes", nodeCount)
	}
}

func TestStateChangesDoNotWaitForTheStride(t *testing.T) {
	view, sender, heartbeats := makeView(450), recordingSender{}, new(Heartbeats)
	for index, health := range []cluster.Health{{}, {Ready: true}, {Ready: true, DiskFull: true}, {}, {Stopping: true}} {
		heartbeats.Send(sender, view, 1, health)
		heartbeats.Send(sender, view, 1, health)
		require.Len(t, sender[1], index+1)
	}
}

func TestHeartbeatsReportRecordedRevocationsInBatches(t *testing.T) {
	var recordedIDs []string
	for index := range protocol.MaxRevokedTokenCount {
		recordedIDs = append(recordedIDs, fmt.Sprintf("%016x", index))
	}
	view, sender, heartbeats := makeView(3), recordingSender{}, &Heartbeats{RecordedRevocations: recordedIDs}
	for index := range len(recordedIDs) / maxReportedRevocationCount {
		heartbeats.Send(sender, view, 1, cluster.Health{})
		reportedIDs := sender[1][index].(*protocol.Heartbeat).RecordedRevocations
		require.Equal(t, maxReportedRevocationCount, len(reportedIDs))
		view.RevokedTokens = append(view.RevokedTokens, reportedIDs...)
	}
	require.Equal(t, recordedIDs, view.RevokedTokens)
}
