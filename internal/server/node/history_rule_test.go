package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestNoConsensusMessageSpansARestore(t *testing.T) {
	const rootID = "0123456789abcdef0123456789abcdef"
	firstID, secondID := cluster.MakeRestoredHistoryID(rootID, 1), cluster.MakeRestoredHistoryID(rootID, 2)
	for _, message := range []protocol.Message{
		&protocol.RaftMessage{}, &protocol.QueryGate{}, &protocol.GateResponse{}, &protocol.SnapshotChunk{}, &protocol.AcknowledgeChunk{},
	} {
		for _, senderID := range []string{"", rootID, firstID, secondID} {
			for _, receiverID := range []string{"", rootID, firstID, secondID} {
				require.Equal(t, senderID == receiverID, IsAdmissible(message, senderID, receiverID), "%T from %q to %q", message, senderID, receiverID)
			}
		}
	}
}
