package sequencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// Cuts reset a node's UnacknowledgedCount, so its empty slots would wait until their timeout.
func TestStartingNodeLearnsAtOnceThatNoCheckpointExists(t *testing.T) {
	h, address := newArchiveHarness(t, 1, controller.Limits{}), protocol.AddressOf(indexerID)
	heartbeat := *h.heartbeats[indexerID]
	heartbeat.Health.Ready, heartbeat.UnacknowledgedCount = false, 1
	require.Zero(t, h.waitForLeader().env.State.Committed.Number)
	takeMessages[*protocol.AcknowledgeHeartbeat](h, address)
	h.sendToLeader(address, &heartbeat)
	takeOneMessage[*protocol.AcknowledgeHeartbeat](h, address)
}
