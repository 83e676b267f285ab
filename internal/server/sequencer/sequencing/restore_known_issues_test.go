package sequencing

import (
	"testing"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/knownissue"
)

func TestKnownIssueKilledEmptyLogServersCountAsCopies(t *testing.T) {
	h := newRestoringHarness(t)
	for _, id := range []cluster.NodeID{serverA, serverB, serverC} {
		h.heartbeats[id].Witness.Point, h.heartbeats[id].Witness.IsFinal = protocol.CommitPoint{}, false
	}
	isWaiting := h.runSurvey(0) == nil
	knownissue.ExpectFailure(t, isWaiting, "the restore waits for a log server with data", h.machines[1].state.lastPosition)
}
