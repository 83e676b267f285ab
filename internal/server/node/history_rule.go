package node

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// IsAdmissible reports whether message may pass between two processes, of which either may have no history ID yet.
// Positions, versions and segments mean nothing outside their history, so data needs the same ID on both sides.
// It does no I/O, so the simulator runs it too.
func IsAdmissible(message protocol.Message, senderHistoryID, receiverHistoryID string) bool {
	if senderHistoryID != "" && receiverHistoryID != "" {
		return senderHistoryID == receiverHistoryID
	}
	switch message.(type) {
	case *protocol.UpdateView, *protocol.AcknowledgeHeartbeat:
		return true // cluster.ViewHolder.Offer decides whether to believe the view
	case *protocol.Heartbeat:
		return senderHistoryID == ""
	case *protocol.RaftMessage, *protocol.QueryGate, *protocol.GateResponse, *protocol.SnapshotChunk, *protocol.AcknowledgeChunk:
		// These elect the leader that draws the ID.
		return senderHistoryID == "" && receiverHistoryID == ""
	}
	return isCallOf(message, protocol.GetCommittedView.ID) || isCallOf(message, recoveryCalls...)
}

func isCallOf(message protocol.Message, calls ...protocol.CallID) bool {
	request, isCall := message.(*protocol.CallRequest)
	return isCall && slices.Contains(calls, request.Call)
}
